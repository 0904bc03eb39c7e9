package dev.tidemark.benchmark.micro;

import com.sun.management.ThreadMXBean;
import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.base.io.FileTrees;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.protocol.Version;
import dev.tidemark.server.config.CertificateAuthority;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.socket.PortAccess;
import dev.tidemark.transport.socket.ServerTransport;
import dev.tidemark.transport.tls.Role;
import dev.tidemark.transport.tls.TlsCredentials;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Measures the codec and transport alone, on loopback: connections that each keep one load
 * outstanding, with one event loop at each end. Arguments: {@code plain|tls connectionCount
 * replyBytes}.
 */
public final class TransportBenchmark {
  private static final Duration WARM_UP = Duration.ofSeconds(4);
  private static final Duration MEASUREMENT = Duration.ofSeconds(3);

  private record Sample(long replyCount, long cpuNanos, long allocatedBytes) {}

  private TransportBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    TlsCredentials credentials = arguments[0].equals("tls") ? createCredentials() : null;
    int connectionCount = Integer.parseInt(arguments[1]);
    Message reply =
        new Loaded(
            List.of(new Version(1, 1, Version.OPEN, new byte[Integer.parseInt(arguments[2])])));
    Message request = new Load(1, new long[] {1});
    LongAdder replyCount = new LongAdder();
    try (ServerTransport server = new ServerTransport("server", 1);
        ServerTransport client = new ServerTransport("client", 1)) {
      int port =
          server
              .listen(
                  "127.0.0.1:0",
                  new PortAccess(UUID.randomUUID(), credentials, /* insecure= */ false),
                  connectionCount,
                  connection -> new Responder(reply, replyCount).attach(connection))
              .getPort();
      Scheduler scheduler = client.getNextScheduler();
      for (int index = 0; index < connectionCount; index++) {
        scheduler.execute(
            () -> {
              Responder responder = new Responder(request, new LongAdder());
              responder
                  .attach(
                      client
                          .createConnector(credentials)
                          .connect("127.0.0.1:" + port, scheduler, responder))
                  .onMessage(1, reply);
            });
      }
      Thread.sleep(WARM_UP);
      Sample first = takeSample(server, replyCount);
      Thread.sleep(MEASUREMENT);
      Sample last = takeSample(server, replyCount);
      double count = (double) (last.replyCount() - first.replyCount());
      System.out.printf(
          Locale.ROOT,
          "%s: %.0f loads/s; server: %.1f us of CPU and %.0f allocated bytes each%n",
          String.join(" ", arguments),
          count / MEASUREMENT.toSeconds(),
          (last.cpuNanos() - first.cpuNanos()) / count / 1000,
          (last.allocatedBytes() - first.allocatedBytes()) / count);
    }
  }

  private static Sample takeSample(ServerTransport server, LongAdder replyCount) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    return CompletableFuture.supplyAsync(
            () ->
                new Sample(
                    replyCount.sum(),
                    threads.getCurrentThreadCpuTime(),
                    threads.getCurrentThreadAllocatedBytes()),
            server.getNextScheduler())
        .join();
  }

  private static TlsCredentials createCredentials() throws IOException {
    Path directory = Files.createTempDirectory("tidemark-transport-");
    Runtime.getRuntime().addShutdownHook(new Thread(() -> FileTrees.deleteTree(directory)));
    CertificateAuthority.create(directory)
        .issueCertificate(
            directory,
            Role.SERVER,
            "benchmark",
            List.of("127.0.0.1"),
            Instant.now().plus(Duration.ofDays(1)));
    return TlsCredentials.load(directory);
  }

  /** Answers every message with a fixed one. */
  private static final class Responder implements ConnectionHandler {
    private final Message answer;
    private final LongAdder answerCount;
    private @Nullable Connection connection;

    Responder(Message answer, LongAdder answerCount) {
      this.answer = answer;
      this.answerCount = answerCount;
    }

    Responder attach(Connection attached) {
      connection = attached;
      return this;
    }

    @Override
    public void onMessage(long requestId, Message message) {
      answerCount.increment();
      Objects.requireNonNull(connection).send(requestId, answer);
      connection.flush();
    }

    @Override
    public void onClosed(String reason) {}
  }
}
