package dev.tidemark.operations.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.operations.CommandOutcome;
import dev.tidemark.operations.repository.BackupStorage;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.operations.repository.RepositoryOptions;
import dev.tidemark.server.command.Commands;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.testing.StartsProcesses;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@StartsProcesses
class S3BackupTest {
  @TempDir static Path s3Directory;
  private static S3Server s3;

  @TempDir Path directory;
  private final String prefix = "site one/" + UUID.randomUUID() + "/";
  private final String location = "s3://" + S3Server.BUCKET + "/" + prefix;
  private BackupFixture fixture;

  @BeforeAll
  static void startS3Server() throws Exception {
    s3 = new S3Server(s3Directory);
  }

  @AfterAll
  static void stopS3Server() {
    s3.close();
  }

  @BeforeEach
  void startServer() {
    fixture = new BackupFixture(directory, location, s3.listOptions());
  }

  @AfterEach
  void stopServer() {
    fixture.close();
  }

  @Test
  void encryptedBackupRestoresEveryPointAndRefusesDamagedMissingAndSwappedObjects()
      throws Exception {
    String key = BackupFixture.createKeyOption(directory.resolve("key"), "ab".repeat(32));
    long firstTid = fixture.storeText("first");
    fixture.createObjects(10);
    fixture.runBackup(key).assertSuccess();
    long middleTid = fixture.createObjects(10);
    Instant middleTime = Instant.now();
    fixture.runBackup(key).assertSuccess();
    long lastTid = fixture.storeText("last");
    fixture.runBackup(key).assertSuccess();

    fixture.assertRestores(firstTid, key);
    fixture.runRestore(key, "--to=" + middleTime).assertSuccess();
    fixture.assertRestoredState(middleTid);
    assertThat(s3.listObjects(prefix)).containsKeys(prefix + "restore-0", prefix + "restore-1");

    List<String> keys =
        s3.listObjects(prefix).keySet().stream()
            .filter(name -> name.contains("commits-") || name.endsWith(".segment"))
            .sorted()
            .toList();
    for (String name : List.of(keys.getFirst(), keys.getLast())) {
      byte[] content = s3.readObject(name);
      byte[] damaged = content.clone();
      damaged[damaged.length / 2] ^= 1;
      for (byte[] replacement : List.of(damaged, s3.readObject(keys.get(1)))) {
        s3.writeObject(name, replacement);
        fixture.runRestore(key).assertFailure(ExitCode.CORRUPTION, name, "is damaged");
        fixture.assertNothingIsRestored();
      }
      s3.deleteObject(name);
      fixture.runRestore(key).assertFailure(ExitCode.CORRUPTION, name, "is missing");
      fixture.runBackup(key).assertFailure(ExitCode.CORRUPTION, name, "is missing");
      s3.writeObject(name, content);
    }
    fixture.runMerge(key, "--retention=0s").assertSuccess();
    assertThat(s3.listObjects(prefix).keySet()).noneMatch(name -> name.contains("commits-"));
    fixture.assertRestores(lastTid, key);
  }

  @Test
  void secondWriterIsRefusedWhileTheFirstRuns() throws Exception {
    fixture.runBackup().assertSuccess();
    try (Repository repository = openRepository();
        ManifestWriter writer = new ManifestWriter(repository)) {
      writer.deleteUnlistedFiles();

      fixture.runBackup().assertFailure(ExitCode.IN_USE, "is in use");
    }
    fixture.runBackup().assertSuccess();
  }

  @Test
  void writerThatWasOvertakenCannotChangeOrDeleteAnything() throws Exception {
    fixture.runBackup().assertSuccess();
    try (Repository repository = openRepository();
        ManifestWriter overtaken = new ManifestWriter(repository)) {
      long tid = fixture.storeText("after the first writer has read the manifest");
      fixture.runBackup().assertSuccess();
      Map<String, Long> objects = s3.listObjects(prefix);

      assertThatThrownBy(overtaken::deleteUnlistedFiles).hasMessageContaining("is in use");

      assertThat(s3.listObjects(prefix)).isEqualTo(objects);
      fixture.assertRestores(tid);
    }
  }

  @Test
  void onlyOneOfConcurrentConditionalWritesSucceeds() throws Exception {
    try (Repository repository = openRepository()) {
      String tag = null;
      for (int round = 0; round < 2; round++) {
        String expectedTag = tag;
        List<Optional<String>> tags =
            Workers.mapItems(
                IntStream.range(3 * round, 3 * round + 3).boxed().toList(),
                value ->
                    Optional.ofNullable(
                        repository.tryReplaceManifest(Map.of("value", value), expectedTag)));
        assertThat(tags).filteredOn(Optional::isPresent).hasSize(1);
        tag = tags.stream().flatMap(Optional::stream).findAny().orElseThrow();
      }
    }
  }

  @Test
  void transfersContinueAfterTheObjectStoreIsKilled() throws Exception {
    fixture.createObjects(40);
    fixture.runBackup().assertSuccess();
    long tid = fixture.createObjects(2);
    byte[] content = new byte[20 << 20];
    new SplittableRandom(2).nextBytes(content);
    try (Repository repository = openRepository()) {
      BackupStorage storage = repository.getStorage();
      storage.writeFile("stored", output -> output.write(content));
      try (InputStream download = storage.openFile("stored")) {
        int length = download.readNBytes(1000).length;
        storage.writeFile(
            "interrupted",
            output -> {
              output.write(content, 0, content.length / 2);
              s3.killProcess();
              fixture
                  .runBackup("--s3-timeout=1s")
                  .assertFailure(ExitCode.UNAVAILABLE, s3.getEndpoint());
              s3.startProcess();
              output.write(content, content.length / 2, content.length / 2);
            });
        byte[] rest = download.readAllBytes();
        assertThat(Arrays.equals(rest, 0, rest.length, content, length, content.length)).isTrue();
      }
    }
    assertThat(Arrays.equals(s3.readObject(prefix + "interrupted"), content)).isTrue();
    fixture.runBackup().assertSuccess();
    fixture.assertRestores(tid);
  }

  @Test
  void nextRunDeletesOnlyTheLeftoversOfABackup() throws Exception {
    fixture.runBackup().assertSuccess();
    String leftover = FileNames.createIncrementName(1);
    s3.writeObject(prefix + leftover, new byte[1]);
    s3.writeObject(prefix + "notes.txt", new byte[1]);
    try (Repository repository = openRepository()) {
      assertThatThrownBy(
              () ->
                  repository.writeFile(
                      FileNames.createIncrementName(2),
                      output -> {
                        output.write(new byte[10 << 20]);
                        throw new IOException("interrupted");
                      }))
          .hasMessage("interrupted");
    }
    assertThat(s3.countUploads(prefix)).isOne();

    fixture.runBackup().assertSuccess();

    assertThat(s3.countUploads(prefix)).isZero();
    assertThat(s3.listObjects(prefix))
        .containsKey(prefix + "notes.txt")
        .doesNotContainKey(prefix + leftover);
  }

  @Test
  void wrongLocationsAndCredentialsGetClearErrors() throws Exception {
    fixture.runRestore().assertFailure(ExitCode.USAGE, "has no manifest.json");
    s3.writeObject(prefix + "other", new byte[1]);
    fixture.runBackup().assertFailure(ExitCode.IN_USE, "is not empty");

    String endpoint = s3.listOptions().getFirst();
    String credentials = s3.listOptions().getLast();
    Path wrong = S3Server.writeCredentials(directory.resolve("wrong"), "wrong-secret");
    runBackup(location, endpoint, "--s3-credentials=" + wrong)
        .assertFailure(ExitCode.PERMISSION_DENIED, s3.getEndpoint());
    runBackup(location, endpoint, "--s3-credentials=" + directory.resolve("absent"))
        .assertFailure(ExitCode.USAGE, "--s3-credentials");
    runBackup("s3://absent/backup", endpoint, credentials).assertFailure(ExitCode.USAGE, "bucket");
    runBackup("s3://127.0.0.1:1/backup", endpoint, credentials)
        .assertFailure(ExitCode.USAGE, "s3://BUCKET/PREFIX");
    runBackup(location, "--s3-endpoint=127.0.0.1:1", credentials)
        .assertFailure(ExitCode.USAGE, "--s3-endpoint");
  }

  private CommandOutcome runBackup(String output, String endpoint, String credentials) {
    return CommandOutcome.runCommand(
        new BackupCommand(),
        "--servers=" + fixture.server.getAddress(),
        "--output=" + output,
        endpoint,
        credentials);
  }

  private Repository openRepository() throws IOException {
    RepositoryOptions options = new RepositoryOptions();
    Commands.createCommandLine(options).parseArgs(s3.listOptions().toArray(String[]::new));
    return options.openRepository(location);
  }
}
