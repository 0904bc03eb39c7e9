package dev.tidemark.server;

import static dev.tidemark.server.ScriptedServer.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.QueryOutcome;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Reserved;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Write;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A contended object passes to the next reservation while its last commit is replicated. */
class ReservationHandoverTest {
  private static final long HOT_OID = 1;
  private static final long OTHER_OID = 2;
  private static final long RESERVATION_ID = 7;
  private static final long[] NO_OIDS = {};

  private final ScriptedServer server = new ScriptedServer();
  private final ScriptedServer.Client client = server.connect();

  /** Gets each reply at once, as a standby does that then orders it for its client. */
  private final ScriptedServer.Client standby = server.connectStandby();

  private long initialTid;

  @BeforeEach
  void createObjects() {
    client.call(new AllocateOids(10, 0));
    initialTid = client.commit(write(HOT_OID, Write.CREATE), write(OTHER_OID, Write.CREATE));
  }

  @AfterEach
  void checkMemory() {
    server.checkCommitMemory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void grantNamesTheLoggedCommit(boolean waitsBeforeTheCommit) {
    client.call(createReserve(RESERVATION_ID + 1));
    server.setCommitting(false);
    long grantId = waitsBeforeTheCommit ? standby.submit(createReserve(RESERVATION_ID)) : 0;
    long commitId = client.submit(createUpdate(RESERVATION_ID + 1));
    grantId = waitsBeforeTheCommit ? grantId : standby.submit(createReserve(RESERVATION_ID));

    Reserved grant = (Reserved) standby.getReply(grantId);
    assertThat(client.getReply(commitId)).isNull();
    assertThat(grant.changedOids()).containsExactly(HOT_OID);
    server.setCommitting(true);
    assertThat(client.getReply(commitId)).isEqualTo(new Saved(grant.requiredTid()));
    assertThat(client.call(createUpdate(RESERVATION_ID))).isInstanceOf(Saved.class);
  }

  @Test
  void voteOfThatReservationStillWaitsForTheCommitAndIsValidated() {
    server.setCommitting(false);
    client.submit(createUpdate(0));
    assertThat(standby.call(createReserve(RESERVATION_ID))).isInstanceOf(Reserved.class);

    long staleId = client.submit(createUpdate(RESERVATION_ID));

    assertThat(client.getReply(staleId)).isNull();
    server.setCommitting(true);
    assertThat(client.getReply(staleId)).isInstanceOf(Conflict.class);
  }

  @Test
  void reservationWaitsForAVoteThatIsNotLogged() {
    client.call(client.createVote(false, 0, NO_OIDS, write(HOT_OID, Write.BLIND)));

    assertThat(standby.call(createReserve(RESERVATION_ID))).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void grantNeverWaitsForTheTidOfAFencedCommit(boolean isFenceApplied) {
    Vote fenced = createUpdate(0);
    server.setCommitting(isFenceApplied);
    client.submit(new QueryOutcome(fenced.commitId()));
    server.setCommitting(false);
    client.submit(fenced);

    long grantId = client.submit(createReserve(RESERVATION_ID));
    server.setCommitting(true);

    assertThat(((Reserved) client.getReply(grantId)).requiredTid()).isEqualTo(initialTid);
  }

  @Test
  void conflictIsContendedOnlyWhileItsObjectIsReserved() {
    Vote first = createUpdate(0);
    Vote second = createUpdate(0);
    client.commit(write(HOT_OID, Write.BLIND));

    assertThat(((Conflict) client.call(first)).contended()).isFalse();
    client.call(createReserve(RESERVATION_ID));
    assertThat(((Conflict) client.call(second)).contended()).isTrue();
  }

  private Vote createUpdate(long reservationId) {
    return client.createVote(true, reservationId, NO_OIDS, write(HOT_OID, Write.BLIND));
  }

  private Reserve createReserve(long reservationId) {
    return new Reserve(
        reservationId, initialTid, new long[] {HOT_OID}, NO_OIDS, NO_OIDS, List.of(), 0, false);
  }
}
