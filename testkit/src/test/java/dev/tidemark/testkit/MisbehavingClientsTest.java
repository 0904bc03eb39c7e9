package dev.tidemark.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.ControlHello;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Write;
import dev.tidemark.protocol.wire.BufferCache;
import dev.tidemark.protocol.wire.EncodedMessage;
import dev.tidemark.protocol.wire.FrameWriter;
import dev.tidemark.protocol.wire.Frames;
import dev.tidemark.protocol.wire.Lane;
import dev.tidemark.protocol.wire.Preamble;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.transport.Addresses;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A server process with a small heap keeps serving a good client beside bad ones. */
@StartsProcesses
class MisbehavingClientsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir static Path root;
  private static LocalCluster cluster;
  private static TidemarkClient goodClient;

  private final List<Socket> sockets = new ArrayList<>();

  @BeforeAll
  static void startServer() {
    cluster =
        LocalCluster.builder(root)
            .serverCount(1)
            .setting("storage.min_free_space", "0")
            .jvmOptions(_ -> List.of("-Xmx256m", "-XX:MaxDirectMemorySize=256m"))
            .create();
    cluster.start();
    goodClient =
        TidemarkClient.builder()
            .servers(cluster.getServers())
            .inMemoryCache()
            .cacheSizeBytes(8 << 20)
            .unavailableTimeout(TIMEOUT)
            .connect();
  }

  @AfterAll
  static void stopServer() {
    try (LocalCluster _ = cluster) {
      goodClient.close();
    }
  }

  @AfterEach
  void checkGoodClientThenCloseSockets() throws IOException {
    long oid = createObject(200_000);
    try (Transaction tx = goodClient.beginLatest()) {
      assertThat(tx.load(oid)).hasSize(200_000);
    }
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void halfOpenConnectionsHoldLittle() throws IOException {
    for (int index = 0; index < 500; index++) {
      // The preamble, and the start of a frame of the largest size.
      openSocket()
          .getOutputStream()
          .write(new byte[] {'T', 'D', 'M', 'K', 0, 1, 0, 2, 0, 0, 0}, 0, index % 12);
    }
    assertThat(cluster.findStatus(0)).isPresent();
  }

  @Test
  void idleSessionsUpToTheConnectionLimitFit() throws IOException {
    FrameWriter writer = new FrameWriter(new BufferCache());
    writer.tryWriteMessage(0, new Hello("idle", null), Frames.MAX_PAYLOAD_BYTES);
    byte[] hello = writer.takeBytes();
    for (int index = 0; index < 9_900; index++) {
      Socket socket = openSocket();
      socket.getOutputStream().write(hello);
      assertThat(socket.getInputStream().readNBytes(Preamble.BYTES)).hasSize(Preamble.BYTES);
    }

    await().atMost(TIMEOUT).until(() -> cluster.findStatus(0).orElseThrow().clientCount() > 9_900);
  }

  @Test
  void aMessageLargerThanTheHeapIsRefused() {
    byte[] envelope = Envelope.encode(new byte[1 << 20], new long[0]);
    List<Write> writes =
        LongStream.range(1, 310).mapToObj(oid -> new Write(oid, Write.CREATE, envelope)).toList();
    try (ControlClient client = cluster.connect(0, TIMEOUT)) {
      Vote vote =
          new Vote(
              new CommitId(1, 1, 1),
              1,
              writes,
              new long[0],
              new long[0],
              new long[0],
              false,
              "test",
              "",
              new byte[0],
              0,
              true,
              0);
      assertThatThrownBy(() -> client.call(vote, Saved.class)).isInstanceOf(ControlException.class);
    }
  }

  @Test
  void manyUnfinishedUploadsShareOneBudget() throws IOException {
    Message request = new Reserve(1, new long[1 << 14]);

    for (int index = 0; index < 400; index++) {
      FrameWriter writer = createWriter();
      for (int transferId = 1; transferId <= 15; transferId++) {
        writer.writeBegin(
            transferId,
            transferId,
            Lane.BULK,
            EncodedMessage.encode(request),
            Frames.MAX_PAYLOAD_BYTES);
      }
      try {
        sendFrames(writer, openSocket().getOutputStream());
      } catch (IOException _) {
        // The server closes the connections that keep its memory full.
      }
    }

    assertThat(cluster.findStatus(0)).isPresent();
  }

  @Test
  void aClientThatFloodsLoadsAndNeverReadsIsThrottled() throws IOException {
    long oid = createObject(500_000);
    FrameWriter writer = createWriter();
    // The replies would take 1 GB.
    for (int requestId = 1; requestId <= 2_000; requestId++) {
      writer.tryWriteMessage(
          requestId, new Load(goodClient.getLastTid(), new long[] {oid}), Frames.MAX_PAYLOAD_BYTES);
    }
    Socket socket = openSocket();
    sendFrames(writer, socket.getOutputStream());
    assertThat(socket.getInputStream().readNBytes(100_000)).hasSize(100_000);
  }

  private static long createObject(int byteCount) {
    byte[] data = new byte[byteCount];
    new Random(byteCount).nextBytes(data);
    return goodClient.run(
        tx -> {
          return tx.create(data);
        });
  }

  private static FrameWriter createWriter() {
    FrameWriter writer = new FrameWriter(new BufferCache());
    writer.tryWriteMessage(0, new ControlHello("misbehaving", null), Frames.MAX_PAYLOAD_BYTES);
    return writer;
  }

  private static void sendFrames(FrameWriter writer, OutputStream output) throws IOException {
    output.write(writer.takeBytes());
  }

  private Socket openSocket() throws IOException {
    InetSocketAddress address = Addresses.resolve(cluster.getServers());
    sockets.add(new Socket(address.getAddress(), address.getPort()));
    sockets.getLast().setSoTimeout((int) TIMEOUT.toMillis());
    return sockets.getLast();
  }
}
