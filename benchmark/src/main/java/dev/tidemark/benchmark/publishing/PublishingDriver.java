package dev.tidemark.benchmark.publishing;

import dev.tidemark.benchmark.driver.DriverClient;
import dev.tidemark.benchmark.load.LoadTarget;
import dev.tidemark.benchmark.workload.TransactionType;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * A database under the {@code publishing} workload. A slot identifies one of its clients.
 * Thread-safe.
 *
 * <p>A database without TIDs reports 0 for each, and its reads must then include every commit that
 * was acknowledged before they began. A call that a fault or overload ends throws {@link
 * DriverClient.NotSavedException} or {@link UnresolvedCommitException}. Any other exception counts
 * as a wrong answer.
 */
public interface PublishingDriver extends AutoCloseable {
  /** The most titles in a section's list or a search result. */
  int LIST_LENGTH = 10;

  /** What one read-only transaction returned. */
  record Reading<T>(long snapshotTid, int loadCount, T value) {}

  /** An article, and the latest titles of its section, newest first. */
  record Page(String title, String body, int revision, String author, List<String> latestTitles) {}

  /** A saved transaction, and the revision of the article that it wrote: 0 for a publication. */
  record Commit(LoadTarget.Result result, int revision) {}

  /** The result of comparing every index with the articles. */
  record IndexCheck(long articleCount, long entryCount, List<String> violations) {}

  /** The commit may or may not be saved. */
  final class UnresolvedCommitException extends RuntimeException {
    private final transient Supplier<Optional<Commit>> resolver;

    public UnresolvedCommitException(RuntimeException cause, Supplier<Optional<Commit>> resolver) {
      super(cause);
      this.resolver = resolver;
    }

    /** Asks the database, and returns empty if the commit was not saved. */
    Optional<Commit> resolveCommit() {
      return resolver.get();
    }
  }

  /** Stores the authors and the initial articles, and then connects the clients. */
  void populate(Corpus corpus, Consumer<String> log);

  int getClientCount();

  /** Returns an empty value if no article has {@code slug}. */
  Reading<Optional<Page>> renderPage(int slot, String slug);

  /** Returns the titles of the newest articles whose bodies have all {@code words}. */
  Reading<List<String>> searchTitles(int slot, List<String> words);

  Commit publishArticle(int slot, Corpus.Draft draft);

  /** Changes a body and its index entries. The last call of {@code change} is the saved one. */
  Commit editArticle(int slot, String slug, UnaryOperator<String> change);

  /** Returns, from one snapshot, a description of each index that lacks an entry of an article. */
  List<String> checkArticle(int slot, String slug);

  /** Compares all indexes with all articles. Nothing is writing. */
  IndexCheck checkIndexes();

  /** Returns once the client's reads include every saved commit. */
  default void synchronizeClient(int slot) {}

  /** Returns a TID that every later snapshot of the client includes. It must not block. */
  default long getVisibleTid(int slot) {
    return 0;
  }

  default DriverClient.CacheCounts sumCacheCounts() {
    return DriverClient.CacheCounts.ZERO;
  }

  /** See {@link LoadTarget#startTransaction}. */
  default void startTransaction(TransactionType type, Runnable task) {
    Thread.startVirtualThread(task);
  }

  @Override
  void close();
}
