package dev.tidemark.examples.publisher;

import dev.tidemark.examples.publisher.Catalog.DateKey;
import dev.tidemark.examples.publisher.Catalog.GroupKey;
import dev.tidemark.examples.publisher.Catalog.WordKey;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectSnapshot;
import dev.tidemark.objects.Ref;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Creates a catalog from existing articles with bulk builds. The root is set last, so readers see
 * the whole catalog or none. Each index is one commit, which bounds it to about 7 million entries.
 */
public final class ArchiveImport {
  private static final int ARTICLES_PER_COMMIT = 500;
  private static final Comparator<GroupKey> GROUP_ORDER =
      Comparator.comparing(GroupKey::group)
          .thenComparing(GroupKey::publishedAt)
          .thenComparing(GroupKey::article);
  private static final Comparator<DateKey> DATE_ORDER =
      Comparator.comparing(DateKey::publishedAt).thenComparing(DateKey::article);

  private final Map<String, Ref<Article>> bySlug = new TreeMap<>();
  private final Set<GroupKey> bySection = new TreeSet<>(GROUP_ORDER);
  private final Set<GroupKey> byAuthor = new TreeSet<>(GROUP_ORDER);
  private final Set<DateKey> byDate = new TreeSet<>(DATE_ORDER);
  private final Map<String, List<Ref<Article>>> byWord = new HashMap<>();

  private ArchiveImport() {}

  /** Imports {@code articles}, whose slugs must differ, into a database that has no catalog. */
  public static Catalog importArticles(ObjectDatabase database, Stream<Article> articles) {
    database.read(ArchiveImport::checkNoCatalog);
    ArchiveImport archive = new ArchiveImport();
    articles
        .gather(Gatherers.windowFixed(ARTICLES_PER_COMMIT))
        .forEachOrdered(
            batch -> {
              List<Ref<Article>> references =
                  database.run(tx -> batch.stream().map(tx::create).toList());
              for (int index = 0; index < batch.size(); index++) {
                archive.addKeys(references.get(index), batch.get(index));
              }
            });
    return archive.buildCatalog(database);
  }

  private void addKeys(Ref<Article> reference, Article article) {
    if (bySlug.put(article.slug(), reference) != null) {
      throw new IllegalArgumentException("The slug " + article.slug() + " occurs twice");
    }
    bySection.add(GroupKey.ofSection(reference, article));
    byAuthor.add(GroupKey.ofAuthor(reference, article));
    byDate.add(new DateKey(article.publishedAt(), reference));
    article
        .collectIndexedWords()
        .forEach(word -> byWord.computeIfAbsent(word, _ -> new ArrayList<>()).add(reference));
  }

  private Catalog buildCatalog(ObjectDatabase database) {
    Catalog catalog = database.run(Catalog::create);
    database.run(
        tx -> {
          catalog.bySlug().buildFromSorted(tx, bySlug.entrySet().stream());
        });
    database.run(
        tx -> {
          catalog.bySection().buildFromSorted(tx, bySection.stream());
        });
    database.run(
        tx -> {
          catalog.byAuthor().buildFromSorted(tx, byAuthor.stream());
        });
    database.run(
        tx -> {
          catalog.byDate().buildFromSorted(tx, byDate.stream());
        });
    database.run(
        tx -> {
          catalog.byWord().buildFromSorted(tx, streamWordKeys());
        });
    database.run(
        tx -> {
          checkNoCatalog(tx);
          catalog.articleCount().add(tx, bySlug.size());
          tx.setRoot(Catalog.ROOT_NAME, tx.create(catalog));
        });
    return catalog;
  }

  private Stream<WordKey> streamWordKeys() {
    return new TreeMap<>(byWord)
        .entrySet().stream()
            .flatMap(
                entry ->
                    entry.getValue().stream()
                        .sorted()
                        .map(article -> new WordKey(entry.getKey(), article)));
  }

  private static void checkNoCatalog(ObjectSnapshot snapshot) {
    if (snapshot.getRootNames().contains(Catalog.ROOT_NAME)) {
      throw new IllegalStateException("The database already has a catalog");
    }
  }
}
