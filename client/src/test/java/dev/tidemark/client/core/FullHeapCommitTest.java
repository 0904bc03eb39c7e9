package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.blocking.BlockingTransactions;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.testing.StartsProcesses;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The application fills its heap once a commit is sent, and frees it only after the call. */
@StartsProcesses
class FullHeapCommitTest {
  @Test
  void commitThatWasSentReportsAnUnknownOutcome() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx24m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Application.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output).containsPattern("Result: .*Exception: The outcome of .* is unknown");
  }

  static final class Application extends ScriptedSession {
    private static volatile Object @Nullable [] retainedArrays;

    private Application() {}

    static void main() {
      // As connect() does.
      BlockingTransactions.linkUnknownOutcome();
      Application application = new Application();
      application.connectClient();
      Transaction transaction =
          BlockingTransactions.wrapSnapshot(application.core, application.begin())
              .store(X, new byte[1]);
      OutOfMemoryError error = new OutOfMemoryError("the heap is full");
      application.scheduler.onPoll =
          () -> {
            application.server.expect(Vote.class);
            fillHeap();
            throw error;
          };
      Object result;
      try {
        result = transaction.commit();
      } catch (CommitOutcomeUnknownException | OutOfMemoryError failure) {
        result = failure;
      }
      retainedArrays = null;
      System.out.println("Result: " + result);
      Runtime.getRuntime().halt(0);
    }

    private static void fillHeap() {
      for (int length = 1 << 16; length > 0; ) {
        try {
          Object[] array = new Object[length];
          array[0] = retainedArrays;
          retainedArrays = array;
        } catch (OutOfMemoryError _) {
          length /= 16;
        }
      }
    }
  }
}
