package dev.tidemark.client.session;

import dev.tidemark.client.TidemarkException;
import dev.tidemark.protocol.ClusterIdentity;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The period until the cache is discarded or the cluster is replaced. A transaction belongs to one
 * generation and fails when it ends. Ended on the session's scheduler; read by any thread.
 */
public final class Generation {
  private static final int MAX_LEAF_BUDGETS = 4096;

  private final long number;
  private final Map<Long, LeafBudget> leafBudgets = new ConcurrentHashMap<>();
  private volatile @Nullable Supplier<TidemarkException> endCause;
  private volatile @Nullable ClusterIdentity cluster;
  private volatile @Nullable KnownTids knownTids;

  Generation(long number) {
    this.number = number;
  }

  public long getNumber() {
    return number;
  }

  /** Returns the cluster of this generation's snapshots. Valid from the first welcome on. */
  public ClusterIdentity getCluster() {
    return Objects.requireNonNull(cluster);
  }

  @Nullable ClusterIdentity findCluster() {
    return cluster;
  }

  /** Returns null if the cluster has no ancestor, and therefore no abandoned history. */
  public @Nullable KnownTids getKnownTids() {
    return knownTids;
  }

  /** Returns the budget of the map {@code rootOid}, which a snapshot at {@code tid} is reading. */
  public LeafBudget getLeafBudget(long rootOid, long tid) {
    LeafBudget budget = leafBudgets.get(rootOid);
    if (budget == null) {
      if (leafBudgets.size() >= MAX_LEAF_BUDGETS) {
        leafBudgets.clear();
      }
      budget = new LeafBudget(tid);
      leafBudgets.put(rootOid, budget);
    }
    return budget;
  }

  void bindCluster(ClusterIdentity identity) {
    if (cluster == null) {
      knownTids = identity.ancestors().isEmpty() ? null : new KnownTids();
      cluster = identity;
    }
  }

  void end(Supplier<TidemarkException> cause) {
    endCause = cause;
  }

  /** Returns the error for this generation's transactions, or null while it is current. */
  public @Nullable TidemarkException getEndCause() {
    Supplier<TidemarkException> cause = endCause;
    return cause == null ? null : cause.get();
  }

  public void checkCurrent() {
    TidemarkException cause = getEndCause();
    if (cause != null) {
      throw cause;
    }
  }
}
