package dev.tidemark.server;

import static dev.tidemark.server.ScriptedServer.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Abort;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Changes;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.Finish;
import dev.tidemark.protocol.Message.Goodbye;
import dev.tidemark.protocol.Message.KeepAlive;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.protocol.Message.OidBlock;
import dev.tidemark.protocol.Message.OutcomeUnknown;
import dev.tidemark.protocol.Message.Ping;
import dev.tidemark.protocol.Message.Pong;
import dev.tidemark.protocol.Message.QueryOutcome;
import dev.tidemark.protocol.Message.ReadChanges;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.RenewVote;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Reserved;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Message.Voted;
import dev.tidemark.protocol.Write;
import dev.tidemark.replication.Member;
import dev.tidemark.server.context.ServerSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ServerCoreTest {
  private static final long[] NO_CHECKS = {};

  private final ScriptedServer server = new ScriptedServer();
  private final ScriptedServer.Client first = server.connect();
  private final ScriptedServer.Client second = server.connect();

  @BeforeEach
  void allocateOids() {
    assertThat(first.call(new AllocateOids(100, 0))).isEqualTo(new OidBlock(1, 100));
  }

  @Test
  void publishesNothingBeforeTheEntryIsDurable() {
    long watermark = first.watermark;
    server.setCommitting(false);
    long commit = first.submit(first.createCommit(write(1, Write.CREATE)));
    runFor(Duration.ofMillis(100));
    assertThat(first.getReply(commit)).isNull();
    assertThat(second.watermark).isEqualTo(watermark);

    server.setCommitting(true);
    runFor(Duration.ofMillis(100));
    assertThat(first.getReply(commit)).isEqualTo(new Saved(second.watermark));
  }

  @Test
  void smallCommitsEnterTheLogWhileEarlierOnesAreNotDurable() {
    server.setCommitting(false);
    for (long oid = 1; oid <= 100; oid++) {
      first.submit(first.createCommit(write(oid, Write.CREATE)));
    }
    assertThat(server.getUncommittedEntryCount()).isEqualTo(32);
  }

  @Test
  void largeCommitHasOnlyFourPartsInFlight() {
    byte[] data = new byte[10 * ServerSettings.DEFAULTS.maxInlineCommitBytes()];
    server.setCommitting(false);
    long commit =
        first.submit(
            first.createCommit(new Write(1, Write.CREATE, Envelope.encode(data, new long[0]))));
    assertThat(server.getUncommittedEntryCount()).isEqualTo(4);
    server.setCommitting(true);
    assertThat(first.getReply(commit)).isInstanceOf(Saved.class);
  }

  @Test
  void takesOneCheckpointForEachCheckpointSizeOfLog() {
    int commitsPerCheckpoint = 128;
    byte[] data =
        new byte[(int) (ServerSettings.DEFAULTS.checkpointBytes() / commitsPerCheckpoint)];
    new SplittableRandom(1).nextBytes(data);
    Write write = new Write(1, Write.BLIND, Envelope.encode(data, new long[0]));
    // No time passes, so the checkpoint interval never ends.
    for (int count = 1; count <= 2 * commitsPerCheckpoint; count++) {
      first.commit(write);
      assertThat(server.checkpoints).hasSize(count / commitsPerCheckpoint);
    }
  }

  @Test
  void laterWriterWaitsForTheOutcomeAndConflicts() {
    server.setCommitting(false);
    long winner = first.submit(first.createCommit(write(1, Write.BLIND)));
    long loser = second.submit(second.createCommit(write(1, Write.BLIND)));
    assertThat(second.getReply(loser)).isNull();

    server.setCommitting(true);
    Conflict conflict = (Conflict) second.getReply(loser);
    assertThat(conflict.currentTids()).containsExactly(((Saved) first.getReply(winner)).tid());
    assertThat(conflict.cacheFault()).isFalse();
  }

  @Test
  void staleReadAtACurrentSnapshotIsACacheFault() {
    long staleTid = first.commit(write(1, Write.CREATE));
    first.commit(write(1, staleTid));
    assertThat(((Conflict) first.call(first.createCommit(write(1, staleTid)))).cacheFault())
        .isTrue();
  }

  @Test
  void readCheckHoldsUntilFinishAndIsNotInvalidated() {
    Vote vote = first.createVote(false, 0, new long[] {1}, write(2, Write.BLIND));
    assertThat(first.call(vote)).isEqualTo(new Voted(2000));
    long blocked = second.submit(second.createCommit(write(1, Write.BLIND)));
    assertThat(second.getReply(blocked)).isNull();

    long tid = ((Saved) first.call(new Finish(vote.commitId(), 0))).tid();
    assertThat(((Saved) second.getReply(blocked)).tid()).isGreaterThan(tid);
    List<Long> oids = new ArrayList<>();
    InvalidationRecords.decode(
        ((Changes) first.call(new ReadChanges(tid - 1))).batch().records(),
        (changeTid, oid) -> oids.add(changeTid == tid ? oid : -oid));
    assertThat(oids).containsExactly(2L, -1L);
  }

  @Test
  void unfinishedVoteDelaysOnlyItsObjectsUntilItExpires() {
    Vote vote = first.createVote(false, 0, NO_CHECKS, write(1, Write.BLIND));
    first.call(vote);
    second.commit(write(2, Write.BLIND));
    long blocked = second.submit(second.createCommit(write(1, Write.BLIND)));
    runFor(ServerSettings.DEFAULTS.voteTimeout().minusMillis(1));
    assertThat(second.getReply(blocked)).isNull();

    runFor(Duration.ofMillis(1));
    assertThat(second.getReply(blocked)).isInstanceOf(Saved.class);
    assertRefused(first.call(new Finish(vote.commitId(), 0)), ErrorCode.VOTE_EXPIRED);
  }

  @Test
  void renewalsKeepAVoteUntilItsMaximumDuration() {
    Vote vote = first.createVote(false, 0, NO_CHECKS, write(1, Write.BLIND));
    first.call(vote);
    Vote waitingVote = second.createCommit(write(1, Write.BLIND));
    long blocked = second.submit(waitingVote);
    for (long seconds = 1; seconds < Limits.MAX_VOTE_DURATION.toSeconds(); seconds++) {
      runFor(Duration.ofSeconds(1));
      second.call(new RenewVote(waitingVote.commitId()));
      assertThat(first.call(new RenewVote(vote.commitId()))).isInstanceOf(Voted.class);
    }
    assertThat(second.getReply(blocked)).isNull();

    runFor(Duration.ofSeconds(1));
    assertThat(second.getReply(blocked)).isInstanceOf(Saved.class);
    assertRefused(first.call(new RenewVote(vote.commitId())), ErrorCode.VOTE_EXPIRED);
  }

  @Test
  void voteExpiresOneTimeoutAfterItsLastRenewal() {
    Vote vote = first.createVote(false, 0, NO_CHECKS, write(1, Write.BLIND));
    first.call(vote);
    runFor(Duration.ofSeconds(1));
    assertThat(first.call(vote)).isEqualTo(new Voted(2000));
    Vote waitingVote = second.createCommit(write(1, Write.BLIND));
    long blocked = second.submit(waitingVote);
    runFor(ServerSettings.DEFAULTS.voteTimeout().minusMillis(1));
    second.call(new RenewVote(waitingVote.commitId()));
    assertThat(second.getReply(blocked)).isNull();

    runFor(Duration.ofMillis(1));
    assertThat(second.getReply(blocked)).isInstanceOf(Saved.class);
  }

  @Test
  void queuedVotesOfAStoppedClientDelayOthersForOneTimeoutInAll() {
    for (int count = 0; count < 5; count++) {
      first.submit(first.createVote(false, 0, NO_CHECKS, write(1, Write.BLIND)));
    }
    long blocked = second.submit(second.createCommit(write(1, Write.BLIND)));

    runFor(ServerSettings.DEFAULTS.voteTimeout());
    assertThat(second.getReply(blocked)).isInstanceOf(Saved.class);
  }

  @Test
  void deposedPrimaryDoesNotCallAnOidUnallocated() {
    server.setCommitting(false);
    long request = first.submit(first.createCommit(write(1_000_000, Write.CREATE)));
    assertThat(first.getReply(request)).isNull();

    server.startNextTerm();
    assertRefused(first.getReply(request), ErrorCode.UNAVAILABLE);
  }

  @Test
  void reservationHolderCommitsBeforeEarlierWaiters() {
    first.call(new Reserve(7, new long[] {1}));
    long waiter = second.submit(second.createCommit(write(1, Write.BLIND), write(2, Write.BLIND)));
    Vote vote = first.createVote(true, 7, NO_CHECKS, write(1, Write.BLIND), write(2, Write.BLIND));
    assertThat(first.call(vote)).isInstanceOf(Saved.class);
    assertThat(second.getReply(waiter)).isInstanceOf(Conflict.class);
  }

  @Test
  void queuedReservationDelaysNoWriterOfItsOtherObjects() {
    first.call(new Reserve(7, new long[] {1}));
    long queued = second.submit(new Reserve(8, new long[] {1, 2}));
    first.commit(write(2, Write.BLIND));
    assertThat(second.getReply(queued)).isNull();
    first.call(new Reserve(7, new long[0]));
    assertThat(second.getReply(queued)).isInstanceOf(Reserved.class);
  }

  @Test
  void overlappingSmallReservationsCannotStarveALargeOne() {
    first.call(new Reserve(1, new long[] {1}));
    long large = second.submit(new Reserve(100, new long[] {1, 2}));
    // Each small reservation is requested before the previous one ends, on the other object.
    for (long id = 2; id <= 7; id++) {
      first.submit(new Reserve(id, new long[] {2 - id % 2}));
      first.call(new Reserve(id - 1, new long[0]));
    }
    assertThat(second.getReply(large)).isInstanceOf(Reserved.class);
  }

  @Test
  void queueOfAbandonedReservationsEndsAfterTwoTimeouts() {
    long last = 0;
    for (long id = 1; id <= 20; id++) {
      last = second.submit(new Reserve(id, new long[] {1}));
    }
    runFor(ServerSettings.DEFAULTS.reservationTimeout().multipliedBy(2).plusMillis(10));
    assertRefused(second.getReply(last), ErrorCode.OVERLOADED);
    first.commit(write(1, Write.BLIND));
  }

  @Test
  void waitingVoteDelaysNoWriterAndStopsWaitingOnceItHasLost() {
    first.call(new Reserve(7, new long[] {1}));
    Vote stale = second.createCommit(write(1, Write.BLIND), write(2, Write.BLIND));
    long waiter = second.submit(second.createCommit(write(1, Write.BLIND), write(2, Write.BLIND)));
    first.commit(write(2, Write.BLIND));
    assertThat(second.getReply(waiter)).isNull();
    assertThat(second.call(stale)).isInstanceOf(Conflict.class);
  }

  @Test
  void waitingWriterIsNotPassedByReadChecks() {
    Vote checking = first.createVote(false, 0, new long[] {1}, write(2, Write.BLIND));
    first.call(checking);
    long writer = second.submit(second.createCommit(write(1, Write.BLIND)));
    long later = first.submit(first.createVote(true, 0, new long[] {1}, write(3, Write.BLIND)));
    first.call(new Abort(checking.commitId()));
    assertThat(second.getReply(writer)).isInstanceOf(Saved.class);
    assertThat(first.getReply(later)).isInstanceOf(Conflict.class);
  }

  @Test
  void commitThatArrivesAfterItsFenceIsNotSaved() {
    Vote delayed = first.createCommit(write(1, Write.CREATE));
    assertRefused(second.call(new QueryOutcome(delayed.commitId())), ErrorCode.NOT_SAVED);
    assertRefused(first.call(delayed), ErrorCode.NOT_SAVED);

    runFor(ServerSettings.DEFAULTS.commitIdLifetime().multipliedBy(2));
    assertRefused(first.call(delayed), ErrorCode.NOT_SAVED);
    first.commit(write(2, Write.CREATE));
    runFor(ServerSettings.DEFAULTS.commitIdLifetime().multipliedBy(2));
    assertRefused(first.call(delayed), ErrorCode.NOT_SAVED);
  }

  @Test
  void entryLoggedInALaterTermIsRejected() {
    server.setCommitting(false);
    Vote vote = first.createCommit(write(1, Write.CREATE));
    long commit = first.submit(vote);
    server.startNextTerm();
    assertThat(first.getReply(commit)).isEqualTo(new OutcomeUnknown());

    server.setCommitting(true);
    assertRefused(first.call(new QueryOutcome(vote.commitId())), ErrorCode.NOT_SAVED);
    assertThat(first.call(new AllocateOids(1, 0))).isEqualTo(new OidBlock(101, 1));
  }

  @Test
  void outcomeSurvivesATermAndAJumpOfTheWallClock() {
    Vote vote = first.createCommit(write(1, Write.CREATE));
    Message saved = first.call(vote);
    long snapshotTid = first.watermark;
    server.wallTime = server.wallTime.plus(Duration.ofDays(400));
    server.startNextTerm();
    first.commit(write(1, snapshotTid));
    runFor(Duration.ofMinutes(1));
    assertThat(second.call(new QueryOutcome(vote.commitId()))).isEqualTo(saved);
    assertThat(second.call(new Load(snapshotTid, new long[] {1}))).isInstanceOf(Loaded.class);
  }

  @Test
  void serverWithoutAQuorumRenewsNoLeaseAndSendsClientsAway() {
    server.setCommitting(false);
    first.submit(new Ping(42, first.watermark, first.watermark, true));
    runFor(Duration.ofSeconds(2));
    assertThat(first.received).contains(new KeepAlive()).doesNotContain(new Pong(42));
    assertThat(first.received.getLast()).isInstanceOf(Goodbye.class);
  }

  @Test
  void onlyTheFirstPongAfterAMembershipChangeNamesTheMembers() {
    Member self = server.members.getFirst();
    server.members = List.of(self, new Member(7, "new:1", "new:2", false));
    for (long sendNanos : new long[] {42, 43}) {
      first.submit(new Ping(sendNanos, first.watermark, first.watermark, true));
      runFor(Duration.ofMillis(100));
    }
    assertThat(first.received)
        .containsSubsequence(new Pong(42, 0, List.of(self.clientAddress(), "new:1")), new Pong(43));
  }

  @Test
  void stalledClientGetsEveryInvalidationBeforeItsPong() {
    second.setWritable(false);
    int receivedCount = second.received.size();
    long tid = Write.CREATE;
    for (int count = 0; count < 20_000; count++) {
      tid = first.commit(write(1, tid));
    }
    second.submit(new Ping(42, 0, 0, true));
    runFor(Duration.ofMillis(100));
    assertThat(second.received).hasSize(receivedCount);

    second.setWritable(true);
    assertThat(second.watermark).isEqualTo(tid);
    assertThat(second.received.getLast()).isEqualTo(new Pong(42));
  }

  @Test
  void pinnedSnapshotOutlivesTheRetentionAndAnUnpinnedOneDoesNot() {
    long tid = first.commit(write(1, Write.CREATE));
    first.commit(write(1, tid));
    for (int seconds = 0; seconds < 4500; seconds += 10) {
      first.submit(new Ping(seconds, first.watermark, tid, false));
      runFor(Duration.ofSeconds(10));
    }
    Load load = new Load(tid, new long[] {1});
    assertThat(((Loaded) first.call(load)).versions().getFirst().startTid()).isEqualTo(tid);

    runFor(Duration.ofMinutes(1));
    assertRefused(first.call(load), ErrorCode.SNAPSHOT_TOO_OLD);
  }

  @Test
  void deletedOidCannotBeWrittenAgain() {
    long tid = first.commit(write(1, Write.CREATE));
    first.commit(new Write(1, tid, null));
    assertRefused(first.call(first.createCommit(write(1, Write.BLIND))), ErrorCode.OBJECT_DELETED);
    assertThat(first.call(first.createCommit(write(1, Write.CREATE)))).isInstanceOf(Conflict.class);
    assertRefused(first.call(first.createCommit(write(101, 0))), ErrorCode.INVALID_REQUEST);
  }

  @Test
  void smallCommitPassesALargeOne() {
    byte[] envelope = Envelope.encode(new byte[20 << 20], new long[0]);
    server.setCommitting(false);
    long large = first.submit(first.createCommit(new Write(1, Write.CREATE, envelope)));
    long small = second.submit(second.createCommit(write(2, Write.CREATE)));
    server.setCommitting(true);

    long tid = ((Saved) first.getReply(large)).tid();
    assertThat(((Saved) second.getReply(small)).tid()).isLessThan(tid);
    Loaded loaded = (Loaded) first.call(new Load(tid, new long[] {1}));
    assertThat(loaded.versions().getFirst().envelope()).isEqualTo(envelope);
  }

  @Test
  void fullDiskRefusesCommitsAndServesLoads() {
    long tid = first.commit(write(1, Write.CREATE));
    server.freeBytes = 0;
    runFor(Duration.ofSeconds(2));
    assertRefused(first.call(first.createCommit(write(1, tid))), ErrorCode.DISK_FULL);
    assertThat(first.call(new Load(tid, new long[] {1}))).isInstanceOf(Loaded.class);

    server.freeBytes = 1L << 40;
    runFor(Duration.ofSeconds(5));
    assertThat(first.commit(write(1, tid))).isGreaterThan(tid);
  }

  @Test
  void burstOfCommitsCannotTakeMoreThanTheAvailableSpace() {
    byte[] envelope = Envelope.encode(new byte[1 << 20], new long[0]);
    server.freeBytes = ServerSettings.DEFAULTS.minFreeBytes() + (7 << 20);
    runFor(Duration.ofSeconds(2));
    for (long oid = 1; oid <= 3; oid++) {
      first.commit(new Write(oid, Write.CREATE, envelope));
      // This report does not include the commit yet.
      first.submit(new Ping(oid, first.watermark, first.watermark, true));
    }
    Write fourth = new Write(4, Write.CREATE, envelope);
    assertRefused(first.call(first.createCommit(fourth)), ErrorCode.DISK_FULL);

    runFor(Duration.ofSeconds(4));
    assertThat(first.call(first.createCommit(fourth))).isInstanceOf(Saved.class);
  }

  @Test
  void deposedPrimaryKeepsItsClientsOnlyIfItLearnsOfASuccessor() {
    server.core.onLeaderChanged(1, null);
    runFor(Duration.ofMillis(100));
    server.startNextTerm();
    runFor(Duration.ofSeconds(1));
    assertThat(first.received).noneMatch(Goodbye.class::isInstance);

    server.setCommitting(false);
    server.core.onLeaderChanged(2, null);
    runFor(Duration.ofMillis(500));
    assertThat(first.received.getLast()).isInstanceOf(Goodbye.class);
  }

  private void runFor(Duration duration) {
    server.scheduler.runFor(duration);
  }

  private static void assertRefused(Message reply, ErrorCode code) {
    assertThat(reply)
        .isInstanceOfSatisfying(Refused.class, r -> assertThat(r.code()).isEqualTo(code));
  }
}
