package dev.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Abort;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.PrimaryRequest;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.RenewReservation;
import dev.tidemark.protocol.Message.RenewVote;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Reserved;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Message.Voted;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.context.ServerSettings;
import dev.tidemark.tree.MapChanges;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.TreeEntry;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A request that waits for locks keeps its position exactly while its client renews it. */
class LockWaitTest {
  private static final int MIB = 1 << 20;
  private static final long ROOT_OID = 1;
  private static final long LOCKED_OID = 2;
  private static final long UNLOCKED_OID = 3;
  private static final long RESERVATION_ID = 7;
  private static final long[] NO_OIDS = {};

  private final ScriptedServer server = new ScriptedServer(16 * MIB, MIB);
  private final ScriptedServer.Client client = server.connect();
  private Vote heldVote;

  @AfterEach
  void checkMemory() {
    server.checkCommitMemory();
  }

  @BeforeEach
  void grantVote() {
    client.call(new AllocateOids(10, 0));
    client.commit(createMapWrite(map -> map.reset(MapWrite.Action.CREATE)));
    heldVote = client.createVote(false, 0, NO_OIDS, createPut(1), createObject(LOCKED_OID, 1));
    assertThat(client.call(heldVote)).isInstanceOf(Voted.class);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "false, 2097152", "true, 1", "true, 2097152"})
  void abandonedVoteDelaysNoOtherKey(boolean finish, int objectBytes) {
    long waitingId = client.submit(createClear(finish, objectBytes));
    Vote unrelatedVote = client.createCommit(createPut(2));
    long unrelatedId = client.submit(unrelatedVote);
    assertThat(client.getReply(unrelatedId)).isNull();

    renewForOneTimeout(new RenewVote(unrelatedVote.commitId()));

    assertWithdrawn(waitingId);
    assertThat(client.getReply(unrelatedId)).isInstanceOf(Saved.class);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "false, 2097152", "true, 1", "true, 2097152"})
  void renewedVoteKeepsItsPosition(boolean finish, int objectBytes) {
    Vote waitingVote = createClear(finish, objectBytes);
    long waitingId = client.submit(waitingVote);
    Vote laterVote = client.createVote(false, 0, NO_OIDS, createPut(2));
    long laterId = client.submit(laterVote);

    for (int count = 0; count < 3; count++) {
      renewForOneTimeout(
          new RenewVote(waitingVote.commitId()), new RenewVote(laterVote.commitId()));
    }
    assertThat(client.getReply(waitingId)).isNull();
    assertThat(client.getReply(laterId)).isNull();
    client.call(new Abort(heldVote.commitId()));

    assertThat(client.getReply(waitingId)).isInstanceOf(finish ? Saved.class : Voted.class);
    if (!finish) {
      assertThat(client.getReply(laterId)).isNull();
    }
  }

  @Test
  void abortWithdrawsAWaitingVote() {
    Vote waitingVote = createClear(false, 1);
    long waitingId = client.submit(waitingVote);
    long unrelatedId = client.submit(client.createCommit(createPut(2)));

    client.call(new Abort(waitingVote.commitId()));

    assertWithdrawn(waitingId);
    assertThat(client.getReply(unrelatedId)).isInstanceOf(Saved.class);
  }

  @Test
  void abandonedReservationDelaysNoOtherObject() {
    long waitingId = submitReservation();

    renewForOneTimeout();

    assertWithdrawn(waitingId);
    assertThat(client.commit(createObject(UNLOCKED_OID, 1))).isPositive();
  }

  @Test
  void renewedReservationKeepsWaiting() {
    long waitingId = submitReservation();

    renewForOneTimeout(new RenewReservation(RESERVATION_ID));
    renewForOneTimeout(new RenewReservation(RESERVATION_ID));
    client.call(new Abort(heldVote.commitId()));

    assertThat(client.getReply(waitingId)).isInstanceOf(Reserved.class);
  }

  private long submitReservation() {
    return client.submit(new Reserve(RESERVATION_ID, new long[] {LOCKED_OID, UNLOCKED_OID}));
  }

  /** Advances just past the vote timeout, and repeats {@code renewals} and the held vote's. */
  private void renewForOneTimeout(PrimaryRequest... renewals) {
    for (int step = 0; step < 9; step++) {
      server.scheduler.runFor(ServerSettings.DEFAULTS.voteTimeout().dividedBy(8));
      assertThat(client.call(new RenewVote(heldVote.commitId()))).isInstanceOf(Voted.class);
      for (PrimaryRequest renewal : renewals) {
        client.call(renewal);
      }
    }
  }

  private void assertWithdrawn(long requestId) {
    assertThat(client.getReply(requestId))
        .isInstanceOfSatisfying(
            Refused.class, refused -> assertThat(refused.code()).isEqualTo(ErrorCode.VOTE_EXPIRED));
  }

  private Vote createClear(boolean finish, int objectBytes) {
    Write clear = createMapWrite(map -> map.reset(MapWrite.Action.CLEAR));
    return client.createVote(finish, 0, NO_OIDS, clear, createObject(UNLOCKED_OID, objectBytes));
  }

  private static Write createPut(int key) {
    return createMapWrite(map -> map.put(TreeEntry.ofKey(new byte[] {(byte) key})));
  }

  private static Write createMapWrite(Consumer<MapChanges> change) {
    return CommitAdmissionTest.createWrite(ROOT_OID, 4096, change);
  }

  private static Write createObject(long oid, int sizeBytes) {
    return CommitAdmissionTest.createObject(oid, sizeBytes);
  }
}
