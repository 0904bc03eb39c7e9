package dev.tidemark.server.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Mutation.Delta;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.Version;
import dev.tidemark.replication.Member;
import dev.tidemark.server.TestStores;
import dev.tidemark.storage.ChangeSet;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.segment.DeltaCodec;
import dev.tidemark.transport.control.ControlException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ChainRepairerTest {
  private static final long OID = 7;

  private final ObjectStore store = TestStores.openStore();
  private final ObjectStore peerStore = TestStores.openStore();
  private final byte[] data = new byte[1000];
  private Runnable beforeReply = () -> {};
  private int requestCount;

  private final ChainRepairer repairer =
      new ChainRepairer(
          new RepairingStore(
              store,
              (_, request, _) -> answerRequest(request),
              () -> List.of(new Member(1, "client", "peer", true)),
              () -> {}),
          () -> false);

  /** Only the peer has the first version, so the store cannot use the delta of the second. */
  @BeforeEach
  void createDamagedVersion() {
    new Random(1).nextBytes(data);
    peerStore.apply(1, List.of(new Put(OID, encodeData())));
    applyDelta();
  }

  @Test
  void repairsAReportedObjectOnce() {
    repairer.repairDueObjects(0);
    repairer.repairDueObjects(2 * ChainRepairer.RETRY_DELAY_NANOS);

    assertThat(requestCount).isOne();
    assertStoreIsIntact();
  }

  @Test
  void repeatsAFailedRepairAfterTheDelay() {
    beforeReply =
        () -> {
          throw new ControlException(ErrorCode.SNAPSHOT_TOO_OLD, "below the horizon");
        };
    repairer.repairDueObjects(0);
    beforeReply = () -> {};

    repairer.repairDueObjects(ChainRepairer.RETRY_DELAY_NANOS - 1);
    assertThat(requestCount).isOne();
    repairer.repairDueObjects(ChainRepairer.RETRY_DELAY_NANOS);

    assertStoreIsIntact();
  }

  @Test
  void repairsAnObjectWhoseDeltasOvertakeEveryRequest() {
    beforeReply = () -> IntStream.range(0, 3).forEach(_ -> applyDelta());

    repairer.repairDueObjects(0);

    assertStoreIsIntact();
    assertThat(requestCount).isOne();
  }

  private Version answerRequest(RepairRequest request) {
    requestCount++;
    beforeReply.run();
    return peerStore.load(request.oid(), request.lastTid());
  }

  private void assertStoreIsIntact() {
    assertThat(store.load(OID, store.getLastTid()).envelope()).isEqualTo(encodeData());
  }

  private void applyDelta() {
    long tid = peerStore.getLastTid() + 1;
    data[0]++;
    Delta delta = DeltaCodec.encodeDelta(peerStore.load(OID, tid), encodeData());
    ChangeSet changes =
        new ChangeSet(tid, List.of(), List.of(), List.of(delta), new long[0], CommitRecord.EMPTY);
    peerStore.apply(changes);
    store.apply(changes);
  }

  private byte[] encodeData() {
    return Envelope.encode(data, new long[0]);
  }
}
