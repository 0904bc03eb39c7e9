package dev.tidemark.server.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class QueuedOutputTest {
  private final CompletableFuture<Void> readerStarted = new CompletableFuture<>();
  private final ByteArrayOutputStream received = new ByteArrayOutputStream();
  private final QueuedOutput output =
      new QueuedOutput(
          new PrintStream(
              new OutputStream() {
                @Override
                public void write(int value) {
                  readerStarted.join();
                  received.write(value);
                }
              },
              false,
              StandardCharsets.UTF_8));
  private final PrintStream lines = new PrintStream(output, false, StandardCharsets.UTF_8);

  @Test
  void keepsEveryLineWhileTheQueueHasRoom() {
    lines.println("first");
    lines.println("second");
    readerStarted.complete(null);
    await()
        .until(
            () ->
                received
                    .toString(StandardCharsets.UTF_8)
                    .lines()
                    .toList()
                    .equals(List.of("first", "second")));
  }

  @Test
  void stalledReaderBlocksNeitherWritersNorTheExitAndLearnsOfTheLoss() {
    String line = "x".repeat(1023);
    for (int count = 0; count < 4 * QueuedOutput.MAX_QUEUED_BYTES / 1024; count++) {
      lines.println(line);
    }
    output.drainQueue();
    assertThat(received.size()).isZero();

    readerStarted.complete(null);
    await().until(() -> received.toString(StandardCharsets.UTF_8).contains("bytes of diagnostics"));
    assertThat(received.size()).isLessThan(3 * QueuedOutput.MAX_QUEUED_BYTES);
    lines.println("later");
    await().until(() -> received.toString(StandardCharsets.UTF_8).contains("later"));
  }
}
