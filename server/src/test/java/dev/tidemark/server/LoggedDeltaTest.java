package dev.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Abort;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Barrier;
import dev.tidemark.protocol.Message.Finish;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Message.Voted;
import dev.tidemark.protocol.Mutation.Delta;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.Write;
import dev.tidemark.replication.Member;
import dev.tidemark.server.context.ServerSettings;
import dev.tidemark.server.state.FormatLevels;
import dev.tidemark.storage.ChangeSet;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.storage.segment.DeltaCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The primary logs a delta only if every member will have its base as the current version. */
class LoggedDeltaTest {
  private static final long OID = 1;
  private static final int OBJECT_BYTES = 2000;

  private final List<Delta> appliedDeltas = new ArrayList<>();
  private boolean resident = true;
  private Runnable afterNextLoad = () -> {};

  private final ScriptedServer server =
      new ScriptedServer(
          ServerSettings.DEFAULTS.heapBytes(),
          ServerSettings.DEFAULTS.changeTailBytes(),
          new ForwardingObjectStore(TestStores.openStore()) {
            @Override
            public void apply(ChangeSet changes) {
              appliedDeltas.addAll(changes.deltas());
              store.apply(changes);
            }

            @Override
            public Version loadIfResident(long oid, long snapshotTid) {
              Version version = resident ? store.loadIfResident(oid, snapshotTid) : null;
              Runnable action = afterNextLoad;
              afterNextLoad = () -> {};
              action.run();
              return version;
            }
          });
  private final ScriptedServer.Client client = server.connect();
  private long baseTid;

  @BeforeEach
  void createObject() {
    client.call(new AllocateOids(5000, 0));
    baseTid = client.commit(createWrite(OID, Write.CREATE, 0));
  }

  @AfterEach
  void checkMemory() {
    server.checkCommitMemory();
  }

  @Test
  void aSmallChangeIsLoggedAsADeltaAndInvalidated() {
    addMembers(FormatLevels.RELEASE_0_5);

    long tid = client.commit(createWrite(OID, baseTid, 1));

    assertThat(appliedDeltas).singleElement().matches(delta -> delta.envelope().length < 64);
    assertStoredRevision(OID, 1);
    assertThat(server.core.getCounters().appliedWrites.sum()).isEqualTo(2);
    assertThat(client.watermark).isEqualTo(tid);
  }

  @Test
  void aStandaloneServerLogsWholeVersions() {
    server.scheduler.runFor(Duration.ofSeconds(3));
    assertThat(server.core.getState().getFormatLevel()).isEqualTo(FormatLevels.MAX);
    assertUpdateIsWhole();
  }

  @Test
  void aClusterWithAMemberOfRelease04LogsWholeVersions() {
    addMembers(FormatLevels.MIN);
    assertUpdateIsWhole();
  }

  @Test
  void aBaseThatIsNotInMemoryIsNotRead() {
    addMembers(FormatLevels.RELEASE_0_5);
    resident = false;
    assertUpdateIsWhole();
  }

  @Test
  void anOldBaseIsNotUsed() {
    for (int second = 0; second < 660; second++) {
      server.wallTime = server.wallTime.plusSeconds(1);
      server.scheduler.runFor(Duration.ofSeconds(1));
    }
    ScriptedServer.Client later = server.connect();
    later.commit(createWrite(OID + 1, Write.CREATE, 0));
    addMembers(FormatLevels.RELEASE_0_5);

    later.commit(createWrite(OID, baseTid, 1));

    assertThat(appliedDeltas).isEmpty();
  }

  /** An application may learn the TID of a commit in flight from a standby that has applied it. */
  @Test
  void aBaseThatIsReplacedBeforeTheVoteHasItsLocksIsNotUsed() {
    addMembers(FormatLevels.RELEASE_0_5);
    long lastTid = client.commit(createWrite(OID + 1, Write.CREATE, 0));
    long inFlightTid = server.core.getState().getTidResidue().alignTid(lastTid + 1);
    server.setCommitting(false);
    long firstId = client.submit(client.createCommit(createWrite(OID, baseTid, 1)));
    afterNextLoad = () -> server.setCommitting(true);

    long secondId =
        client.submit(client.createCommit(createWrite(OID, Write.toExplicit(inFlightTid), 2)));

    assertThat(client.getReply(firstId)).isEqualTo(new Saved(inFlightTid));
    assertThat(client.getReply(secondId)).isInstanceOf(Saved.class);
    assertThat(appliedDeltas).hasSize(1);
    assertStoredRevision(OID, 2);
  }

  /** A vote of 20 stays decoded, one of 500 fits an entry only as deltas, and 4,000 are staged. */
  @ParameterizedTest
  @ValueSource(ints = {20, 500, 4000})
  void aLargeCommitHasDeltasForAtMost4MiB(int objectCount) {
    long[] oids = LongStream.range(2, 2 + objectCount).toArray();
    long createTid = client.commit(createWrites(oids, Write.CREATE, 0));
    addMembers(FormatLevels.RELEASE_0_5);

    client.commit(createWrites(oids, createTid, 1));

    int envelopeBytes = createWrite(OID, 0, 0).envelope().length;
    assertThat(appliedDeltas).hasSize(Math.min(objectCount, Math.ceilDiv(4 << 20, envelopeBytes)));
    LongStream.of(oids).forEach(oid -> assertStoredRevision(oid, 1));
  }

  @Test
  void aVoteThatIsAbortedWhileItsDeltasAreEncodedLeavesNothing() {
    long[] oids = LongStream.range(2, 22).toArray();
    long createTid = client.commit(createWrites(oids, Write.CREATE, 0));
    addMembers(FormatLevels.RELEASE_0_5);
    Vote vote = client.createVote(false, 0, new long[0], createWrites(oids, createTid, 1));
    afterNextLoad = () -> client.deliver(new Abort(vote.commitId()));

    assertThat(client.call(vote)).isInstanceOf(Refused.class);

    client.commit(createWrites(oids, createTid, 2));
    assertThat(appliedDeltas).hasSize(oids.length);
    LongStream.of(oids).forEach(oid -> assertStoredRevision(oid, 2));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void aVoteWithAReservationEncodesOnlyAFewWrites(int writeCount) {
    long[] oids = LongStream.range(2, 2 + writeCount).toArray();
    long createTid = client.commit(createWrites(oids, Write.CREATE, 0));
    addMembers(FormatLevels.RELEASE_0_5);
    client.call(new Reserve(7, oids));

    Vote vote = client.createVote(true, 7, new long[0], createWrites(oids, createTid, 1));

    assertThat(client.call(vote)).isInstanceOf(Saved.class);
    assertThat(appliedDeltas).hasSize(writeCount == 4 ? 4 : 0);
    LongStream.of(oids).forEach(oid -> assertStoredRevision(oid, 1));
  }

  @Test
  void aVoteKeepsItsDeltasUntilItsFinish() {
    long[] oids = LongStream.range(2, 22).toArray();
    long createTid = client.commit(createWrites(oids, Write.CREATE, 0));
    addMembers(FormatLevels.RELEASE_0_5);
    Vote vote = client.createVote(false, 0, new long[0], createWrites(oids, createTid, 1));
    assertThat(client.call(vote)).isInstanceOf(Voted.class);
    resident = false;

    assertThat(client.call(new Finish(vote.commitId(), 0))).isInstanceOf(Saved.class);

    assertThat(appliedDeltas).hasSize(oids.length);
  }

  @Test
  void aVoteWhoseBaseWasReadASecondBeforeItsFinishIsLoggedWhole() {
    addMembers(FormatLevels.RELEASE_0_5);
    Vote vote = client.createVote(false, 0, new long[0], createWrite(OID, baseTid, 1));
    assertThat(client.call(vote)).isInstanceOf(Voted.class);
    server.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(client.call(new Finish(vote.commitId(), 0))).isInstanceOf(Saved.class);

    assertThat(appliedDeltas).isEmpty();
    assertStoredRevision(OID, 1);
  }

  @Test
  void aClientCannotSendADelta() {
    addMembers(FormatLevels.RELEASE_0_5);
    Delta delta =
        DeltaCodec.encodeDelta(server.store.load(OID, baseTid), createWrite(OID, 0, 1).envelope());

    assertThat(client.call(client.createCommit(new Write(OID, baseTid, delta.envelope()))))
        .isInstanceOfSatisfying(
            Refused.class,
            refused -> assertThat(refused.code()).isEqualTo(ErrorCode.INVALID_REQUEST));
    assertStoredRevision(OID, 0);
  }

  private void assertUpdateIsWhole() {
    assertThat(client.call(client.createCommit(createWrite(OID, baseTid, 1))))
        .isInstanceOf(Saved.class);
    assertThat(appliedDeltas).isEmpty();
    assertStoredRevision(OID, 1);
  }

  private void assertStoredRevision(long oid, int revision) {
    assertThat(Compression.expand(server.store.load(oid, server.store.getLastTid()).envelope()))
        .isEqualTo(createWrite(oid, 0, revision).envelope());
  }

  /** Adds two voters that support {@code formatLevel}, and lets the cluster reach it. */
  private void addMembers(int formatLevel) {
    for (int id = 1; id <= 2; id++) {
      server.members.add(new Member(id, "client" + id, "peer" + id, true));
    }
    for (int round = 0; round < 2; round++) {
      for (int id = 1; id <= 2; id++) {
        server.submitBarrier(
            new Barrier(id, round, Long.MAX_VALUE, 1L << 40, 4L << 30, 0, 0, formatLevel, false));
      }
      server.scheduler.runFor(Duration.ofSeconds(1));
    }
    assertThat(server.core.getState().getFormatLevel()).isEqualTo(formatLevel);
  }

  private static Write[] createWrites(long[] oids, long readTid, int revision) {
    return LongStream.of(oids)
        .mapToObj(oid -> createWrite(oid, readTid, revision))
        .toArray(Write[]::new);
  }

  /** Two revisions differ in their bytes at the offsets {@code 100 * revision}. */
  private static Write createWrite(long oid, long readTid, int revision) {
    byte[] data = new byte[OBJECT_BYTES];
    new Random(oid).nextBytes(data);
    data[100 * revision]++;
    return new Write(oid, readTid, Envelope.encode(data, new long[0]));
  }
}
