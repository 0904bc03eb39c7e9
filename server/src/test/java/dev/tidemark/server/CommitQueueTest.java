package dev.tidemark.server;

import static dev.tidemark.server.CommitAdmissionTest.createObject;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Abort;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Finish;
import dev.tidemark.protocol.Message.QueryOutcome;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.RenewVote;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Write;
import dev.tidemark.replication.Member;
import dev.tidemark.storage.ChangeSet;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the primary does with more commits than it can apply (F2 to F4). */
class CommitQueueTest {
  private static final int MIB = 1 << 20;
  private static final int JOB_COMMIT_COUNT = 30;
  private static final int JOB_OBJECT_COUNT = 5_000;
  private static final long EDITED_OID = 999_999;

  /** A commit that has been sent. */
  private record Request(ScriptedServer.Client client, Vote vote, long requestId) {
    Request(ScriptedServer.Client client, Vote vote) {
      this(client, vote, client.submit(vote));
    }

    Message getReply() {
      return client.getReply(requestId);
    }

    boolean hasRefusal(ErrorCode code) {
      return getReply() instanceof Refused refused && refused.code() == code;
    }
  }

  private final ObjectStore slowStore =
      new ForwardingObjectStore(TestStores.openStore()) {
        @Override
        public void apply(ChangeSet changes) {
          server.scheduler.consumeTime(applyDuration);
          super.apply(changes);
        }
      };
  private Duration applyDuration = Duration.ZERO;
  private final ScriptedServer server = new ScriptedServer(256 * MIB, MIB, slowStore);
  private final ScriptedServer.Client job = server.connect();
  private final ScriptedServer.Client editor = server.connect();

  @BeforeEach
  void allocateOids() {
    job.call(new AllocateOids(1_000_000, 0));
  }

  @AfterEach
  void checkMemory() {
    server.checkCommitMemory();
  }

  @Test
  void editsAndBarriersPassTheBacklogOfAJob() {
    List<Request> backlog = submitJob();
    Request edit = new Request(editor, editor.createCommit(createObject(EDITED_OID, 1)));
    List<Long> savedCountsAtPongs = new ArrayList<>();
    editor.onPong = () -> savedCountsAtPongs.add(countSaved(backlog));
    editor.submit(new Message.Ping(0, editor.watermark, Long.MAX_VALUE, true));

    server.commitUntil(() -> edit.getReply() != null && !savedCountsAtPongs.isEmpty());

    assertThat(edit.getReply()).isInstanceOf(Saved.class);
    assertThat(countSaved(backlog)).isLessThan(5);
    resumeCommits();
    assertThat(countSaved(backlog)).isEqualTo(JOB_COMMIT_COUNT);
  }

  @Test
  void commitThatExceedsTheHeapIsRefusedWithoutWaitingForTheBacklog() {
    List<Request> backlog = submitJob();

    Request oversized = new Request(job, job.createCommit(createObject(EDITED_OID, 50 * MIB)));

    assertThat(oversized.getReply()).isInstanceOf(Refused.class).asString().contains("-Xmx");
    assertThat(countSaved(backlog)).isZero();
    resumeCommits();
  }

  @Test
  void backlogOfAJobHoldsNoLocks() {
    Request last = submitJob().getLast();
    Write write = createObject(last.vote().writes().getFirst().oid(), 1);

    assertThat(editor.call(editor.createVote(false, 0, new long[0], write)))
        .isInstanceOf(Message.Voted.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"abort", "query", "silence"})
  void queuedCommitWhoseCallerHasGivenUpIsDropped(String sign) {
    Request last = submitJob().getLast();
    switch (sign) {
      case "abort" -> job.submit(new Abort(last.vote().commitId()));
      case "query" -> job.submit(new QueryOutcome(last.vote().commitId()));
      default -> server.scheduler.runFor(Duration.ofMillis(2_100));
    }
    resumeCommits();

    assertThat(server.store.getCurrentTid(last.vote().writes().getFirst().oid())).isZero();
    assertThat(last.getReply()).isNotInstanceOf(Saved.class);
  }

  @Test
  void overdueLargeCommitsAreRefusedUnlessTheyAreBeingLogged() {
    List<ScriptedServer.Client> clients = Stream.generate(server::connect).limit(4).toList();
    server.setCommitting(false);
    // Two fit the heap pool, of which the first is being staged.
    List<Request> requests = new ArrayList<>();
    for (ScriptedServer.Client client : clients) {
      Write write = createObject(requests.size() + 1, 16 * MIB);
      requests.add(new Request(client, client.createCommit(write)));
    }
    requests.forEach(request -> job.call(new RenewVote(request.vote().commitId())));
    assertThat(requests).allMatch(request -> request.getReply() == null);

    for (Request request : requests.reversed()) {
      job.call(new RenewVote(request.vote().commitId(), true));
    }

    assertThat(requests.subList(1, 4))
        .allMatch(request -> request.hasRefusal(ErrorCode.OVERLOADED));
    resumeCommits();
    assertThat(requests.getFirst().getReply()).isInstanceOf(Saved.class);
    assertThat(LongStream.rangeClosed(2, 4).map(server.store::getCurrentTid)).containsOnly(0L);
  }

  @Test
  void overdueCommitsKeepWaitingForLocksAndForTheirOwnClient() {
    editor.call(new Message.Reserve(7, new long[] {EDITED_OID}));
    List<Request> requests = new ArrayList<>();
    requests.add(new Request(job, job.createCommit(createObject(EDITED_OID, 1))));
    requests.addAll(submitJob());

    requests.forEach(request -> job.call(new RenewVote(request.vote().commitId(), true)));
    editor.call(Message.Reserve.createRelease(7));
    resumeCommits();

    assertThat(countSaved(requests)).isEqualTo(requests.size());
  }

  @Test
  void newTermRefusesEveryQueuedRequestAndFreesItsMemory() {
    Vote granted = editor.createVote(false, 0, new long[0], createObject(EDITED_OID, 30 * MIB));
    editor.call(granted);
    List<Request> backlog = submitJob();
    Request large = new Request(job, job.createCommit(createObject(EDITED_OID - 1, 30 * MIB)));
    long finishId = editor.submit(new Finish(granted.commitId(), 0));

    server.startNextTerm();
    resumeCommits();

    assertThat(backlog).allMatch(request -> request.getReply() != null);
    assertThat(backlog.getLast().hasRefusal(ErrorCode.UNAVAILABLE)).isTrue();
    assertThat(large.hasRefusal(ErrorCode.UNAVAILABLE)).isTrue();
    assertThat(editor.getReply(finishId)).isInstanceOf(Refused.class);
  }

  @Test
  void overloadShedsCommitsThatAreThenNotSaved() {
    List<ScriptedServer.Client> clients = Stream.generate(server::connect).limit(20).toList();
    applyDuration = Duration.ofMillis(2);
    editor.submit(editor.createCommit(createObject(EDITED_OID, 1)));
    resumeCommits();
    List<Request> requests = new ArrayList<>();
    for (int round = 0; round < 100; round++) {
      for (ScriptedServer.Client client : clients) {
        Vote vote = client.createCommit(createObject(requests.size() + 1, 1));
        requests.add(new Request(client, vote, client.deliver(vote)));
      }
    }
    server.scheduler.runFor(Duration.ofMillis(1_900));

    assertThat(countSaved(requests)).isBetween(200L, 900L);
    for (Request request : requests) {
      boolean isStored = server.store.getCurrentTid(request.vote().writes().getFirst().oid()) > 0;
      assertThat(
              isStored
                  ? request.getReply() instanceof Saved
                  : request.hasRefusal(ErrorCode.QUEUE_TIMEOUT))
          .as("reply %s", request.getReply())
          .isTrue();
    }
    applyDuration = Duration.ZERO;
    assertThat(editor.commit(createObject(EDITED_OID, 1))).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullDiskOfOneMemberSendsLargeCommitsToTheOthers(boolean replicated) {
    if (replicated) {
      server.members.add(new Member(1, "client-1", "peer-1", false));
    }
    server.freeBytes = MIB;

    Request large = new Request(job, job.createCommit(createObject(1, 2 * MIB)));
    server.scheduler.runFor(Duration.ofMillis(200));

    assertThat(large.hasRefusal(replicated ? ErrorCode.UNAVAILABLE : ErrorCode.DISK_FULL)).isTrue();
    assertThat(job.received).contains(new Message.Degraded());
  }

  @ParameterizedTest
  @CsvSource({
    "20, false, 10, true",
    "7, false, 10, false",
    "200, false, 10, false",
    "20, true, 10, false",
    "20, false, 5000, false"
  })
  void movingQueueOfManyClientsForOneObjectIsShed(
      int clientCount, boolean batch, int holdMillis, boolean expectsShedding) {
    long[] requestIds = queueReservations(id -> id % clientCount, batch, holdMillis);

    Message lastReply = job.getReply(requestIds[requestIds.length - 1]);
    assertThat(lastReply instanceof Refused refused ? refused.code() : lastReply)
        .isEqualTo(expectsShedding ? ErrorCode.QUEUE_TIMEOUT : null);
  }

  @ParameterizedTest
  @CsvSource({"7, false", "8, true"})
  void onlyReservationOfAClientIsShedOnceManyClientsHaveSeveral(
      int backloggedClientCount, boolean expectsShedding) {
    long[] requestIds =
        queueReservations(id -> id > 200 - backloggedClientCount ? id - 20 : id, false, 20);

    Message reply = job.getReply(requestIds[150]);
    assertThat(reply instanceof Refused refused ? refused.code() : reply)
        .isEqualTo(expectsShedding ? ErrorCode.QUEUE_TIMEOUT : null);
  }

  @ParameterizedTest
  @CsvSource({"20, 20, true", "7, 20, false", "20, 5000, false"})
  void votesThatWaitForALockThatChangesHandsAreShed(
      int clientCount, int holdMillis, boolean expectsShedding) {
    long[] noOids = {};
    List<Request> holders = new ArrayList<>();
    for (int count = 0; count < 60; count++) {
      holders.add(new Request(job, job.createVote(false, 0, noOids, createObject(1, 1))));
    }
    List<Request> waiters =
        Stream.generate(server::connect)
            .limit(clientCount - 1L)
            .map(client -> new Request(client, client.createCommit(createObject(1, 1))))
            .toList();
    for (int millis = 20; millis <= 800; millis += 20) {
      server.scheduler.runFor(Duration.ofMillis(20));
      if (millis % holdMillis == 0) {
        job.call(new Abort(holders.removeFirst().vote().commitId()));
      }
    }

    assertThat(waiters.stream().anyMatch(waiter -> waiter.hasRefusal(ErrorCode.QUEUE_TIMEOUT)))
        .isEqualTo(expectsShedding);
  }

  @ParameterizedTest
  @CsvSource({"2, 1000", "50, 40"})
  void smallVotesBehindAReservationAreAnsweredAndNeverShed(int clientCount, int voteCount) {
    editor.call(new Message.Reserve(7, new long[] {1}));
    List<Request> waiters = new ArrayList<>();
    for (ScriptedServer.Client client :
        Stream.generate(server::connect).limit(clientCount).toList()) {
      for (int count = 0; count < voteCount; count++) {
        waiters.add(new Request(client, client.createCommit(createObject(1, 1))));
      }
    }

    assertThat(waiters).noneMatch(waiter -> waiter.hasRefusal(ErrorCode.QUEUE_TIMEOUT));
    editor.call(Message.Reserve.createRelease(7));
    assertThat(waiters).allMatch(waiter -> waiter.getReply() != null);
  }

  @ParameterizedTest
  @CsvSource({"2, 1000, false", "50, 40, true"})
  void smallVotesOfManyClientsAreShedInsteadOfFillingFiles(
      int clientCount, int voteCount, boolean expectsShedding) {
    List<ScriptedServer.Client> clients =
        Stream.generate(server::connect).limit(clientCount).toList();
    server.setCommitting(false);
    List<Request> waiters = new ArrayList<>();
    for (ScriptedServer.Client client : clients) {
      for (int count = 0; count < voteCount; count++) {
        waiters.add(new Request(client, client.createCommit(createObject(1 + waiters.size(), 1))));
      }
    }

    assertThat(waiters.stream().anyMatch(waiter -> waiter.hasRefusal(ErrorCode.QUEUE_TIMEOUT)))
        .isEqualTo(expectsShedding);
    server.setCommitting(true);
    server.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(waiters).allMatch(waiter -> waiter.getReply() != null);
  }

  /** Queues 200 reservations of one object, and passes it from holder to holder for 1 s. */
  private long[] queueReservations(
      LongUnaryOperator clientIdByReservation, boolean batch, int holdMillis) {
    long[] noOids = {};
    long[] requestIds =
        LongStream.rangeClosed(1, 200)
            .map(
                id ->
                    job.submit(
                        new Message.Reserve(
                            id,
                            0,
                            new long[] {1},
                            noOids,
                            noOids,
                            List.of(),
                            clientIdByReservation.applyAsLong(id),
                            batch)))
            .toArray();
    for (int millis = 10, holderId = 1; millis <= 1_000; millis += 10) {
      server.scheduler.runFor(Duration.ofMillis(10));
      job.call(
          millis % holdMillis == 0
              ? Message.Reserve.createRelease(holderId++)
              : new Message.RenewReservation(holderId));
    }
    return requestIds;
  }

  /** The log stops, and a client submits commits of about 15 ms each. */
  private List<Request> submitJob() {
    server.setCommitting(false);
    List<Request> requests = new ArrayList<>();
    for (long index = 0; index < JOB_COMMIT_COUNT; index++) {
      Write[] writes =
          LongStream.rangeClosed(index * JOB_OBJECT_COUNT + 1, (index + 1) * JOB_OBJECT_COUNT)
              .mapToObj(oid -> createObject(oid, 1))
              .toArray(Write[]::new);
      requests.add(new Request(job, job.createCommit(writes)));
    }
    return requests;
  }

  private void resumeCommits() {
    server.setCommitting(true);
    server.scheduler.runFor(Duration.ofSeconds(1));
  }

  private static long countSaved(List<Request> requests) {
    return requests.stream().filter(request -> request.getReply() instanceof Saved).count();
  }
}
