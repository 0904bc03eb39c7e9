package dev.tidemark.storage.run;

import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.tree.NodeLimits;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The root object of a run map. It changes only at a <i>tick</i>: when a commit finds the newest
 * table full, and starts another.
 *
 * @param top an inner node
 * @param tables the oldest first. Their operations are newer than those of all runs
 * @param waitingNodes need a merge that could not start yet
 */
record RunRoot(
    int maxNodeBytes,
    long tick,
    BufferNode top,
    List<LogTable> tables,
    List<Merge> merges,
    List<NodeAddress> waitingNodes) {

  static RunRoot decode(PayloadReader payload) {
    RunRoot root =
        new RunRoot(
            payload.getInt(NodeLimits.MAX_NODE_BYTES),
            payload.getLong(Long.MAX_VALUE / 2),
            BufferNode.decode(payload),
            payload.getList(LogTable::decode),
            payload.getList(Merge::decode),
            payload.getList(NodeAddress::decode));
    NodeLimits.checkNodeBytes(root.maxNodeBytes);
    PayloadReader.checkCondition(
        root.top.level() > 0 && !root.tables.isEmpty(), "it has no child or no table");
    return root;
  }

  byte[] encodeEnvelope() {
    PayloadWriter payload = new PayloadWriter(PayloadType.ROOT, 1024);
    top.encode(payload.putVarint(maxNodeBytes).putVarint(tick));
    payload.putList(tables, table -> table.encode(payload));

    payload.putList(merges, merge -> merge.encode(payload));
    payload.putList(waitingNodes, address -> address.encode(payload));
    return payload.encodeEnvelope(ObjectKind.RUN_ROOT, listReferences());
  }

  long[] listReferences() {
    return LongStream.concat(top.streamReferences(), tables.stream().mapToLong(LogTable::firstOid))
        .toArray();
  }
}
