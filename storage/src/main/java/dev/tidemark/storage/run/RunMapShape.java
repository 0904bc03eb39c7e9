package dev.tidemark.storage.run;

import java.util.function.LongFunction;

/**
 * The runs of a run map, or of one of its subtrees.
 *
 * @param maxPathRunCount the most runs from the top to a leaf, which a query may have to open
 * @param operationCount of all runs, with the removals
 */
public record RunMapShape(
    long runCount, long maxPathRunCount, long operationCount, long removalCount) {
  public static final RunMapShape EMPTY = new RunMapShape(0, 0, 0, 0);

  /** Reads the root and every node. {@code envelopes} loads them from one snapshot. */
  public static RunMapShape measureMap(long rootOid, LongFunction<byte[]> envelopes) {
    RunRoot root = (RunRoot) PayloadType.ROOT.decodeEnvelope(rootOid, envelopes.apply(rootOid));
    return measureNode(root.top(), envelopes);
  }

  /** Returns the shape of this map or subtree together with a disjoint one. */
  public RunMapShape addShape(RunMapShape other) {
    return new RunMapShape(
        runCount + other.runCount,
        Math.max(maxPathRunCount, other.maxPathRunCount),
        operationCount + other.operationCount,
        removalCount + other.removalCount);
  }

  private static RunMapShape measureNode(BufferNode node, LongFunction<byte[]> envelopes) {
    RunMapShape descendants =
        node.children().stream()
            .map(
                child -> PayloadType.NODE.decodeEnvelope(child.oid(), envelopes.apply(child.oid())))
            .map(child -> measureNode((BufferNode) child, envelopes))
            .reduce(EMPTY, RunMapShape::addShape);
    return new RunMapShape(
        descendants.runCount + node.runs().size(),
        descendants.maxPathRunCount + node.runs().size(),
        descendants.operationCount + Run.sumRuns(node.runs(), Run::operationCount),
        descendants.removalCount + Run.sumRuns(node.runs(), Run::removalCount));
  }
}
