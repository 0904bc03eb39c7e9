package dev.tidemark.server;

import static dev.tidemark.server.ScriptedServer.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Abort;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.Finish;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Write;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The locks and the memory that order added references and deletes. */
class ReferenceValidationTest {
  private static final long SOURCE = 1;
  private static final long TARGET = 2;

  private final ScriptedServer server = new ScriptedServer();
  private final ScriptedServer.Client client = server.connect();

  @BeforeEach
  void createTarget() {
    client.call(new AllocateOids(100, 0));
    client.commit(write(TARGET, Write.CREATE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterVoteWaitsForTheEarlierOneAndConflictsWithItsCommit(boolean deleteFirst) {
    Vote holder = deleteFirst ? createDelete(false) : createLink(false);
    client.call(holder);
    long waiting = client.submit(deleteFirst ? createLink(true) : createDelete(true));
    assertThat(client.getReply(waiting)).isNull();

    long tid = ((Saved) client.call(new Finish(holder.commitId(), 0))).tid();
    assertConflict(client.getReply(waiting), tid);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterVoteCommitsIfTheEarlierOneAborts(boolean deleteFirst) {
    Vote holder = deleteFirst ? createDelete(false) : createLink(false);
    client.call(holder);
    long waiting = client.submit(deleteFirst ? createLink(true) : createDelete(true));
    client.call(new Abort(holder.commitId()));

    assertThat(client.getReply(waiting)).isInstanceOf(Saved.class);
  }

  @Test
  void deleteFromBeforeTheTermIsValidatedFromTheChangeLog() {
    Vote delete = createDelete(true);
    long tid = ((Saved) client.call(createLink(true))).tid();
    server.startNextTerm();

    assertConflict(client.call(delete), tid);
    assertThat(client.call(createDelete(true))).isInstanceOf(Saved.class);
  }

  @Test
  void deposedPrimaryDoesNotCallATargetAbsent() {
    server.setCommitting(false);
    long request = client.submit(client.createLink(true, SOURCE, 50));
    assertThat(client.getReply(request)).isNull();

    server.startNextTerm();
    assertThat(((Refused) client.getReply(request)).code()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void envelopeThatExpandsPastTheLimitIsRefused() {
    byte[] envelope =
        Compression.compress(Envelope.encode(new byte[Limits.MAX_ENVELOPE_BYTES], new long[0]));
    Message reply = client.call(client.createCommit(new Write(SOURCE, Write.CREATE, envelope)));

    assertThat(((Refused) reply).reason()).contains("with its reference list");
  }

  private Vote createLink(boolean finish) {
    return client.createLink(finish, SOURCE, TARGET);
  }

  private Vote createDelete(boolean finish) {
    return client.createVote(finish, 0, new long[0], new Write(TARGET, Write.BLIND, null));
  }

  private static void assertConflict(Message reply, long winnerTid) {
    assertThat(((Conflict) reply).oids()).containsExactly(TARGET);
    assertThat(((Conflict) reply).currentTids()).containsExactly(winnerTid);
  }
}
