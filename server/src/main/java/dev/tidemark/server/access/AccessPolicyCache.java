package dev.tidemark.server.access;

import static dev.tidemark.protocol.Limits.ACCESS_POLICY_OID;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.server.access.AccessPolicy.Grant;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.StoreReader;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one replica knows of the access policy. The apply thread loads each new version before it
 * answers that commit or confirms a barrier, so no check waits for the disk. Thread-safe.
 */
public final class AccessPolicyCache {
  /**
   * One version of the policy in this server's store.
   *
   * @param tid that of the version, 0 if there is none, or -1 before the first load
   * @param policy null if it cannot be read, for the reason {@code failure}
   */
  public record StoredPolicy(long tid, @Nullable AccessPolicy policy, String failure) {
    /** Returns the refusal of every write of a certificate, or null. */
    public @Nullable Refused findWriterRefusal(String name, String keyId) {
      if (policy == null) {
        return new Refused(ErrorCode.DAMAGED_RECORD, describeFailure());
      }
      return policy.isRevoked(name, keyId)
          ? new Refused(ErrorCode.PERMISSION_DENIED, describeRevocation(name))
          : null;
    }

    /** An unreadable policy and a revoked certificate give {@link Grant#NOTHING}. */
    public Grant resolveGrant(String name, String keyId) {
      if (name.isEmpty()) {
        return Grant.EVERYTHING;
      }
      return policy == null || policy.isRevoked(name, keyId)
          ? Grant.NOTHING
          : policy.resolveGrant(name);
    }

    String describeFailure() {
      return "The access policy cannot be read. If no server has an intact copy, run 'tidemark access reset'. "
          + failure;
    }

    static String describeRevocation(String name) {
      return "The certificate '%s' is revoked".formatted(name);
    }
  }

  private final StoreReader store;
  private final Supplier<ReplicatedState> state;
  private volatile StoredPolicy stored = new StoredPolicy(-1, null, "It is not loaded yet");
  private volatile boolean confirmed;
  private volatile @Nullable AccessPolicy provisionalPolicy;

  public AccessPolicyCache(StoreReader store, Supplier<ReplicatedState> state) {
    this.store = store;
    this.state = state;
  }

  public StoredPolicy getStoredPolicy() {
    return stored;
  }

  /**
   * Returns whether this replica has completed a barrier. Until then its store may be empty or
   * outdated, or lack commits that it had applied before a crash.
   */
  public boolean isConfirmed() {
    return confirmed;
  }

  /** Call it after {@link #loadIfChanged}, and before the barrier's confirmation is published. */
  public void markConfirmed() {
    confirmed = true;
  }

  /** Sets the policy that decides who reads the status until {@link #isConfirmed}. */
  public void setProvisionalPolicy(AccessPolicy policy) {
    provisionalPolicy = policy;
  }

  @Nullable AccessPolicy findProvisionalPolicy() {
    return provisionalPolicy;
  }

  /** Loads the store's version unless that has been attempted. It may block. */
  public void loadIfChanged() {
    long tid = getPolicyTid();
    if (tid > stored.tid()) {
      loadVersion(tid);
    }
  }

  /** Repeats a failed load, since a peer may have become available for a repair. It may block. */
  public void loadIfUnreadable() {
    if (stored.policy() == null) {
      loadVersion(getPolicyTid());
    }
  }

  private void loadVersion(long tid) {
    StoredPolicy loaded;
    try {
      byte[] envelope =
          tid == 0
              ? null
              : store.load(ACCESS_POLICY_OID, Math.max(tid, state.get().getLastTid())).envelope();
      loaded = new StoredPolicy(tid, AccessPolicy.decodeEnvelope(envelope), "");
    } catch (RuntimeException failure) {
      // Apply continues, so that an operator can replace the policy.
      loaded = new StoredPolicy(tid, null, String.valueOf(failure.getMessage()));
    }
    synchronized (this) {
      if (tid > stored.tid() || (tid == stored.tid() && stored.policy() == null)) {
        stored = loaded;
      }
    }
  }

  /** In releases up to 0.3, an application could claim the policy's OID for its own object. */
  private long getPolicyTid() {
    return state.get().isOidIssued(ACCESS_POLICY_OID)
        ? 0
        : Math.abs(store.getCurrentTid(ACCESS_POLICY_OID));
  }
}
