package dev.tidemark.server.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.Write;
import dev.tidemark.replication.Member;
import dev.tidemark.server.copy.RepairingStore;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.storage.MemoryObjectStore;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.transport.control.ControlException;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A byte-level delete of a collection's member while a record on the primary is damaged. */
class MemberGuardTest {
  private static final long DEFINITIONS_OID = 1;
  private static final long MEMBER_OID = 2;

  /** {@code 55799([1, "T", {}])} */
  private static final String TYPED_OBJECT_HEX = "d9d9f783016154a0";

  /** {@code 55799([1, "T", [], [], [39(1)], {}])} */
  private static final String MEMBER_HEX = "d9d9f786016154808081d82701a0";

  @Test
  void deleteIsRefusedIfTheRepairOfTheMemberTimesOut() {
    assertThatThrownBy(() -> findDeleteRefusal(MEMBER_OID, ErrorCode.UNAVAILABLE))
        .isInstanceOf(DamagedRecordException.class)
        .hasMessageContaining("Server 1 cannot supply it");
  }

  @Test
  void memberThatIsDamagedOnEveryServerCanBeDeleted() {
    assertThat(findDeleteRefusal(MEMBER_OID, ErrorCode.DAMAGED_RECORD)).isNull();
  }

  @Test
  void deleteIsRefusedIfTheDefinitionsAreDamaged() {
    assertThatThrownBy(() -> findDeleteRefusal(DEFINITIONS_OID, ErrorCode.DAMAGED_RECORD))
        .isInstanceOf(DamagedRecordException.class);
  }

  @Test
  void deleteIsRefusedIfTheRootIsDamaged() {
    assertThat(findDeleteRefusal(0, ErrorCode.DAMAGED_RECORD).reason())
        .contains("indexed collection " + DEFINITIONS_OID);
  }

  /** The only peer answers each repair request for {@code damagedOid} with {@code peerError}. */
  private static Refused findDeleteRefusal(long damagedOid, ErrorCode peerError) {
    ObjectStore damagedStore =
        new ForwardingObjectStore(new MemoryObjectStore()) {
          @Override
          public Version load(long oid, long snapshotTid) {
            if (oid == damagedOid) {
              throw new DamagedRecordException("Object " + oid + " fails its checksum");
            }
            return super.load(oid, snapshotTid);
          }

          @Override
          public Version loadIfResident(long oid, long snapshotTid) {
            return null;
          }
        };
    damagedStore.apply(
        1,
        List.of(
            createWrite(0, TYPED_OBJECT_HEX),
            createWrite(DEFINITIONS_OID, TYPED_OBJECT_HEX),
            createWrite(MEMBER_OID, MEMBER_HEX)));
    ObjectStore store =
        new RepairingStore(
            damagedStore,
            (_, _, _) -> {
              throw new ControlException(peerError, "injected");
            },
            () -> List.of(new Member(1, "client-1", "peer-1", true)),
            () -> {});
    Vote vote =
        new Vote(
            new CommitId(1, 1, 1),
            1,
            List.of(new Write(MEMBER_OID, Write.BLIND, null)),
            new long[] {DEFINITIONS_OID},
            new long[] {1},
            new long[0],
            false,
            "test",
            "",
            new byte[0],
            0,
            true,
            0);
    return new MemberGuard(store)
        .findRefusal(
            Footprint.createFromVote(vote, List.of(), true),
            new ReplacedVersions(store, ReplacedVersions.UNLIMITED),
            1);
  }

  private static Write createWrite(long oid, String dataHex) {
    return new Write(
        oid, Write.CREATE, Envelope.encode(HexFormat.of().parseHex(dataHex), new long[0]));
  }
}
