package dev.tidemark.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkClientBuilder;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
@StartsProcesses
class DescriptorShortageTest {
  @Test
  void firstConnectWithoutDescriptorsCanBeRepeated() throws Exception {
    try (EmbeddedServer server = EmbeddedServer.start()) {
      Process process =
          new ProcessBuilder(
                  "sh",
                  "-c",
                  "ulimit -n 500 && exec \"$@\"",
                  "sh",
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Xmx256m",
                  "--enable-native-access=ALL-UNNAMED",
                  "-cp",
                  System.getProperty("java.class.path"),
                  Application.class.getName(),
                  server.getAddress())
              .redirectErrorStream(true)
              .start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

      assertThat(process.waitFor()).as(output).isZero();
      assertThat(output).contains("free file descriptors", "Committed");
    }
  }

  static final class Application {
    private Application() {}

    static void main(String[] arguments) throws Exception {
      TidemarkClientBuilder builder =
          TidemarkClient.builder().servers(arguments[0]).inMemoryCache().cacheSizeBytes(16 << 20);
      // Unlike an open JAR file, a directory of classes needs a descriptor for each.
      Class.forName("dev.tidemark.client.blocking.DescriptorCheck");
      Class.forName(UnavailableException.class.getName());
      List<FileInputStream> files = openAllDescriptors();
      try {
        builder.connect().close();
      } catch (UnavailableException e) {
        System.out.println(e.getMessage());
      }
      for (FileInputStream file : files) {
        file.close();
      }
      try (TidemarkClient client = builder.connect()) {
        System.out.println("Committed " + Texts.createText(client, "text"));
      }
    }

    private static List<FileInputStream> openAllDescriptors() {
      List<FileInputStream> files = new ArrayList<>();
      try {
        while (true) {
          files.add(new FileInputStream("/dev/null"));
        }
      } catch (IOException _) {
        return files;
      }
    }
  }
}
