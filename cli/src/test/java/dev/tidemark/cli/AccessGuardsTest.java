package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.testing.FreePorts;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import dev.tidemark.transport.tls.Role;
import dev.tidemark.transport.tls.TlsCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every access guard, against every entry point, in every state of the stored policy. A probe that
 * must succeed has a long timeout; one that must fail runs beside the others with a short one.
 */
@StartsProcesses
class AccessGuardsTest {
  record Text(String body) {}

  private enum EntryPoint {
    JAVA_READ,
    JAVA_COMMENT,
    JAVA_ARTICLE,
    CONTROL_STATUS,
    COMMAND_CHANGES,
    COMMAND_GC,
    AGENT
  }

  private static final Set<EntryPoint> EVERYTHING = EnumSet.allOf(EntryPoint.class);
  private static final Set<EntryPoint> READS =
      EnumSet.of(
          EntryPoint.JAVA_READ,
          EntryPoint.CONTROL_STATUS,
          EntryPoint.COMMAND_CHANGES,
          EntryPoint.AGENT);

  /** Each has a certificate with its name. */
  private enum Guard {
    NONE,
    REVOKED_NAME,
    REVOKED_KEY,
    REVOKED_BEFORE_RENEWAL,
    REVOKED_ADMIN,
    LIMITED,
    WITHDRAWN,
    DEFAULT_READ;

    Set<EntryPoint> listPermitted() {
      return switch (this) {
        case NONE -> EVERYTHING;
        case REVOKED_NAME, REVOKED_KEY, REVOKED_BEFORE_RENEWAL, REVOKED_ADMIN -> Set.of();
        case LIMITED ->
            Stream.concat(READS.stream(), Stream.of(EntryPoint.JAVA_COMMENT))
                .collect(Collectors.toSet());
        case WITHDRAWN, DEFAULT_READ -> READS;
      };
    }
  }

  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(1);

  /** With 32 queued TLS handshakes, a slow server closes connections whatever their guard. */
  private static final int MAX_CONCURRENT_PROBES = 8;

  private static final Map<Guard, Path> CERTIFICATES = new EnumMap<>(Guard.class);

  @TempDir static Path root;
  private static Path authority;
  private static Path adminCertificates;
  private static long tidBeforePolicy;

  @TempDir Path directory;

  @BeforeAll
  static void createBackupAndExport() throws IOException {
    try (LocalCluster cluster = startCluster(root.resolve("original"))) {
      authority = cluster.getDirectory().getAuthorityDirectory();
      adminCertificates = cluster.getCertificates(Role.ADMIN);
      for (Guard guard : Guard.values()) {
        CERTIFICATES.put(guard, issueCertificate(guard, root.resolve(guard.name())));
      }
      try (TidemarkClient client =
          connectClient(cluster.getServers(), adminCertificates, TIMEOUT)) {
        ObjectDatabase database = ObjectDatabase.open(client, Text.class);
        database.openCollection("articles", Text.class);
        database.openCollection("comments", Text.class);
        // At the lowest copy rate, these bytes take 8 s.
        byte[] filler = new byte[8 << 20];
        new Random(1).nextBytes(filler);
        client.run(transaction -> transaction.create(filler));
        tidBeforePolicy = client.getLastTid();
      }
      // The first changes are only in the base, and the others only in increments.
      runCommand(cluster, "certificate", "revoke", "--name", Guard.REVOKED_NAME);
      runCommand(cluster, "certificate", "revoke", "--name", Guard.REVOKED_ADMIN);
      runCommand(cluster, "backup", "--output", root.resolve("backup"));
      runCommand(cluster, "certificate", "revoke", "--file", CERTIFICATES.get(Guard.REVOKED_KEY));
      Path renewed = Files.createDirectory(root.resolve("renewed"));
      Files.copy(
          CERTIFICATES.get(Guard.REVOKED_BEFORE_RENEWAL).resolve(TlsCredentials.CERTIFICATE_FILE),
          renewed.resolve(TlsCredentials.CERTIFICATE_FILE));
      issueCertificate(Guard.REVOKED_BEFORE_RENEWAL, renewed);
      runCommand(cluster, "certificate", "revoke", "--file", renewed);
      for (Guard guard : EnumSet.range(Guard.NONE, Guard.REVOKED_ADMIN)) {
        runCommand(cluster, "access", "grant", guard, "--all");
      }
      runCommand(cluster, "access", "grant", Guard.LIMITED, "--collection", "comments");
      runCommand(cluster, "access", "grant", Guard.WITHDRAWN, "--all", "--role", "read");
      runCommand(cluster, "access", "default", "--role", "read");
      runCommand(cluster, "backup", "--output", root.resolve("backup"));
      runCommand(cluster, "export", "--output", root.resolve("export"));
    }
  }

  @Test
  void policyIsRestartedDamagedAndAbsent() throws Exception {
    restoreBackup(1);
    try (LocalCluster cluster = startCluster(directory.resolve("cluster"))) {
      checkTable(cluster.getServers(), Guard::listPermitted);

      cluster.stopServer(0);
      DamagedPolicyTest.damagePolicy(cluster.getDataDirectory(0));
      cluster.start();
      // No server knows that the administrator is revoked, and one must repair the policy.
      checkTable(cluster.getServers(), guard -> guard == Guard.REVOKED_ADMIN ? READS : Set.of());

      runCommand(cluster, "access", "reset", "--accept-revoked-certificates");
      for (Guard guard : Guard.values()) {
        assertThat(runProbe(cluster.getServers(), guard, EntryPoint.JAVA_ARTICLE, TIMEOUT))
            .as(guard.name())
            .isTrue();
      }
    }
  }

  @Test
  void policyIsRestoredToAnEarlierTidAndBeingCopied() throws Exception {
    restoreBackup(3, "--to", tidBeforePolicy, "--set", "replication.copy_rate=1MiB");
    try (LocalCluster cluster = startCluster(directory.resolve("cluster"))) {
      checkTable(cluster.getServers(), Guard::listPermitted);
      runCommand(cluster, "verify");

      cluster.stopServer(2);
      Files.move(cluster.getDataDirectory(2), directory.resolve("replaced-disk"));
      Files.createDirectory(cluster.getDataDirectory(2));
      cluster.startServer(2);
      String address = cluster.getClientAddress(2);
      await()
          .atMost(TIMEOUT)
          .until(() -> runProbe(address, Guard.NONE, EntryPoint.CONTROL_STATUS, TIMEOUT));
      // The results of the other guards depend on whether the copy has ended.
      checkTable(address, EnumSet.range(Guard.REVOKED_NAME, Guard.REVOKED_ADMIN), _ -> Set.of());
      cluster.killServer(2);
    }
  }

  @Test
  void policyIsImported() throws Exception {
    Path clusterDirectory = directory.resolve("cluster");
    runLocalCommand(
        "init",
        "--directory",
        clusterDirectory,
        "--servers",
        FreePorts.findServerAddresses(1),
        "--authority",
        authority,
        "--set",
        "storage.min_free_space=0");
    try (LocalCluster cluster = startCluster(clusterDirectory)) {
      CommandResult asWriter =
          runCommandAs(
              cluster.getServers(),
              CERTIFICATES.get(Guard.NONE),
              TIMEOUT,
              "import",
              "--input",
              root.resolve("export"));
      assertThat(asWriter.exitCode()).isEqualTo(ExitCode.PERMISSION_DENIED.getCode());

      runCommand(cluster, "import", "--input", root.resolve("export"));
      checkTable(cluster.getServers(), Guard::listPermitted);
    }
  }

  private void checkTable(String servers, Function<Guard, Set<EntryPoint>> permitted)
      throws Exception {
    checkTable(servers, EnumSet.allOf(Guard.class), permitted);
  }

  private void checkTable(
      String servers, Set<Guard> guards, Function<Guard, Set<EntryPoint>> permitted)
      throws Exception {
    Map<String, Boolean> expected = new TreeMap<>();
    Map<String, Future<Boolean>> probes = new TreeMap<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(MAX_CONCURRENT_PROBES);
        ExecutorService collections = Executors.newSingleThreadExecutor()) {
      for (Guard guard : guards) {
        for (EntryPoint entry : EntryPoint.values()) {
          // An agent takes a process, and uses the Java client.
          if (entry == EntryPoint.AGENT && guard != Guard.REVOKED_NAME) {
            continue;
          }
          boolean isPermitted = permitted.apply(guard).contains(entry);
          // A limited name is connected, and gets its refusal without a timeout.
          Duration timeout =
              isPermitted || permitted.apply(guard).contains(EntryPoint.JAVA_READ)
                  ? TIMEOUT
                  : REFUSAL_TIMEOUT;
          expected.put(guard + " " + entry, isPermitted);
          probes.put(
              guard + " " + entry,
              (entry == EntryPoint.COMMAND_GC && timeout.equals(TIMEOUT) ? collections : executor)
                  .submit(() -> runProbe(servers, guard, entry, timeout)));
        }
      }
    }
    Map<String, Boolean> actual = new TreeMap<>();
    for (Map.Entry<String, Future<Boolean>> probe : probes.entrySet()) {
      actual.put(probe.getKey(), probe.getValue().get());
    }
    assertThat(actual).containsAllEntriesOf(expected);
  }

  private boolean runProbe(String servers, Guard guard, EntryPoint entry, Duration timeout)
      throws Exception {
    Path certificates = CERTIFICATES.get(guard);
    return switch (entry) {
      case JAVA_READ, JAVA_COMMENT, JAVA_ARTICLE ->
          runJavaProbe(servers, certificates, entry, timeout);
      case CONTROL_STATUS -> isStatusAnswered(servers.split(",", -1)[0], certificates, timeout);
      case COMMAND_CHANGES ->
          runCommandAs(servers, certificates, timeout, "changes", "--label", "none").exitCode()
              == 0;
      case COMMAND_GC ->
          runCommandAs(servers, certificates, timeout, "gc", "--dry-run", "--keep", "0s").exitCode()
              == 0;
      case AGENT -> isAgentStarted(servers, certificates, timeout);
    };
  }

  private static boolean runJavaProbe(
      String servers, Path certificates, EntryPoint entry, Duration timeout) {
    try (TidemarkClient client = connectClient(servers, certificates, timeout)) {
      ObjectDatabase database = ObjectDatabase.open(client, Text.class);
      var collection =
          database.openCollection(
              entry == EntryPoint.JAVA_COMMENT ? "comments" : "articles", Text.class);
      if (entry != EntryPoint.JAVA_READ) {
        database.run(transaction -> collection.insert(transaction, new Text("probe")));
      }
      return true;
    } catch (TidemarkException _) {
      return false;
    }
  }

  private static boolean isStatusAnswered(String address, Path certificates, Duration timeout) {
    try (ControlClient client =
        ControlClient.connect(address, TlsCredentials.load(certificates), timeout)) {
      var _ = ServerStatus.fetch(client);
      return true;
    } catch (ControlException _) {
      return false;
    }
  }

  private boolean isAgentStarted(String servers, Path certificates, Duration timeout)
      throws Exception {
    Path agentDirectory = Files.createTempDirectory(directory, "a");
    Path socket = agentDirectory.resolve("s");
    Process agent =
        CommandResult.startProcess(
            addConnectionOptions(
                servers,
                certificates,
                timeout,
                "agent",
                "--socket",
                socket,
                "--cache-directory",
                agentDirectory.resolve("cache"),
                "--cache-size",
                "64MiB",
                "--shared-memory-size",
                "16MiB"));
    try {
      await().atMost(TIMEOUT).until(() -> !agent.isAlive() || Files.exists(socket));
      if (!agent.isAlive()) {
        assertThat(agent.exitValue()).isEqualTo(ExitCode.UNAVAILABLE.getCode());
      }
      return agent.isAlive();
    } finally {
      agent.destroyForcibly().waitFor();
    }
  }

  private void restoreBackup(int serverCount, Object... options) {
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                "restore",
                "--input",
                root.resolve("backup"),
                "--directory",
                directory.resolve("cluster"),
                "--authority",
                authority,
                "--set",
                "storage.min_free_space=0",
                "--servers",
                FreePorts.findServerAddresses(serverCount)));
    arguments.addAll(List.of(options));
    runLocalCommand(arguments.toArray());
  }

  private static LocalCluster startCluster(Path clusterDirectory) {
    return LocalCluster.builder(clusterDirectory)
        .serverCount(1)
        .tls(true)
        .setting("storage.min_free_space", "0")
        .create()
        .start();
  }

  private static TidemarkClient connectClient(String servers, Path certificates, Duration timeout) {
    return TidemarkClient.builder()
        .servers(servers)
        .certificates(certificates)
        .inMemoryCache()
        .cacheSizeBytes(8 << 20)
        .unavailableTimeout(timeout)
        .connect();
  }

  private static Path issueCertificate(Guard guard, Path output) {
    String role = guard == Guard.REVOKED_ADMIN ? "admin" : "write";
    runLocalCommand(
        "certificate",
        "issue",
        "--authority",
        authority,
        "--output",
        output,
        "--role",
        role,
        "--name",
        guard);
    return output;
  }

  private static void runCommand(LocalCluster cluster, Object... arguments) {
    runLocalCommand(
        addConnectionOptions(cluster.getServers(), adminCertificates, TIMEOUT, arguments));
  }

  private static void runLocalCommand(Object... arguments) {
    CommandResult result = CommandResult.runCommand(arguments);
    assertThat(result.exitCode()).as(result.output() + result.errors()).isZero();
  }

  private static CommandResult runCommandAs(
      String servers, Path certificates, Duration timeout, Object... arguments) {
    return CommandResult.runCommand(
        addConnectionOptions(servers, certificates, timeout, arguments));
  }

  private static Object[] addConnectionOptions(
      String servers, Path certificates, Duration timeout, Object... arguments) {
    Stream<Object> options =
        Stream.of(
            "--servers",
            servers,
            "--certificates",
            certificates,
            "--timeout",
            timeout.toSeconds() + "s");
    return Stream.concat(Stream.of(arguments), options).toArray();
  }
}
