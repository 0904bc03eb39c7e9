package dev.tidemark.storage.run;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses the merges that start at one tick, the fullest nodes first. A node does not merge while
 * its parent or a child does, so no run has to be cut when a node splits.
 */
final class MergePlanner {
  private static final int FULL_PERCENT = 100;

  /** Siblings fill at the same rate, so their limits differ, or all would merge at once. */
  private static final int RUN_LIMIT_SPREAD = 5;

  /** The merges to start, and the full nodes that must wait. */
  record Plan(List<Merge> merges, List<NodeAddress> waitingNodes) {}

  private record Candidate(NodePath path, long percent) {}

  private final RunLimits limits;

  MergePlanner(RunLimits limits) {
    this.limits = limits;
  }

  /**
   * {@code changedNodes} may repeat nodes, and include some that are not full. Small commits wait
   * while a tick installs its merges, so unless it {@code isBulk}, those read about one buffer.
   */
  Plan planMerges(
      List<NodePath> changedNodes, List<Merge> pendingMerges, long tick, boolean isBulk) {
    LongSet oids = new LongOpenHashSet();
    List<Candidate> candidates = new ArrayList<>();
    for (NodePath path : changedNodes) {
      long percent = computePercent(path);
      if (percent >= FULL_PERCENT && oids.add(path.oid())) {
        candidates.add(new Candidate(path, percent));
      }
    }
    candidates.sort(Comparator.comparingLong(Candidate::percent).reversed());
    List<NodeAddress> busyNodes =
        new ArrayList<>(pendingMerges.stream().map(Merge::address).toList());
    Plan plan = new Plan(new ArrayList<>(), new ArrayList<>());
    long plannedBytes = 0;
    for (Candidate candidate : candidates) {
      NodePath path = candidate.path;
      if (pendingMerges.stream().anyMatch(merge -> isMergeOf(merge, path))) {
        continue; // The installation makes it a candidate again.
      }
      Merge planned = createMerge(path, tick + RunLimits.MERGE_DELAY_TICKS);
      long inputBytes =
          Run.sumRuns(
              path.node().runs().subList(planned.startIndex(), planned.endIndex()), Run::sizeBytes);
      boolean fitsTick =
          isBulk || plan.merges.isEmpty() || plannedBytes + inputBytes <= limits.bufferBytes();
      boolean hasTurn =
          (plan.merges.size() < RunLimits.MAX_MERGES_PER_TICK && fitsTick)
              || candidate.percent >= 2 * FULL_PERCENT;
      if (hasTurn && busyNodes.stream().noneMatch(path::isAdjacentTo)) {
        plan.merges.add(planned);
        plannedBytes += inputBytes;
      } else {
        plan.waitingNodes.add(path.getAddress());
      }
      // A waiting node also keeps emptier neighbors from starting, which could starve it.
      if (hasTurn) {
        busyNodes.add(path.getAddress());
      }
    }
    return plan;
  }

  private static boolean isMergeOf(Merge merge, NodePath path) {
    return merge.address().level() == path.node().level()
        && path.range().contains(merge.address().key());
  }

  private long computePercent(NodePath path) {
    int spread = Math.min(RUN_LIMIT_SPREAD, limits.maxRunCount() - 1);
    int runLimit =
        path.parent() == null
            ? limits.maxRunCount()
            : limits.maxRunCount()
                - spread / 2
                + Math.floorMod(HashCommon.murmurHash3(path.oid()), spread);
    return Math.max(
        (long) FULL_PERCENT * path.node().runs().size() / runLimit,
        computeContentPercent(path.node()));
  }

  /** Returns how close {@code node} is to a merge of all its runs, by their bytes and removals. */
  private long computeContentPercent(BufferNode node) {
    List<Run> runs = node.runs();
    long maxBytes = node.level() == 0 ? 3L * limits.bufferBytes() / 2 : limits.bufferBytes();
    long percent =
        Math.max(
            FULL_PERCENT * Run.sumRuns(runs, Run::sizeBytes) / maxBytes,
            FULL_PERCENT
                * Run.sumRuns(runs, Run::termRemovalCount)
                / limits.getMaxTermRemovalCount());
    long removalCount = Run.sumRuns(runs, Run::removalCount);
    boolean hasManyRemovals =
        removalCount > 0 && 4 * removalCount >= Run.sumRuns(runs, Run::operationCount);
    return node.level() == 0 && hasManyRemovals ? Math.max(percent, FULL_PERCENT) : percent;
  }

  private Merge createMerge(NodePath path, long dueTick) {
    BufferNode node = path.node();
    List<Run> runs = node.runs();
    boolean isLeaf = node.level() == 0;
    if (computeContentPercent(node) >= (isLeaf ? FULL_PERCENT : FULL_PERCENT / 2)) {
      return new Merge(path.getAddress(), 0, runs.size(), !isLeaf, dueTick);
    }
    // Many small runs: merges the newest, and each older one that is no larger than their sum.
    int startIndex = runs.size();
    long mergedBytes = 0;
    while (startIndex > 0
        && (startIndex > (runs.size() - 1) / 2
            || runs.get(startIndex - 1).sizeBytes() <= mergedBytes)) {
      mergedBytes += runs.get(--startIndex).sizeBytes();
    }
    return new Merge(path.getAddress(), startIndex, runs.size(), false, dueTick);
  }
}
