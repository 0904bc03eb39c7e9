package dev.tidemark.operations.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.operations.Cluster;
import dev.tidemark.operations.CommandOutcome;
import dev.tidemark.operations.repository.BackupStorage;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Version;
import dev.tidemark.server.command.Commands;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.config.PrivateFiles;
import dev.tidemark.server.directory.ClusterDirectory;
import dev.tidemark.server.directory.StateDirectory;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.segment.SegmentObjectStore;
import dev.tidemark.testing.FreePorts;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** A server with the backup commands, and a comparison of a restored store with the server's. */
final class BackupFixture implements AutoCloseable {
  final EmbeddedServer server;
  final TidemarkClient client;

  private final Path directory;
  private final String location;
  private final List<String> commonOptions;
  private final SplittableRandom random = new SplittableRandom(1);
  private final String metricsAddress = FreePorts.findAddress();
  private int restoreCount;

  BackupFixture(Path directory, String location, List<String> commonOptions) {
    this.directory = directory;
    this.location = location;
    this.commonOptions = commonOptions;
    server =
        EmbeddedServer.start(
            directory.resolve("cluster"), Map.of("network.metrics_listen", metricsAddress));
    client = server.createClientBuilder().connect();
  }

  /** Creates a key file, and returns its option. */
  static String createKeyOption(Path file, String text) throws IOException {
    PrivateFiles.writeText(file, text);
    return "--key-file=" + file;
  }

  synchronized long storeText(String text) {
    return client
        .begin()
        .store(TidemarkClient.ROOT_OID, text.getBytes(StandardCharsets.UTF_8))
        .commit();
  }

  /** Creates incompressible objects of 1 MiB, and returns the last TID. */
  long createObjects(int count) {
    long tid = 0;
    for (int index = 0; index < count; index++) {
      byte[] data = new byte[1 << 20];
      random.nextBytes(data);
      tid = client.begin().store(client.allocateOids(1), data).commit();
    }
    return tid;
  }

  /** Returns the value of the server's metric for the age of the last backup. */
  String fetchBackupAge() throws IOException {
    String name = "tidemark_backup_age_seconds ";
    try (InputStream input =
        URI.create("http://" + metricsAddress + "/metrics").toURL().openStream()) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith(name))
          .findFirst()
          .orElseThrow()
          .substring(name.length());
    }
  }

  CommandOutcome runBackup(String... options) {
    return runCommand(
        new BackupCommand(), options, "--servers=" + server.getAddress(), "--output=" + location);
  }

  interface WriterStep {
    void runStep(BackupWriter writer) throws Exception;
  }

  /** Prepares an unencrypted backup in {@code storage}, and then runs {@code action}. */
  void runWriter(
      BackupStorage storage,
      BackupWriter.Schedule schedule,
      boolean readsAllFiles,
      WriterStep action)
      throws Exception {
    ConnectionOptions options = new ConnectionOptions();
    Commands.createCommandLine(options).parseArgs("--servers", server.getAddress());
    try (Cluster cluster = new Cluster(options, "backup");
        Repository repository = new Repository(storage, null);
        ManifestWriter manifestWriter = new ManifestWriter(repository);
        BackupWriter writer = new BackupWriter(cluster, manifestWriter, schedule)) {
      writer.prepareBackup(readsAllFiles);
      action.runStep(writer);
    }
  }

  CommandOutcome runMerge(String... options) {
    return runCommand(
        new MergeCommand(), options, "--input=" + location, "--work-directory=" + directory);
  }

  /** Restores into a new directory. */
  CommandOutcome runRestore(String... options) {
    restoreCount++;
    return runCommand(
        new RestoreCommand(),
        options,
        "--input=" + location,
        "--directory=" + getRestoredDirectory());
  }

  Path getRestoredDirectory() {
    return directory.resolve("restored-" + restoreCount);
  }

  /** Restores to {@code tid}, and compares every object. */
  void assertRestores(long tid, String... options) {
    runRestore(Stream.concat(Stream.of(options), Stream.of("--to=" + tid)).toArray(String[]::new))
        .assertSuccess();
    assertRestoredState(tid);
  }

  void assertRestoredState(long tid) {
    StateDirectory state = new ClusterDirectory(getRestoredDirectory()).getRestoredState();
    ObjectStore source = server.getServer().getReplica().getStore();
    try (ObjectStore restored = SegmentObjectStore.open(state.getObjectsDirectory())) {
      for (long oid : source.listOids(0, Limits.MAX_OID, 100_000)) {
        Version expected = source.load(oid, tid);
        Version actual = restored.load(oid, Long.MAX_VALUE - 1);
        assertThat(actual.startTid())
            .as("object %s at %s", oid, tid)
            .isEqualTo(expected.startTid());
        assertThat(Arrays.equals(expandVersion(actual), expandVersion(expected))).isTrue();
      }
    }
  }

  void assertNothingIsRestored() {
    assertThat(new ClusterDirectory(getRestoredDirectory()).getRestoredState().path())
        .doesNotExist();
  }

  private static byte[] expandVersion(Version version) {
    return version.envelope() == null ? null : Compression.expand(version.envelope());
  }

  private CommandOutcome runCommand(Object command, String[] options, String... arguments) {
    return CommandOutcome.runCommand(
        command,
        Stream.of(List.of(arguments), commonOptions, List.of(options))
            .flatMap(List::stream)
            .toArray());
  }

  @Override
  public void close() {
    client.close();
    server.close();
  }
}
