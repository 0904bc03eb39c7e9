package dev.tidemark.operations;

import static dev.tidemark.operations.CommandOutcome.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.BlobUpload;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.operations.LimitedLink.Direction;
import dev.tidemark.operations.backup.BackupCommand;
import dev.tidemark.operations.transfer.ExportCommand;
import dev.tidemark.operations.transfer.ImportCommand;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.transport.control.ControlClient;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * A timeout measures silence. Each kind of transfer completes over a link that makes it last ten
 * timeouts, and fails once either direction stops, also while invalidations keep arriving. The
 * cases mostly wait, so they all run at once. A pause of this JVM for 2 s can fail some, so {@code
 * bin/test} runs this class after the other checks.
 */
@Tag("exclusive")
class SlowTransfersTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);
  private static final Duration TRANSFER_DURATION = TIMEOUT.multipliedBy(10);
  private static final int OBJECT_BYTES = 32 << 10;
  private static final int OBJECT_COUNT = 512;
  private static final int TOTAL_BYTES = OBJECT_COUNT * OBJECT_BYTES;

  /** With the last, each commit fits one frame, and most wait in the client's queue. */
  private static final List<Integer> CALLER_COUNTS = List.of(1, 32, OBJECT_COUNT);

  private enum Transfer {
    LOAD,
    CONTROL_LOAD,
    COMMIT,
    TWO_PHASE_COMMIT,
    BLOB_UPLOAD,
    BLOB_DOWNLOAD,
    BACKUP,
    EXPORT,
    IMPORT;

    boolean isUpload() {
      return this == COMMIT || this == TWO_PHASE_COMMIT || this == BLOB_UPLOAD;
    }

    boolean isCommand() {
      return this == BACKUP || this == EXPORT || this == IMPORT;
    }
  }

  /** The callers divide {@link #TOTAL_BYTES} among them. */
  private record Scenario(Transfer transfer, int callerCount, @Nullable Direction stall) {
    int getObjectCount() {
      return OBJECT_COUNT / callerCount;
    }
  }

  @TempDir Path directory;

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(2);
  private final EmbeddedServer source = EmbeddedServer.start();
  private final EmbeddedServer target = EmbeddedServer.start();
  private final TidemarkClient sourceClient = source.createClientBuilder().connect();
  private final TidemarkClient targetClient = target.createClientBuilder().connect();
  private final byte[] content = new byte[TOTAL_BYTES];
  private long firstOid;
  private long blobOid;

  @BeforeEach
  void createData() throws IOException {
    new SplittableRandom(1).nextBytes(content);
    firstOid = sourceClient.allocateOids(OBJECT_COUNT);
    try (Transaction transaction = sourceClient.begin()) {
      createObjects(transaction, firstOid, OBJECT_COUNT).commit();
    }
    runCommand(new ExportCommand(), "--servers", source.getAddress(), "--output", getExport())
        .assertSuccess();
    blobOid = uploadBlob(targetClient, TOTAL_BYTES);
    for (TidemarkClient client : List.of(sourceClient, targetClient)) {
      long oid = client.run((Transaction transaction) -> transaction.create(new byte[1]));
      Runnable write =
          () -> {
            client.run(
                (Transaction transaction) -> {
                  transaction.store(oid, new byte[1]);
                });
          };
      var _ = timer.scheduleWithFixedDelay(write, 0, 300, TimeUnit.MILLISECONDS);
    }
  }

  @AfterEach
  void stopServers() {
    executor.shutdownNow();
    timer.close();
    sourceClient.close();
    targetClient.close();
    source.close();
    target.close();
  }

  @TestFactory
  List<DynamicTest> transferOutlastsItsTimeoutOnlyWhileItMakesProgress() {
    List<Scenario> scenarios = new ArrayList<>();
    for (Transfer transfer : Transfer.values()) {
      for (int callerCount : transfer.isCommand() ? List.of(1) : CALLER_COUNTS) {
        // A download reads whole chunks, which many small ranges would share.
        if (transfer != Transfer.BLOB_DOWNLOAD || callerCount < OBJECT_COUNT) {
          scenarios.add(new Scenario(transfer, callerCount, null));
        }
      }
      for (Direction direction : Direction.values()) {
        scenarios.add(new Scenario(transfer, 1, direction));
      }
    }
    return scenarios.stream().map(this::startScenario).toList();
  }

  private DynamicTest startScenario(Scenario scenario) {
    Future<?> result =
        executor.submit(
            () -> {
              runScenario(scenario);
              return null;
            });
    return DynamicTest.dynamicTest(
        scenario.toString(),
        () -> {
          try {
            result.get(5, TimeUnit.MINUTES);
          } catch (ExecutionException failure) {
            throw new AssertionError(scenario + ": " + failure.getCause(), failure.getCause());
          }
        });
  }

  private void runScenario(Scenario scenario) throws Exception {
    Transfer transfer = scenario.transfer();
    try (EmbeddedServer empty = transfer == Transfer.IMPORT ? EmbeddedServer.start() : null) {
      boolean usesTarget = transfer.isUpload() || transfer == Transfer.BLOB_DOWNLOAD;
      EmbeddedServer server = empty != null ? empty : usesTarget ? target : source;
      try (LimitedLink link =
              new LimitedLink(server.getAddress(), TOTAL_BYTES / TRANSFER_DURATION.toSeconds());
          TidemarkClient client = connectClient(link);
          ControlClient control = ControlClient.connect(link.getAddress(), TIMEOUT)) {
        Caller caller = index -> runTransfer(scenario, index, link, client, control);
        if (scenario.stall() == null) {
          runCallers(scenario.callerCount(), caller);
          assertThat(link.getForwardedBytes()).isBetween((long) TOTAL_BYTES, 3L * TOTAL_BYTES / 2);
        } else {
          link.stallAfter(scenario.stall(), TOTAL_BYTES / 16);
          checkStall(link, client, caller);
        }
      }
    }
  }

  private interface Caller {
    void runTransfer(int callerIndex) throws Exception;
  }

  private void runCallers(int callerCount, Caller caller) throws Exception {
    List<Future<?>> results = new ArrayList<>();
    for (int index : IntStream.range(0, callerCount).toArray()) {
      results.add(
          executor.submit(
              () -> {
                caller.runTransfer(index);
                return null;
              }));
    }
    for (Future<?> result : results) {
      result.get();
    }
  }

  private void checkStall(LimitedLink link, TidemarkClient client, Caller caller) throws Exception {
    Future<@Nullable Throwable> failure =
        executor.submit(() -> catchThrowable(() -> caller.runTransfer(0)));
    assertThat(failure.get(2 * TRANSFER_DURATION.toSeconds(), TimeUnit.SECONDS)).isNotNull();
    assertThat(link.getForwardedBytes()).isBetween(TOTAL_BYTES / 16L, TOTAL_BYTES / 2L);

    link.repairNewConnections();
    await()
        .atMost(TRANSFER_DURATION)
        .ignoreException(UnavailableException.class)
        .untilAsserted(() -> client.beginLatest().close());
  }

  private void runTransfer(
      Scenario scenario,
      int callerIndex,
      LimitedLink link,
      TidemarkClient client,
      ControlClient control)
      throws IOException {
    int objectCount = scenario.getObjectCount();
    int sizeBytes = objectCount * OBJECT_BYTES;
    long startOid = firstOid + (long) callerIndex * objectCount;
    long[] oids = LongStream.range(startOid, startOid + objectCount).toArray();
    switch (scenario.transfer()) {
      case LOAD -> {
        try (ReadTransaction transaction = client.beginRead()) {
          assertThat(transaction.loadAll(oids)).hasSize(objectCount);
        }
      }
      case CONTROL_LOAD ->
          assertThat(control.call(new Load(client.getLastTid(), oids), Loaded.class).versions())
              .hasSize(objectCount);
      case COMMIT, TWO_PHASE_COMMIT -> {
        try (Transaction transaction = client.begin()) {
          createObjects(transaction, client.allocateOids(objectCount), objectCount);
          if (scenario.transfer() == Transfer.TWO_PHASE_COMMIT) {
            transaction.vote();
          }
          transaction.commit();
        }
      }
      case BLOB_UPLOAD -> uploadBlob(client, sizeBytes);
      case BLOB_DOWNLOAD -> {
        try (ReadTransaction transaction = client.beginRead();
            InputStream stream =
                transaction.openBlob(blobOid, (long) callerIndex * sizeBytes, sizeBytes)) {
          assertThat(stream.transferTo(OutputStream.nullOutputStream())).isEqualTo(sizeBytes);
        }
      }
      case BACKUP -> runThroughLink(new BackupCommand(), link, "--output", createOutputPath());
      case EXPORT -> runThroughLink(new ExportCommand(), link, "--output", createOutputPath());
      case IMPORT -> runThroughLink(new ImportCommand(), link, "--input", getExport());
    }
  }

  private static void runThroughLink(Object command, LimitedLink link, String option, Path path) {
    String timeout = TIMEOUT.toSeconds() + "s";
    runCommand(command, "--servers", link.getAddress(), "--timeout", timeout, option, path)
        .assertSuccess();
  }

  private Transaction createObjects(Transaction transaction, long startOid, int objectCount) {
    for (int index = 0; index < objectCount; index++) {
      byte[] data = new byte[OBJECT_BYTES];
      System.arraycopy(content, index * OBJECT_BYTES, data, 0, OBJECT_BYTES);
      transaction.create(startOid + index, data);
    }
    return transaction;
  }

  private long uploadBlob(TidemarkClient client, int sizeBytes) throws IOException {
    try (BlobUpload upload = client.uploadBlob(new ByteArrayInputStream(content, 0, sizeBytes))) {
      return client.run((Transaction transaction) -> transaction.createBlob(upload));
    }
  }

  private static TidemarkClient connectClient(LimitedLink link) {
    return await()
        .atMost(TRANSFER_DURATION)
        .ignoreException(UnavailableException.class)
        .until(
            () ->
                TidemarkClient.builder()
                    .servers(link.getAddress())
                    .inMemoryCache()
                    .cacheSizeBytes(1 << 20)
                    .unavailableTimeout(TIMEOUT)
                    .commitTimeout(TIMEOUT.multipliedBy(2))
                    .retryTimeout(TIMEOUT)
                    .connect(),
            _ -> true);
  }

  private Path getExport() {
    return directory.resolve("export");
  }

  private Path createOutputPath() throws IOException {
    return Files.createTempDirectory(directory, "output").resolve("files");
  }
}
