package dev.tidemark.server;

import static dev.tidemark.server.CommitAdmissionTest.createObject;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Abort;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Reserved;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Message.Voted;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** However many requests wait for one holder, the spool has room for the commits of others. */
class LockWaiterBudgetTest {
  private static final int MIB = 1 << 20;
  private static final long CONTENDED_OID = 1;
  private static final long UNRELATED_OID = 2;
  private static final long[] NO_OIDS = {};

  private final ScriptedServer server = new ScriptedServer(1024 * MIB, MIB);
  private final ScriptedServer.Client unrelated = server.connect();
  private final List<Refused> refusals = new ArrayList<>();

  @BeforeEach
  void allocateOids() {
    unrelated.call(new AllocateOids(10_000, 0));
  }

  @AfterEach
  void checkMemory() {
    server.checkCommitMemory();
  }

  @Test
  void waitingVotesCauseNoRefusalOfUnrelatedCommits() {
    holdObject(CONTENDED_OID);
    List<ScriptedServer.Client> clients = Stream.generate(server::connect).limit(100).toList();

    for (int index = 0; index < 600; index++) {
      ScriptedServer.Client client = clients.get(index % clients.size());
      recordReply(client.call(client.createCommit(createObject(CONTENDED_OID, 11_000))));
    }

    assertThat(unrelated.commit(createObject(UNRELATED_OID, 60_000))).isPositive();
    assertWaitersLeaveRoom();
  }

  @Test
  void waitingReservationsCauseNoFilesAndAreResentSlowly() {
    long[] checkedOids = LongStream.range(100, 6100).toArray();
    long[] writtenOids = {CONTENDED_OID};
    assertThat(unrelated.call(new Reserve(1, writtenOids))).isInstanceOf(Reserved.class);
    List<ScriptedServer.Client> clients = Stream.generate(server::connect).limit(6).toList();

    for (int index = 0; index < 540; index++) {
      int clientId = index % clients.size();
      Reserve reserve =
          new Reserve(2 + index, 0, writtenOids, checkedOids, NO_OIDS, List.of(), clientId, false);
      recordReply(clients.get(clientId).call(reserve));
    }

    assertWaitersLeaveRoom();
  }

  private void assertWaitersLeaveRoom() {
    assertThat(server.core.getSpool().getFileBytes()).isZero();
    assertThat(refusals).extracting(Refused::code).containsOnly(ErrorCode.OVERLOADED);
    assertThat(refusals).extracting(Refused::retryAfterMillis).isSorted().contains(100, 2000);

    Vote held = holdObject(UNRELATED_OID);
    long waitingId = unrelated.submit(unrelated.createCommit(createObject(UNRELATED_OID, 60_000)));
    assertThat(unrelated.getReply(waitingId)).isNull();
    unrelated.call(new Abort(held.commitId()));
    assertThat(unrelated.getReply(waitingId)).isInstanceOf(Saved.class);
  }

  private Vote holdObject(long oid) {
    Vote vote = unrelated.createVote(false, 0, NO_OIDS, createObject(oid, 1));
    assertThat(unrelated.call(vote)).isInstanceOf(Voted.class);
    return vote;
  }

  private void recordReply(Message reply) {
    if (reply != null) {
      refusals.add((Refused) reply);
    }
  }
}
