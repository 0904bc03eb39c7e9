package dev.tidemark.storage.run;

import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.MapView;
import dev.tidemark.tree.TreeEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One run map at one snapshot. */
final class RunMapView implements MapView {
  private final RunReader reader;
  private final BufferNode top;
  private final List<TableContents> tables = new ArrayList<>();
  private int lookupCount;

  /** {@code tableSource} returns contents that hold the table's first slots, or none. */
  RunMapView(RunReader reader, Function<LogTable, TableContents> tableSource) {
    this.reader = reader;
    RunRoot root = reader.readRoot();
    top = root.top();
    for (LogTable table : root.tables()) {
      TableContents contents = tableSource.apply(table);
      reader.completeTable(table, contents);
      tables.add(contents);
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
