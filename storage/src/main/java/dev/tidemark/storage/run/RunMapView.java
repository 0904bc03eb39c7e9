package dev.tidemark.storage.run;

import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.MapView;
import dev.tidemark.tree.TreeEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One run map at one snapshot. */
final class RunMapView implements MapView {
  private final RunReader reader;
  private final BufferNode top;
  private final List<TableContents> tables = new ArrayList<>();
  private int lookupCount;

  /** {@code isOwned} is false from an import until its handover. */
  RunMapView(RunReader reader, RunCache cache, boolean isOwned) {
    this.reader = reader;
    RunRoot root = reader.readRoot();
    top = root.top();
    for (LogTable table : root.tables()) {
      if (isOwned) {
        tables.add(cache.getOrAddTable(table));
        reader.completeTable(table, tables.getLast());
      } else {
        tables.add(
            cache.getImportedTable(
                table, reader.getTid(), contents -> reader.completeTable(table, contents)));
      }
    }
  }

  @Override
  public RunCursor openCursor(KeyInterval interval, boolean descending) {
    return new RunCursor(reader, top, tables, interval, descending);
  }

  @Override
  public @Nullable TreeEntry findEntry(byte[] key) {
    lookupCount++;
    // In descending order, the cursor opens no run that is older than the key's sort value.
    RunCursor cursor = openCursor(KeyInterval.ofKey(key), true);
    return cursor.peekKey() == null ? null : cursor.createPeekedEntry();
  }

  @Override
  public int getLookupLeafCount() {
    return lookupCount;
  }
}
