import dev.tidemark.client.TidemarkClient;
import dev.tidemark.examples.publisher.Article;
import dev.tidemark.examples.publisher.Author;
import dev.tidemark.examples.publisher.Publisher;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.Ref;
import java.time.Instant;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The load for journal/commit-record.md and journal/undo.md.
 *
 * <pre>
 * SERVERS publish FIRST_INDEX COUNT
 * SERVERS edit LABEL COUNT EDITS_PER_COMMIT append|erase
 * SERVERS check COUNT
 * </pre>
 */
public final class PublisherBatch {
  private static final int WORD_COUNT = 300;
  private static final int VOCABULARY_SIZE = 50_000;

  public static void main(String[] arguments) {
    try (TidemarkClient client =
        TidemarkClient.builder().servers(arguments[0]).inMemoryCache().cacheSizeBytes(64 << 20).connect()) {
      Publisher publisher = Publisher.open(client);
      ObjectDatabase database = publisher.getDatabase();
      long startNanos = System.nanoTime();
      switch (arguments[1]) {
        case "publish" -> {
          Ref<Author> author = database.run(tx -> tx.create(new Author("Ann")));
          int firstIndex = Integer.parseInt(arguments[2]);
          IntStream.range(firstIndex, firstIndex + Integer.parseInt(arguments[3]))
              .parallel()
              .forEach(index -> database.run(tx -> publisher.publish(tx, createArticle(index, author))));
        }
        case "edit" -> {
          int editsPerCommit = Integer.parseInt(arguments[4]);
          boolean erases = arguments[5].equals("erase");
          IntStream.range(0, Integer.parseInt(arguments[3]) / editsPerCommit)
              .parallel()
              .forEach(
                  batchIndex ->
                      database.execute(
                          tx -> {
                            tx.unwrap().setLabel(arguments[2]);
                            for (int offset = 0; offset < editsPerCommit; offset++) {
                              publisher.edit(
                                  tx,
                                  "slug-" + (batchIndex * editsPerCommit + offset),
                                  body -> erases ? "null" : body + " five words of unwanted text");
                            }
                          }));
        }
        default -> {
          try (var snapshot = database.beginLatest()) {
            long wrongCount =
                IntStream.range(0, Integer.parseInt(arguments[2]))
                    .filter(index -> !publisher.getArticle(snapshot, "slug-" + index).body().equals(createBody(index)))
                    .count();
            System.out.println(wrongCount + " wrong articles; " + publisher.checkIndexes(snapshot));
          }
        }
      }
      System.out.printf("%s: %.2f s%n", arguments[1], (System.nanoTime() - startNanos) / 1e9);
    }
  }

  private static Article createArticle(int index, Ref<Author> author) {
    return new Article(
        "slug-" + index, "section-" + index % 20, author, Instant.ofEpochSecond(index), "Title " + index, createBody(index), 0);
  }

  /** The words' frequencies follow Zipf's law. */
  private static String createBody(int index) {
    return new Random(index)
        .doubles(WORD_COUNT)
        .mapToObj(value -> Integer.toString((int) Math.pow(VOCABULARY_SIZE, value) * 7919 + 50_000_000, 36))
        .collect(Collectors.joining(" "));
  }
}
