package dev.tidemark.server;

import static dev.tidemark.server.ScriptedServer.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Finish;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.context.ServerSettings;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When commits wait for others to share their log entry. */
class EntryPacingTest {
  private static final int BUSY_CLIENT_COUNT = 48;
  private static final Duration INTERVAL = Duration.ofMillis(1);

  private final ScriptedServer server = new ScriptedServer();
  private final ScriptedServer.Client client = server.connect();
  private long lastOid;

  @BeforeEach
  void commitOnManyClients() {
    client.call(new AllocateOids(1_000, 0));
    List<ScriptedServer.Client> others =
        Stream.generate(server::connect).limit(BUSY_CLIENT_COUNT - 1).toList();
    others.forEach(other -> other.commit(write(++lastOid, Write.CREATE)));
    server.setCommitting(false);
  }

  @Test
  void commitsOfManyClientsShareAnEntryAfterTheInterval() {
    submitCommit();
    submitCommit();
    server.scheduler.runFor(INTERVAL.minusNanos(1));
    assertThat(countNewEntries()).isZero();

    server.scheduler.runFor(Duration.ofNanos(1));

    assertThat(countNewEntries()).isEqualTo(1);
  }

  @Test
  void commitAfterAnIdleIntervalIsNotDelayed() {
    server.scheduler.runFor(INTERVAL);

    submitCommit();

    assertThat(countNewEntries()).isEqualTo(1);
  }

  @Test
  void commitsOfOneClientAreNotDelayedAtAnyRate() {
    server.scheduler.runFor(Duration.ofMillis(50));
    server.setCommitting(true);

    for (int count = 1; count <= 2 * BUSY_CLIENT_COUNT; count++) {
      assertThat(client.getReply(submitCommit())).isInstanceOf(Saved.class);
    }
  }

  @Test
  void otherCommandIsNotDelayedAndTakesTheCommitsAlong() {
    submitCommit();

    client.submit(new AllocateOids(1, 1_000_000));
    assertThat(countNewEntries()).isEqualTo(1);

    server.scheduler.runFor(INTERVAL);
    assertThat(countNewEntries()).isEqualTo(1);
  }

  @Test
  void lockHolderIsNotDelayed() {
    Vote vote = client.createVote(false, 0, new long[0], write(++lastOid, Write.CREATE));
    client.call(vote);

    client.submit(new Finish(vote.commitId(), 0));

    assertThat(countNewEntries()).isEqualTo(1);
  }

  @Test
  void commitsThatFillAnEntryAreNotDelayed() {
    byte[] data = new byte[ServerSettings.DEFAULTS.maxInlineCommitBytes() * 2 / 3];
    new Random(1).nextBytes(data);
    byte[] envelope = Envelope.encode(data, new long[0]);
    client.submit(client.createCommit(new Write(++lastOid, Write.CREATE, envelope)));
    assertThat(countNewEntries()).isZero();

    client.submit(client.createCommit(new Write(++lastOid, Write.CREATE, envelope)));

    assertThat(countNewEntries()).isEqualTo(1);
  }

  private long submitCommit() {
    return client.submit(client.createCommit(write(++lastOid, Write.CREATE)));
  }

  private int countNewEntries() {
    return server.getUncommittedEntryCount();
  }
}
