package dev.tidemark.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.OidRange;
import dev.tidemark.protocol.Tids;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** The state of a cluster that is made from another's data. */
class SuccessorTest {
  private static final UUID DATABASE_ID = new UUID(1, 1);
  private static final Instant BACKUP_TIME = Instant.parse("2027-01-01T00:00:00Z");
  private static final long BACKUP_TID = Tids.fromInstant(BACKUP_TIME);
  private static final long NEXT_OID = 1000;

  @Test
  void laterRestoreOfOneBackupStartsAboveWhatAnEarlierOneHasIssued() {
    long aheadTid = Tids.fromInstant(BACKUP_TIME.plus(Duration.ofDays(30)));
    ReplicatedState first = restoreAfter(Duration.ofDays(1), aheadTid);
    ReplicatedState second = restoreAfter(Duration.ofDays(1).plusSeconds(10), aheadTid);

    assertThat(first.getLastTid() - aheadTid)
        .isEqualTo(Duration.ofHours(25).toNanos() / 1000 + first.getTidResidue().value());
    assertThat(second.getLastTid() - first.getLastTid()).isEqualTo(10_000_000);
    assertThat(first.getNextOid() - NEXT_OID).isGreaterThan(86_400L * 200_000);
    assertThat(second.getNextOid() - first.getNextOid()).isGreaterThan(10 * 190_000);
  }

  @Test
  void oldBackupLeavesHalfOfTheOids() {
    assertThat(restoreAfter(Duration.ofDays(36_500), BACKUP_TID).getNextOid())
        .isBetween(Limits.MAX_OID / 3, Limits.MAX_OID / 2);
  }

  @Test
  void repeatedRestoresLeaveOidsForClaims() {
    for (int restoreIndex = 0; restoreIndex < 2000; restoreIndex++) {
      DataEnd end = new DataEnd(1, 1, 1, NEXT_OID, BACKUP_TIME, restoreIndex);
      assertThat(end.computeFirstOid(BACKUP_TIME.plus(Duration.ofDays(36_500))))
          .isLessThan(Limits.MAX_CLAIMED_OID);
    }
  }

  @Test
  void residueDiffersFromParentGrandparentAndPreviousRestore() {
    ReplicatedState parent = ReplicatedState.createEmpty(DATABASE_ID);
    ReplicatedState grandparent = parent;
    for (int generation = 0; generation < 10; generation++) {
      ReplicatedState previous = createRestoredState(parent, generation);
      ReplicatedState successor = createRestoredState(parent, generation + 1);
      assertThat(successor.getTidResidue())
          .isNotIn(parent.getTidResidue(), grandparent.getTidResidue(), previous.getTidResidue());
      grandparent = parent;
      parent = successor;
    }
  }

  @Test
  void foreignResiduesAreSkippedOnlyAfterTheLastUnalignedTid() {
    ReplicatedState state = ReplicatedState.createEmpty(DATABASE_ID);
    state.lastUnalignedTid = 21;
    state.lastTid = 80;
    state.heapBytesByMemberId = Map.of(1, 2L);
    ReplicatedState decoded = CheckpointCodec.decode(CheckpointCodec.encode(state));

    assertThat(decoded.getHeapBytesByMemberId()).isEqualTo(state.heapBytesByMemberId);
    assertThat(LongStream.of(21, 22, 24, 26, 81).map(decoded::skipForeignResidues))
        .containsExactly(21L, 24L, 24L, 32L, 81L);
  }

  @Test
  void checkpointKeepsTheAncestryOfTwoRestores() {
    ReplicatedState first = restoreAfter(Duration.ofHours(1), BACKUP_TID);
    Instant now = BACKUP_TIME.plus(Duration.ofHours(2));
    ReplicatedState second =
        first.createSuccessor(
            new DataEnd(
                first.getLastTid(), BACKUP_TID, first.getLastTid(), first.getNextOid() + 5, now),
            new UUID(3, 3),
            now);
    ReplicatedState decoded = CheckpointCodec.decode(CheckpointCodec.encode(second));

    assertThat(decoded.getClusterIdentity()).isEqualTo(second.getClusterIdentity());
    assertThat(decoded.getClusterIdentity().ancestors())
        .extracting(ClusterIdentity.Ancestor::clusterId)
        .containsExactly(DATABASE_ID, first.findClusterId());
    assertThat(decoded.getOidGaps().listIssuedRanges(0, decoded.getNextOid()))
        .containsExactly(
            new OidRange(0, NEXT_OID), new OidRange(first.getNextOid(), first.getNextOid() + 5));
    assertThat(decoded.isOidIssued(NEXT_OID - 1)).isTrue();
    assertThat(decoded.isOidIssued(NEXT_OID)).isFalse();
    assertThat(decoded.skipAbandonedTids(BACKUP_TID)).isEqualTo(BACKUP_TID);
    assertThat(decoded.skipAbandonedTids(BACKUP_TID + 1)).isEqualTo(first.getLastTid());
  }

  @Test
  void version1CheckpointDerivesItsClusterIdFromTheFirstEpoch() {
    UUID epochId = new UUID(7, 7);

    assertThat(CheckpointCodec.decode(encodeVersion1(epochId, false)).getClusterIdentity())
        .isEqualTo(ClusterIdentity.createInitial(DATABASE_ID));
    ReplicatedState restored = CheckpointCodec.decode(encodeVersion1(epochId, true));
    assertThat(restored.findClusterId()).isEqualTo(epochId);
    assertThat(restored.getRestoredTid()).isEqualTo(20);
    assertThat(restored.getOidGaps().ranges()).isEmpty();
  }

  private static ReplicatedState createRestoredState(ReplicatedState parent, int restoreIndex) {
    long lastTid = parent.getLastTid();
    return parent.createSuccessor(
        new DataEnd(lastTid, lastTid, lastTid, parent.getNextOid(), BACKUP_TIME, restoreIndex),
        UUID.randomUUID(),
        BACKUP_TIME);
  }

  private static ReplicatedState restoreAfter(Duration age, long lastTid) {
    return ReplicatedState.createEmpty(DATABASE_ID)
        .createSuccessor(
            new DataEnd(lastTid, lastTid, lastTid, NEXT_OID, BACKUP_TIME),
            new UUID(2, 2),
            BACKUP_TIME.plus(age));
  }

  /** Returns a checkpoint with one epoch from TID 20, no fence and one timeline sample. */
  private static byte[] encodeVersion1(UUID epochId, boolean restored) {
    ByteBuffer out = ByteBuffer.allocate(108 + 33 + 16).putInt(0).putInt(1);
    EntryCodec.putUuid(out, DATABASE_ID);
    out.put(new byte[72]).putInt(1);
    EntryCodec.putUuid(out, epochId);
    out.putLong(10).putLong(20).put((byte) (restored ? 1 : 0)).putInt(0).putInt(1);
    CRC32C checksum = new CRC32C();
    checksum.update(out.array(), Integer.BYTES, out.capacity() - Integer.BYTES);
    return out.putInt(0, (int) checksum.getValue()).array();
  }
}
