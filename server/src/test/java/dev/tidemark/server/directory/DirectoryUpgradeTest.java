package dev.tidemark.server.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.store.DurableLog;
import dev.tidemark.server.config.ConfigFile;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.testing.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Directories with the identity file of release 0.1, whose logs may have any membership. */
class DirectoryUpgradeTest {
  private final UUID databaseId = UUID.randomUUID();
  private final List<Member> voters =
      IntStream.range(0, 3)
          .mapToObj(id -> new Member(id, FreePorts.findAddress(), FreePorts.findAddress(), true))
          .toList();

  @TempDir Path directory;

  @Test
  void onlyMemberBecomesStandaloneWhateverItsConfigurationLists() throws IOException {
    writeLog(voters.subList(0, 1));
    assertThat(upgradeDirectory(voters)).isEqualTo(ClusterKind.STANDALONE);
    assertThat(directory.resolve("data/identity.toml"))
        .content()
        .contains("format_version = 3", "standalone");
  }

  @Test
  void founderOfGrownClusterBecomesReplicated() throws IOException {
    writeLog(voters);
    assertThat(upgradeDirectory(voters.subList(0, 1))).isEqualTo(ClusterKind.REPLICATED);
  }

  @Test
  void memberWithoutLogBecomesReplicated() throws IOException {
    writeIdentity();
    assertThat(upgradeDirectory(voters)).isEqualTo(ClusterKind.REPLICATED);
  }

  @Test
  void twoVotersNeedTheConversion() throws IOException {
    writeLog(voters.subList(0, 2));
    assertRefused("tidemark member convert");
  }

  @Test
  void voterWithReadReplicaNeedsTheConversion() throws IOException {
    Member other = voters.get(1);
    writeLog(
        List.of(
            voters.getFirst(), new Member(1, other.clientAddress(), other.peerAddress(), false)));
    assertRefused("tidemark member convert");
  }

  @Test
  void diskFromBeforeTheClusterGrewDoesNotBecomeStandalone() throws IOException {
    writeLog(voters.subList(0, 1));
    Files.writeString(directory.resolve("membership-0"), databaseId + " 9\n");
    assertRefused("older than a membership");
  }

  private void assertRefused(String expectedMessage) {
    assertThatThrownBy(() -> upgradeDirectory(voters.subList(0, 1)))
        .hasMessageContaining(expectedMessage);
    assertThat(directory.resolve("data/identity.toml")).content().contains("format_version = 1");
  }

  private ClusterKind upgradeDirectory(List<Member> configuredMembers) throws IOException {
    try (DataDirectory data = DataDirectory.open(createConfig(configuredMembers))) {
      return data.getClusterKind();
    }
  }

  private void writeLog(List<Member> members) throws IOException {
    writeIdentity();
    var settings =
        createConfig(members)
            .createLogSettings(directory.resolve("data/log"), ClusterKind.REPLICATED, true, null);
    try (DurableLog log =
        new DurableLog(settings, directory.resolve("markers"), new DurableLog.Listener() {})) {
      log.recover(LogPosition.START);
    }
  }

  private void writeIdentity() throws IOException {
    Files.writeString(
        Files.createDirectory(directory.resolve("data")).resolve("identity.toml"),
        "database_id = \"" + databaseId + "\"\nformat_version = 1\nmember_id = 0\n");
  }

  private ServerConfig createConfig(List<Member> members) {
    Map<String, String> settings =
        Map.of("database_id", databaseId.toString(), "member_id", "0", "data_directory", "data");
    return new ServerConfig(
        directory.resolve(ServerConfig.FILE_NAME), ConfigFile.create(settings, members), Map.of());
  }
}
