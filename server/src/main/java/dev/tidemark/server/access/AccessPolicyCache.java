package dev.tidemark.server.access;

import static dev.tidemark.protocol.Limits.ACCESS_POLICY_OID;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Version;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.StoreReader;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The decoded form of the policy that this server's store holds. Thread-safe. */
public final class AccessPolicyCache {
  private record CachedPolicy(long startTid, AccessPolicy policy) {}

  private final StoreReader store;
  private final Supplier<ReplicatedState> state;
  private volatile CachedPolicy cached = new CachedPolicy(0, AccessPolicy.EMPTY);

  public AccessPolicyCache(StoreReader store, Supplier<ReplicatedState> state) {
    this.store = store;
    this.state = state;
  }

  /** Returns the policy that was loaded last. */
  public AccessPolicy getLoadedPolicy() {
    return cached.policy();
  }

  /** Returns the current policy, or null if that needs {@link #loadPolicy}. It reads no disk. */
  public @Nullable AccessPolicy findCurrentPolicy() {
    CachedPolicy candidate = cached;
    return candidate.startTid() == getPolicyTid() ? candidate.policy() : null;
  }

  /**
   * Returns the current policy. It may block.
   *
   * @throws dev.tidemark.storage.DamagedRecordException if every copy of it is damaged
   */
  public AccessPolicy loadPolicy() {
    AccessPolicy current = findCurrentPolicy();
    if (current != null) {
      return current;
    }
    long tid = Math.max(getPolicyTid(), state.get().getLastTid());
    Version version = store.load(ACCESS_POLICY_OID, tid);
    byte[] envelope = version.envelope();
    AccessPolicy policy =
        AccessPolicy.decode(
            envelope == null ? null : Envelope.getData(Compression.expand(envelope)));
    synchronized (this) {
      if (version.startTid() > cached.startTid()) {
        cached = new CachedPolicy(version.startTid(), policy);
      }
      return cached.policy();
    }
  }

  /** In releases up to 0.3, an application could claim the policy's OID for its own object. */
  private long getPolicyTid() {
    return state.get().isOidIssued(ACCESS_POLICY_OID) ? 0 : store.getCurrentTid(ACCESS_POLICY_OID);
  }
}
