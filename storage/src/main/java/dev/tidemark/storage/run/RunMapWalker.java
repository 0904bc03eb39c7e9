package dev.tidemark.storage.run;

import dev.tidemark.storage.DamagedRecordException;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Visits the OIDs of a run map's objects. It reads only nodes and indexes, so a map with a damaged
 * block can be cleared.
 *
 * @param skipsDamage whether to omit what lies below an unreadable object, instead of throwing
 */
record RunMapWalker(RunReader reader, boolean skipsDamage, LongConsumer visitor) {
  /** Visits everything but the root. */
  void visitMap(RunRoot root) {
    for (LogTable table : root.tables()) {
      Arrays.stream(table.listOids(0, table.capacity())).forEach(visitor);
    }
    visitDescendants(root.top());
  }

  /** Visits the runs and the children of {@code node}, and everything below them. */
  void visitDescendants(BufferNode node) {
    reader.prefetchObjects(node.streamReferences().toArray());
    for (Run run : node.runs()) {
      visitObject(
          run.indexOid(), () -> Arrays.stream(reader.readIndex(run).blockOids()).forEach(visitor));
    }
    for (int index = 0; index < node.children().size(); index++) {
      int childIndex = index;
      visitObject(
          node.children().get(index).oid(),
          () -> visitDescendants(reader.readChild(node, childIndex)));
    }
  }

  private void visitObject(long oid, Runnable contentVisit) {
    try {
      contentVisit.run();
    } catch (DamagedRecordException damage) {
      if (!skipsDamage) {
        throw damage;
      }
    }
    visitor.accept(oid);
  }
}
