package dev.tidemark.operations.backup;

import static dev.tidemark.protocol.Limits.ACCESS_POLICY_OID;

import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.Version;
import dev.tidemark.server.access.AccessPolicy;
import dev.tidemark.server.command.Text;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.StoreReader;
import dev.tidemark.storage.segment.SegmentObjectStore;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Keeps a restore to an earlier TID from returning rights. The restored policy has every revocation
 * from the target on, and only the grants that both the target's policy and the backup's last one
 * give: the last one alone may be an intruder's.
 */
final class PolicyRestorer {
  private final BackupManifest manifest;
  private final long targetTid;
  private final NavigableMap<Long, AccessPolicy> laterPoliciesByTid = new TreeMap<>();

  PolicyRestorer(BackupManifest manifest, long targetTid) {
    this.manifest = manifest;
    this.targetTid = targetTid;
  }

  /** Collects the later policies of a base before it is rewound. Increments may lack them. */
  void readBase(StoreReader store) {
    if (isOidClaimed()) {
      return;
    }
    try {
      for (long tid = store.getCurrentTid(ACCESS_POLICY_OID); tid > targetTid; ) {
        laterPoliciesByTid.put(tid, loadPolicy(store, tid));
        Version previous = store.load(ACCESS_POLICY_OID, tid - 1);
        tid = previous.envelope() == null ? 0 : previous.startTid();
      }
    } catch (DamagedRecordException damage) {
      printDamageWarning(damage);
    }
  }

  /**
   * Stores the restricted policy, if it differs, in the store at the target in {@code directory}.
   * Returns the store's last TID, which is otherwise {@code lastCommitTid}.
   */
  long restrictPolicy(Path directory, long lastCommitTid) {
    if (laterPoliciesByTid.isEmpty()) {
      return lastCommitTid;
    }
    try (SegmentObjectStore store = SegmentObjectStore.open(directory)) {
      AccessPolicy policy = laterPoliciesByTid.lastEntry().getValue();
      AccessPolicy restored = null;
      try {
        restored = loadPolicy(store, lastCommitTid);
        policy = policy.intersectPolicy(restored);
      } catch (DamagedRecordException damage) {
        printDamageWarning(damage);
      }
      for (AccessPolicy later : laterPoliciesByTid.values()) {
        policy = policy.addRevocations(later);
      }
      if (policy.equals(restored)) {
        return lastCommitTid;
      }
      // The new cluster's first TID follows this one.
      long tid = Math.max(manifest.position().tid(), lastCommitTid) + 1;
      StoredCommit.StoredVersion version =
          new StoredCommit.StoredVersion(ACCESS_POLICY_OID, policy.encodeEnvelope());
      store.applyWithoutDeltas(
          new StoredCommit(tid, CommitRecord.EMPTY.getBytes(), List.of(version)).createChangeSet());
      store.sync();
      System.err.printf(
          "The revocations and withdrawals up to TID %s stay in force; see 'tidemark access list'%n",
          manifest.position().tid());
      return tid;
    }
  }

  /** In releases up to 0.3, an application could claim the policy's OID for its own object. */
  private boolean isOidClaimed() {
    return manifest.nextOid() > ACCESS_POLICY_OID;
  }

  void readCommit(StoredCommit commit) {
    for (StoredCommit.StoredVersion version : commit.versions()) {
      if (version.oid() == ACCESS_POLICY_OID && commit.tid() > targetTid && !isOidClaimed()) {
        laterPoliciesByTid.put(commit.tid(), AccessPolicy.decodeEnvelope(version.envelope()));
      }
    }
  }

  private static AccessPolicy loadPolicy(StoreReader store, long tid) {
    return AccessPolicy.decodeEnvelope(store.load(ACCESS_POLICY_OID, tid).envelope());
  }

  static void printDamageWarning(RuntimeException damage) {
    System.err.println(
        "Warning: a change of the access policy may be missing, so check 'tidemark access list': "
            + Text.escape(String.valueOf(damage.getMessage())));
  }
}
