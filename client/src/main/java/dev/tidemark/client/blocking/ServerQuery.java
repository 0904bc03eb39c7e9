package dev.tidemark.client.blocking;

import dev.tidemark.client.FetchHint;
import dev.tidemark.tree.DependentReads;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.MapQuery;
import dev.tidemark.tree.MapRead;
import dev.tidemark.tree.PageSource;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.TreeNode;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A cursor whose pages a server computes, whether or not its maps are cached (M12). */
final class ServerQuery implements EntryCursor, PageSource {
  /** Keeps a request below the limit on a message. Only unusually long keys reach it. */
  private static final int MAX_QUERY_BYTES = 112 << 10;

  private final StoredEntries map;
  private final int expectedCount;
  private final DependentReads dependents;
  private final EntryCursor entries;
  private long readCount;

  ServerQuery(StoredEntries map, FetchHint hint, Function<PageSource, EntryCursor> cursorFactory) {
    this.map = map;
    expectedCount = StoredEntries.getExpectedCount(hint);
    dependents = ReadPlan.create(map, hint).dependents();
    entries = cursorFactory.apply(this);
  }

  @Override
  public @Nullable TreeEntry readNext() {
    TreeEntry entry = entries.readNext();
    readCount++;
    return entry;
  }

  @Override
  public TreeNode fetchPage(MapQuery query) {
    return fetchPage(query, dependents);
  }

  @Override
  public TreeNode fetchBarePage(MapQuery query) {
    return fetchPage(query, DependentReads.NONE);
  }

  private TreeNode fetchPage(MapQuery query, DependentReads reads) {
    int sizeBytes = new MapRead(0, query, MapRead.PAGE, reads).getMaxBytes();
    if (sizeBytes > MAX_QUERY_BYTES) {
      throw new IllegalArgumentException(
          "The query has %s bytes with one key for each term; the limit is %s. Use fewer terms"
              .formatted(sizeBytes, MAX_QUERY_BYTES));
    }
    return map.fetchPage(query, reads);
  }

  @Override
  public int getPageSize() {
    return StoredEntries.computePageSize(expectedCount, readCount);
  }
}
