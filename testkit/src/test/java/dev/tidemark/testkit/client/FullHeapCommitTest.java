package dev.tidemark.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.EmbeddedServer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The application fills its heap once a commit has its ID, and frees it only after the call. */
@StartsProcesses
class FullHeapCommitTest {
  @Test
  void commitThatMayHaveBeenSentReportsAnUnknownOutcome() throws Exception {
    try (EmbeddedServer server = EmbeddedServer.start()) {
      Process process =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Xmx24m",
                  "-XX:+UseSerialGC",
                  "-XX:TieredStopAtLevel=1",
                  "--enable-native-access=ALL-UNNAMED",
                  "-cp",
                  System.getProperty("java.class.path"),
                  Application.class.getName(),
                  server.getAddress())
              .redirectErrorStream(true)
              .start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

      assertThat(process.waitFor()).as(output).isZero();
      assertThat(output).containsPattern("Result: .*Exception: The outcome of .* is unknown");
    }
  }

  static final class Application {
    private static volatile Object @Nullable [] retainedArrays;

    private Application() {}

    static void main(String[] arguments) {
      TidemarkClient client =
          TidemarkClient.builder()
              .servers(arguments[0])
              .inMemoryCache()
              .cacheSizeBytes(16 << 20)
              .connect();
      Object result;
      try {
        result = client.run(tx -> tx.observeCommitIds(_ -> fillHeap()).create(new byte[1]));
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
