package dev.tidemark.benchmark.batch;

import dev.tidemark.benchmark.load.ParallelTasks;
import dev.tidemark.benchmark.publishing.Corpus;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.Index;
import dev.tidemark.objects.IndexReport;
import dev.tidemark.objects.IndexedCollection;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectSnapshot;
import dev.tidemark.objects.ObjectTransaction;
import dev.tidemark.objects.Ref;
import dev.tidemark.objects.Words;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/**
 * Replaces the text of one random article of an archive in each commit, and so its word entries.
 */
final class ReindexJob implements BatchJob {
  private static final int SET_UP_THREADS = 8;
  private static final int TEXT_COUNT = 10_000_000;

  /** {@code body} is the text of the corpus's draft {@code textNumber}. */
  record ArchivedArticle(int textNumber, String body) {}

  private static final Index<ArchivedArticle, String, Void> BY_WORD =
      Index.declareMultiValued(
          "byWord",
          ArchivedArticle.class,
          String.class,
          article -> Words.splitText(article.body()));

  private final Corpus corpus = new Corpus(1, 1);
  private final ObjectDatabase database;
  private final IndexedCollection<ArchivedArticle> archive;
  private final int articlesPerThread;
  private final AtomicReferenceArray<List<Ref<ArchivedArticle>>> references;
  private final int[] textNumbers;

  ReindexJob(TidemarkClient client, int threadCount, int articlesPerThread) {
    this.articlesPerThread = articlesPerThread;
    database = ObjectDatabase.open(client, ArchivedArticle.class);
    archive = database.openCollection("archive", ArchivedArticle.class, BY_WORD);
    references = new AtomicReferenceArray<>(threadCount);
    textNumbers = IntStream.range(0, threadCount * articlesPerThread).toArray();
    ParallelTasks.runAll(
        SET_UP_THREADS,
        threadCount,
        (_, threadIndex) -> references.set(threadIndex, insertArticles(threadIndex)));
  }

  @Override
  public long runTransaction(int threadIndex) {
    int offset = ThreadLocalRandom.current().nextInt(articlesPerThread);
    int articleIndex = threadIndex * articlesPerThread + offset;
    ArchivedArticle replacement = createArticle(ThreadLocalRandom.current().nextInt(TEXT_COUNT));
    Ref<ArchivedArticle> reference = references.get(threadIndex).get(offset);
    database.run(
        (ObjectTransaction tx) -> {
          checkArticle(tx.get(reference), articleIndex);
          tx.set(reference, replacement);
        });
    textNumbers[articleIndex] = replacement.textNumber();
    return 1;
  }

  @Override
  public void verifyData() {
    try (ObjectSnapshot snapshot = database.begin()) {
      for (int index = 0; index < textNumbers.length; index++) {
        checkArticle(
            snapshot.get(references.get(index / articlesPerThread).get(index % articlesPerThread)),
            index);
      }
      IndexReport report = archive.checkIndexes(snapshot);
      BatchJob.checkAnswer(
          report.violations().isEmpty(), "The archive's index is wrong: " + report.violations());
    }
  }

  private List<Ref<ArchivedArticle>> insertArticles(int threadIndex) {
    return database.run(
        (ObjectTransaction tx) ->
            IntStream.range(0, articlesPerThread)
                .mapToObj(
                    offset ->
                        archive.insert(tx, createArticle(threadIndex * articlesPerThread + offset)))
                .toList());
  }

  private void checkArticle(ArchivedArticle article, int articleIndex) {
    BatchJob.checkAnswer(
        article.textNumber() == textNumbers[articleIndex],
        "Archived article %s has the text %s, expected %s"
            .formatted(articleIndex, article.textNumber(), textNumbers[articleIndex]));
  }

  private ArchivedArticle createArticle(int textNumber) {
    return new ArchivedArticle(textNumber, corpus.createDraft(textNumber).body());
  }
}
