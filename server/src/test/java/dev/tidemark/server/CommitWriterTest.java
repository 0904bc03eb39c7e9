package dev.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Write;
import org.junit.jupiter.api.Test;

/** A client cannot choose the writer that the servers record. */
class CommitWriterTest {
  private final ScriptedServer server = new ScriptedServer();
  private final ScriptedServer.Client client = server.connect();

  @Test
  void writerOfASmallVoteIsReplaced() {
    Message reply = client.call(createVoteWithWriter(1));

    assertThat(server.changeLog.findRecord(((Saved) reply).tid()).getWriter()).isEmpty();
  }

  @Test
  void uploadWithAnotherWriterIsRefused() {
    assertThat(client.call(createVoteWithWriter(1 << 20)))
        .isEqualTo(new Refused(ErrorCode.INVALID_REQUEST, "A client must not set a vote's writer"));
  }

  private Vote createVoteWithWriter(int sizeBytes) {
    Write write = new Write(0, Write.BLIND, Envelope.encode(new byte[sizeBytes], new long[0]));
    return client.createCommit(write).withWriter("another", "");
  }
}
