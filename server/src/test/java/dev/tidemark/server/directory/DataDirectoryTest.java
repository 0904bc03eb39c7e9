package dev.tidemark.server.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.replication.Member;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.state.FormatLevels;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @TempDir Path root;

  @Test
  void theLockSurvivesTheDeletionOfEveryFile() throws IOException {
    ServerConfig config = initializeCluster(3);
    try (DataDirectory directory = DataDirectory.open(config)) {
      deleteFiles(directory.getPath());
      assertThatThrownBy(() -> DataDirectory.open(config))
          .hasMessageContaining("in use by another");
    }
    DataDirectory.open(config).close();
  }

  @Test
  void onlyInitMakesADirectoryThatCanCreateACluster() throws IOException {
    ServerConfig config = initializeCluster(3);
    try (DataDirectory directory = DataDirectory.open(config)) {
      assertThat(directory.isBootstrapPending()).isTrue();
    }
    deleteFiles(config.getDataDirectory());
    try (DataDirectory directory = DataDirectory.open(config)) {
      assertThat(directory.isBootstrapPending()).isFalse();
    }
  }

  @Test
  void aSingleServerRefusesAnEmptyOrMissingDirectory() throws IOException {
    ServerConfig config = initializeCluster(1);
    deleteFiles(config.getDataDirectory());
    assertThatThrownBy(() -> DataDirectory.open(config)).hasMessageContaining("no other member");
    Files.delete(config.getDataDirectory());
    assertThatThrownBy(() -> DataDirectory.open(config)).hasMessageContaining("does not exist");
    assertThat(config.getDataDirectory()).doesNotExist();
  }

  @Test
  void anotherMembersDirectoryAndAForeignOneAreRefused() throws IOException {
    initializeCluster(3);
    assertThatThrownBy(() -> openAsFirstMember("../server-1/data"))
        .hasMessageContaining("has member_id = 1, but this server has 0");
    assertThatThrownBy(() -> openAsFirstMember(".."))
        .hasMessageContaining("is not a data directory");
  }

  @Test
  void aNewerFormatIsRefused() throws IOException {
    ServerConfig config = initializeCluster(1);
    Path identity = config.getDataDirectory().resolve("identity.toml");
    int newerLevel = FormatLevels.MAX + 1;
    Files.writeString(
        identity,
        Files.readString(identity).replace("format_version = 3", "format_version = " + newerLevel));
    assertThatThrownBy(() -> DataDirectory.open(config))
        .hasMessageContaining("has format level " + newerLevel);
  }

  @Test
  void directoryOfRelease03IsMarkedWhenItIsOpened() throws IOException {
    ServerConfig config = initializeCluster(1);
    Path identity = config.getDataDirectory().resolve("identity.toml");
    Files.writeString(
        identity, Files.readString(identity).replace("format_version = 3", "format_version = 2"));

    DataDirectory.open(config).close();

    assertThat(identity).content().contains("format_version = 3");
  }

  @Test
  void everythingThatInitCreatesIsPrivate() throws IOException {
    Path cluster = root.resolve("private");
    new ClusterDirectory(cluster)
        .initialize(UUID.randomUUID(), createMembers(3), true, _ -> Map.of());
    try (Stream<Path> paths = Files.walk(cluster)) {
      assertThat(paths)
          .hasSizeGreaterThan(30)
          .allSatisfy(
              path ->
                  assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                      .as("%s", path)
                      .endsWith("------"));
    }
  }

  private ServerConfig initializeCluster(int serverCount) throws IOException {
    return new ClusterDirectory(root)
        .initialize(UUID.randomUUID(), createMembers(serverCount), false, _ -> Map.of())
        .getFirst();
  }

  private void openAsFirstMember(String dataDirectory) throws IOException {
    DataDirectory.open(
            ServerConfig.read(
                new ClusterDirectory(root).getConfigFile(0),
                Map.of("data_directory", dataDirectory)))
        .close();
  }

  private static List<Member> createMembers(int count) {
    return IntStream.range(0, count)
        .mapToObj(id -> new Member(id, "127.0.0.1:" + (1 + id), "127.0.0.1:" + (101 + id), true))
        .toList();
  }

  private static void deleteFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
    }
  }
}
