package dev.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.GarbageReport;
import dev.tidemark.protocol.GarbageReport.Phase;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.CollectGarbage;
import dev.tidemark.protocol.Message.Finish;
import dev.tidemark.protocol.Message.GarbageStatus;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.context.ServerSettings;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.storage.IndexVisitor;
import dev.tidemark.transport.tls.Role;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Holds a garbage collection in each of its phases. */
class CollectionStepsTest {
  private static final long LIVE = 1;
  private static final long GARBAGE = 2;
  private static final GarbageOptions NOW = GarbageOptions.DEFAULT.withSnapshotTid(Long.MAX_VALUE);

  private Duration nextScanDuration = Duration.ZERO;

  private final ScriptedServer server =
      new ScriptedServer(
          ServerSettings.DEFAULTS.heapBytes(),
          ServerSettings.DEFAULTS.changeTailBytes(),
          new ForwardingObjectStore(TestStores.openStore()) {
            @Override
            public long visitIndexPage(long firstOid, IndexVisitor visitor) {
              server.scheduler.consumeTime(nextScanDuration);
              nextScanDuration = Duration.ZERO;
              return super.visitIndexPage(firstOid, visitor);
            }
          });

  private final ScriptedServer.Client client = server.connect();

  @BeforeEach
  void createObjects() {
    client.call(new AllocateOids(100, 0));
    client.commit(createWrite(0, LIVE), createWrite(LIVE), createWrite(GARBAGE));
  }

  @Test
  void markingPausesWithoutRequestsAndResumesAtItsSnapshot() {
    long snapshotTid = startAndAbandonRun();
    assertThat(server.store.getCurrentTid(GARBAGE)).isPositive();

    assertThat(requestRun(2, NOW).snapshotTid()).isEqualTo(snapshotTid);

    assertThat(requestRun(2, NOW).phase()).isEqualTo(Phase.RETIRING);
    assertThat(requestRun(2, NOW).phase()).isEqualTo(Phase.DONE);
    assertThat(server.store.getCurrentTid(GARBAGE)).isNegative();
  }

  @Test
  void requestWithOtherOptionsReplacesAPausedRun() {
    long snapshotTid = startAndAbandonRun();

    assertThat(requestRun(2, NOW.withDryRun(true)).snapshotTid()).isGreaterThan(snapshotTid);

    server.scheduler.runFor(Duration.ofSeconds(10));
    assertThat(server.store.getCurrentTid(GARBAGE)).isPositive();
  }

  @Test
  void trimOfHistoryDropsAPausedRun() {
    long snapshotTid = startAndAbandonRun();

    server.new Client(new Message.Hello("operator", null), Role.ADMIN)
        .call(new Message.TrimHistory(Long.MAX_VALUE));

    assertThat(server.core.getState().getHorizonTid()).isGreaterThan(snapshotTid);
  }

  @Test
  void retirementDelaysOnlyTheVotesThatUseGarbage() {
    Vote open = client.createVote(false, 0, new long[0], createWrite(3));
    client.call(open);
    requestRun(1, NOW);
    assertThat(requestRun(1, NOW).phase()).isEqualTo(Phase.RETIRING);
    assertThat(requestRun(2, NOW.withDryRun(true)).phase()).isEqualTo(Phase.WAITING);

    assertThat(client.call(client.createLink(true, 0, GARBAGE)))
        .isInstanceOfSatisfying(
            Refused.class, refused -> assertThat(refused.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    assertThat(client.call(client.createLink(true, 4, LIVE))).isInstanceOf(Saved.class);

    client.call(new Finish(open.commitId(), 0));
    server.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(requestRun(1, NOW).sweptCount()).isEqualTo(1);
  }

  /** The index may have a page for each 16 KiB of the heap, so a run must take far less. */
  @Test
  void markingOfScatteredOidsTakesLittleHeap() {
    int pageCount = 250;
    client.call(new AllocateOids(0, (pageCount + 1L) << 17));
    long[] liveOids = LongStream.rangeClosed(1, pageCount).map(page -> page << 17).toArray();
    for (long oid : liveOids) {
      client.commit(createWrite(oid), createWrite(oid + 1));
    }
    client.commit(new Write(0, Write.BLIND, Envelope.encode(new byte[1], liveOids, true)));
    requestRun(1, NOW.withDryRun(true)); // Loads the classes.
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    requestRun(2, NOW.withDryRun(true));

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(pageCount * 8192L);
    assertThat(requestRun(2, NOW.withDryRun(true)).garbageCount()).isEqualTo(pageCount + 2);
  }

  /** Returns the snapshot of a run that has paused, and that a later commit has followed. */
  private long startAndAbandonRun() {
    nextScanDuration = Duration.ofSeconds(5);
    long snapshotTid = requestRun(1, NOW).snapshotTid();
    server.scheduler.runFor(Duration.ofSeconds(30));
    client.commit(createWrite(3));
    return snapshotTid;
  }

  private GarbageReport requestRun(long runId, GarbageOptions options) {
    return ((GarbageStatus) client.call(new CollectGarbage(runId, options))).report();
  }

  private static Write createWrite(long oid, long... targetOids) {
    return new Write(oid, Write.CREATE, Envelope.encode(new byte[1], targetOids, true));
  }
}
