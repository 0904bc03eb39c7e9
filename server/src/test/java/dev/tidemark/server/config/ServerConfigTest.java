package dev.tidemark.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.replication.Member;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.context.ServerSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerConfigTest {
  private static final String MINIMAL =
      """
      database_id = "5d506c5f-a270-4415-9ca9-d47c8962ded6"
      member_id = 0
      data_directory = "data"

      [[members]]
      id = 0
      client_address = "127.0.0.1:7400"
      peer_address = "127.0.0.1:7500"
      """;

  @TempDir Path directory;

  @Test
  void flagsOverrideTheFileWhichOverridesTheDefaults() throws IOException {
    ServerConfig config =
        readConfig(
            MINIMAL + "[history]\nretention = '20s'\npin_grace = '3s'",
            Map.of("history.retention", "2m"));
    assertThat(config.get(Settings.HISTORY_RETENTION)).hasMinutes(2);
    assertThat(config.get(Settings.PIN_GRACE)).hasSeconds(3);
    assertThat(config.get(Settings.MAX_SNAPSHOT_AGE)).hasHours(6);
    assertThat(config.getDataDirectory()).isEqualTo(directory.resolve("data"));
    assertThat(config.getListenAddress()).isEqualTo("127.0.0.1:7400");
  }

  @Test
  void hostThatResolvesToDebiansLoopbackEntryListensOnEveryInterfaceOnlyWithTls()
      throws IOException {
    // Another spelling of 127.0.1.1 stands for a name in the hosts file.
    String text = MINIMAL.replace("127.0.0.1", "2130706689");
    Map<String, String> tls = Map.of("network.certificates", "certificates");

    assertThat(readConfig(text, tls).listListenAddresses())
        .containsExactly("0.0.0.0:7400", "0.0.0.0:7500");
    assertThat(readConfig(text, Map.of()).getListenAddress()).isEqualTo("2130706689:7400");
    assertThat(readConfig(MINIMAL.replace("127.0.0.1", "127.0.1.1"), tls).getListenAddress())
        .isEqualTo("127.0.1.1:7400");
  }

  @Test
  void theDefaultsAreThoseOfTheCore() throws IOException {
    assertThat(readConfig(MINIMAL, Map.of()).createServerSettings())
        .usingRecursiveComparison()
        .ignoringFields("heapBytes")
        .isEqualTo(ServerSettings.DEFAULTS);
  }

  @Test
  void heapThatIsTooSmallIsRefusedWithItsRemedy() throws IOException {
    ServerConfig config = readConfig(MINIMAL, Map.of());
    config.checkHeap(240 << 20);
    assertThatThrownBy(() -> config.checkHeap(128 << 20))
        .hasMessageContainingAll("128MiB", "-Xmx256m");
  }

  @Test
  void aFileSavedOnWindowsGivesTheSameValues() throws IOException {
    String text =
        "\uFEFF"
            + (MINIMAL + "\n\n  [storage]  \n min_free_space =  ' 2 gib ' \n")
                .replace("\n", "\r\n");
    assertThat(readConfig(text, Map.of()).get(Settings.MIN_FREE_SPACE)).isEqualTo(2L << 30);
  }

  @Test
  void aWrittenFileReadsBack() throws IOException {
    Map<String, String> settings =
        Map.of(
            "data_directory",
            "a \"b\" \\ é\n",
            "network.event_loops",
            "3",
            "network.insecure",
            "true");
    ConfigFile written =
        ConfigFile.create(settings, List.of(new Member(1, "[::1]:1", "db:2", false)));
    assertThat(
            ConfigFile.read(
                Files.writeString(directory.resolve("file.toml"), written.formatToml())))
        .isEqualTo(written);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      [history];retension = '1h'      | unknown key 'history.retension'; expected one of history.retention
      [history];retention = 20        | history.retention: '20' is not a duration; expected a number and one of the units d, h
      [commit];vote_timeout = '2h'    | commit.vote_timeout: '2h' is not allowed; expected 10ms to 1m
      [network];event_loops = -1      | network.event_loops: '-1' is not allowed; expected an integer from 1 to 256
      [network];insecure = 'yes'      | expected true or false
      [network];listen = '7400'       | network.listen: Invalid address '7400'
      [network];listen = ['a:1']      | network.listen: expected a single value
      [history];retention = 1h        | invalid TOML near line 10
      retention = '1h'                | [[members]]: unknown key 'retention'
      [[members]];id = 1              | the key client_address is missing
      [[members]];id = 0;client_address = 'a:1';peer_address = 'a:2' | the id 0 appears twice
      """)
  void aBadFileNamesTheCause(String lines, String expectedMessage) {
    assertThatThrownBy(() -> readConfig(MINIMAL + lines.replace(';', '\n'), Map.of()))
        .isInstanceOfSatisfying(
            CommandException.class,
            failure -> assertThat(failure.getExitCode()).isEqualTo(ExitCode.USAGE))
        .hasMessageStartingWith(directory.resolve(ServerConfig.FILE_NAME).toString())
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void everyPortStaysOnLoopbackWithoutTlsOrConsent() throws IOException {
    for (String key : List.of("network.listen", "network.peer_listen", "network.metrics_listen")) {
      ServerConfig exposed = readConfig(MINIMAL, Map.of(key, "0.0.0.0:7000"));
      assertThatThrownBy(exposed::checkListenAddresses).hasMessageContaining("loopback only");
      readConfig(MINIMAL, Map.of(key, "0.0.0.0:7000", "network.insecure", "true"))
          .checkListenAddresses();
      readConfig(MINIMAL, Map.of(key, "0.0.0.0:7000", "network.certificates", "certificates"))
          .checkListenAddresses();
    }
  }

  @Test
  void membersOnOneHostShareTheDefaultEventLoopsButNotConfiguredOnes() throws IOException {
    String member =
        "%n[[members]]%nid = 77%nclient_address = \"%1$s:9001\"%npeer_address = \"%1$s:9002\"%n";
    ServerConfig alone = readConfig(MINIMAL + member.formatted("other.example"), Map.of());
    String host = alone.getSelf().clientAddress().replaceAll(":\\d+$", "");
    String shared = MINIMAL + member.formatted(host);
    int defaultCount = alone.get(Settings.EVENT_LOOPS);

    assertThat(alone.getEventLoopCount()).isEqualTo(defaultCount);
    assertThat(readConfig(shared, Map.of()).getEventLoopCount())
        .isEqualTo(ServerConfig.shareEventLoops(Runtime.getRuntime().availableProcessors(), 2));
    assertThat(readConfig(shared, Map.of("network.event_loops", "9")).getEventLoopCount())
        .isEqualTo(9);
  }

  @Test
  void theManualListsEveryKey() throws IOException {
    assertThat(Files.readString(Path.of("../docs/configuration.md")))
        .contains(
            Settings.getAll().stream().map(setting -> "| `" + setting.name() + "` |").toList());
  }

  private ServerConfig readConfig(String text, Map<String, String> overrides) throws IOException {
    return ServerConfig.read(
        Files.writeString(directory.resolve(ServerConfig.FILE_NAME), text), overrides);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "4, 2", "8, 4", "16, 4", "32, 8", "128, 16"})
  void defaultEventLoopCountFollowsTheCores(int coreCount, int expectedCount) {
    assertThat(Settings.computeEventLoopCount(coreCount)).isEqualTo(expectedCount);
    assertThat(ServerConfig.shareEventLoops(coreCount, 1)).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"1, 3, 1", "4, 3, 2", "8, 3, 2", "16, 3, 3", "32, 3, 6", "32, 5, 4", "128, 3, 16"})
  void serversOfOneHostGetALoopForEveryTwoCores(int coreCount, int serverCount, int expectedCount) {
    assertThat(ServerConfig.shareEventLoops(coreCount, serverCount)).isEqualTo(expectedCount);
  }
}
