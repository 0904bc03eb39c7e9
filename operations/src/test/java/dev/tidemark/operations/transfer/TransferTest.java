package dev.tidemark.operations.transfer;

import static dev.tidemark.operations.CommandOutcome.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.References;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.client.internal.InternalTransaction;
import dev.tidemark.operations.CommandOutcome;
import dev.tidemark.operations.archive.Archive;
import dev.tidemark.operations.archive.ArchivedObject;
import dev.tidemark.operations.backup.BackupCommand;
import dev.tidemark.operations.backup.RestoreCommand;
import dev.tidemark.operations.inspect.VerifyCommand;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.ImportMarker;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransferTest {
  private static final byte[] DATA = {1, 2, 3};

  @TempDir Path directory;
  private EmbeddedServer source;
  private EmbeddedServer target;
  private TidemarkClient writer;
  private TidemarkClient reader;

  @BeforeEach
  void startServers() {
    source = EmbeddedServer.start();
    target = EmbeddedServer.start();
    writer = source.createClientBuilder().connect();
    reader = target.createClientBuilder().connect();
  }

  @AfterEach
  void stopServers() {
    writer.close();
    reader.close();
    source.close();
    target.close();
  }

  @Test
  void transfersAndVerifiesSparseOidsInFewParts() throws IOException {
    long highOid = 1L << 38;
    long firstOid = writer.allocateOids(40_000);
    writer.claimOids(highOid);
    createObjects(firstOid, 40_000);
    writer.run(transaction -> transaction.create(highOid, DATA, firstOid));
    writer.run(transaction -> transaction.delete(firstOid + 1));

    runExport().assertSuccess("40000 objects");
    runImport().assertSuccess("40000 objects");

    try (Archive archive = Archive.openForReading(getExport())) {
      assertThat(ExportManifest.readFrom(archive).parts()).hasSize(2);
    }
    runVerify(source).assertSuccess("Verified 40000 objects");
    runVerify(target).assertSuccess("Verified 40000 objects");
    try (Transaction transaction = reader.beginLatest()) {
      assertThat(reader.listOids(transaction.getSnapshotTid(), 0, highOid + 1).toArray())
          .isEqualTo(
              LongStream.concat(
                      LongStream.range(firstOid, firstOid + 40_000), LongStream.of(highOid))
                  .filter(oid -> oid != firstOid + 1)
                  .toArray());
      assertThat(transaction.loadVersion(highOid).referencedOids()).containsExactly(firstOid);
    }
  }

  @Test
  void keepsWhetherAReferenceListIsCompleteAndReportsMissingTargets() {
    long leafOid = writer.run(transaction -> transaction.create(DATA, References.of()));
    long opaqueOid = writer.run(transaction -> transaction.create(DATA, References.UNKNOWN));
    long deletedOid = writer.run(transaction -> transaction.create(DATA));
    writer.run(transaction -> transaction.store(TidemarkClient.ROOT_OID, DATA, deletedOid));
    writer.run(transaction -> transaction.delete(deletedOid));

    runExport().assertSuccess();
    runImport().assertSuccess("3 objects", "1 referenced objects do not exist");

    try (Transaction transaction = reader.beginLatest()) {
      assertThat(transaction.loadVersions(leafOid, opaqueOid, TidemarkClient.ROOT_OID))
          .map(ObjectVersion::referencesComplete)
          .containsExactly(true, false, true);
    }
  }

  @Test
  void importRefusesATruncationOfAnyFileAndStoresNothing() throws IOException {
    createObjects(100);
    runExport().assertSuccess();
    List<String> names = new ArrayList<>(List.of("manifest.json"));
    try (Archive archive = Archive.openForReading(getExport())) {
      ExportManifest.readFrom(archive).parts().forEach(part -> names.add(part.file().name()));
    }
    for (String name : names) {
      Path path = getExport().resolve(name);
      byte[] content = Files.readAllBytes(path);
      for (int length : new int[] {0, content.length / 2, content.length - 1}) {
        Files.write(path, Arrays.copyOf(content, length));
        runImport().assertFailure(ExitCode.CORRUPTION, name, "damaged");
      }
      Files.write(path, content);
    }
    runImport().assertSuccess("Imported 100 objects");
  }

  @Test
  void unfinishedImportIsNotServedUntilItIsResumed() throws IOException {
    long firstOid = createObjects(5000);
    runExport().assertSuccess();
    try (Archive archive = Archive.openForReading(getExport())) {
      // Two transactions store the marker, and the third the first batch.
      Importer importer = new Importer(createFailingClient(4), archive, 1);
      assertThatThrownBy(importer::importObjects).hasMessageContaining("interrupted");
    }
    long partialTid = reader.getLastTid();
    assertThat(reader.listOids(partialTid, 0, ImportMarker.OID).count()).isBetween(1L, 4999L);
    target.restart();

    try (TidemarkClient application = connectToTarget(Duration.ofSeconds(2))) {
      assertThatThrownBy(() -> application.begin().preload(1, firstOid))
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("import");
      assertThatThrownBy(() -> application.begin().load(firstOid))
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("import");
      assertThatThrownBy(() -> application.begin().store(TidemarkClient.ROOT_OID, DATA).commit())
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("import");
    }
    runVerify(target).assertFailure(ExitCode.CORRUPTION, "import is unfinished");

    runImport().assertSuccess();
    runVerify(target).assertSuccess("Verified 5000 objects");
    assertThat(reader.beginLatest().load(firstOid + 4999)).isEqualTo(DATA);
    try (ReadTransaction partial = reader.beginAt(partialTid)) {
      assertThatThrownBy(() -> partial.load(firstOid)).isInstanceOf(SnapshotTooOldException.class);
    }
  }

  @Test
  void databaseWithOtherObjectsIsRefusedAndStaysInService() {
    createObjects(1);
    runExport().assertSuccess();
    reader.run(transaction -> transaction.store(TidemarkClient.ROOT_OID, DATA));

    runImport().assertFailure(ExitCode.IN_USE, "needs a new database");

    try (Transaction transaction = reader.beginLatest()) {
      assertThat(transaction.loadVersion(ImportMarker.OID).startTid()).isZero();
    }
  }

  @Test
  void commitJustBeforeTheMarkerIsNeverTakenForAnImportedObject() throws IOException {
    long oid = createObjects(1);
    runExport().assertSuccess();
    reader.claimOids(oid);
    try (Archive archive = Archive.openForReading(getExport())) {
      TidemarkClient racing =
          interceptBegin(1, () -> reader.begin().create(oid, new byte[] {9}).commit());
      assertThatThrownBy(new Importer(racing, archive, 1)::importObjects)
          .hasMessageContaining("other data");
    }

    runImport().assertFailure(ExitCode.IN_USE, "needs a new database");
    assertThat(reader.beginLatest().load(oid)).containsExactly(9);
  }

  @Test
  void changedManifestIsRefused() throws IOException {
    createObjects(1);
    runExport().assertSuccess();
    Path manifest = getExport().resolve("manifest.json");
    Files.writeString(manifest, Files.readString(manifest).replace("Count\" : 1", "Count\" : 2"));

    runImport().assertFailure(ExitCode.CORRUPTION, "manifest.json", "checksum");
  }

  @Test
  void importThatOutlivesARestoreFailsUntilItIsRepeated() throws IOException {
    createObjects(5000);
    runExport().assertSuccess();
    Path backup = directory.resolve("backup");
    Path restored = directory.resolve("restored");
    // The backup has the first of three batches, and the restore discards the second.
    TidemarkClient following =
        interceptBegin(
            callNumber -> {
              if (callNumber == 4) {
                runCommand(
                        new BackupCommand(), "--servers", target.getAddress(), "--output", backup)
                    .assertSuccess();
              } else if (callNumber == 5) {
                reader.close();
                target.close();
                runCommand(new RestoreCommand(), "--input", backup, "--directory", restored)
                    .assertSuccess();
                target = EmbeddedServer.start(restored, Map.of());
                reader = target.createClientBuilder().connect();
              }
            });
    try (Archive archive = Archive.openForReading(getExport())) {
      assertThatThrownBy(new Importer(following, archive, 1)::importObjects)
          .hasMessageContaining("restore");
    }
    runVerify(target).assertFailure(ExitCode.CORRUPTION, "import is unfinished");

    runImport().assertSuccess("Imported 2000 objects");
    runVerify(target).assertSuccess("Verified 5000 objects");
  }

  @Test
  void importsOidsAboveTheLimitOfClaims() {
    writer.claimOids(Limits.MAX_CLAIMED_OID);
    long oid = createObjects(1);
    runExport().assertSuccess();

    runImport().assertSuccess();

    assertThat(reader.beginLatest().load(oid)).isEqualTo(DATA);
    assertThat(reader.allocateOids(1)).isGreaterThan(oid);
  }

  @Test
  void clientDropsTheOidBlockThatItTookBeforeTheImport() {
    long deletedOid = createObjects(10) + 9;
    writer.run(transaction -> transaction.delete(deletedOid));
    runExport().assertSuccess();
    assertThat(reader.allocateOids(1)).isLessThan(deletedOid);

    runImport().assertSuccess();

    reader.beginLatest().close();
    assertThat(reader.allocateOids(1)).isGreaterThan(deletedOid);
  }

  @Test
  void danglingReferenceNeverResolvesToAnOidAllocatedBeforeTheImport() {
    long deletedOid = createObjects(1);
    writer.run(transaction -> transaction.create(DATA, deletedOid));
    writer.run(transaction -> transaction.delete(deletedOid));
    runExport().assertSuccess();
    assertThat(reader.allocateOids(1)).isEqualTo(deletedOid);

    runImport().assertSuccess("1 referenced objects do not exist");
    target.restart();

    assertThatThrownBy(() -> reader.beginLatest().create(deletedOid, DATA).commit())
        .isInstanceOf(ConflictException.class);
    runImport().assertSuccess("Imported 0 objects");
  }

  @Test
  void unlistedReferenceNeverResolvesToAnOidAllocatedBeforeTheImport() {
    long deletedOid = createObjects(1);
    byte[] encodedReference = Long.toString(deletedOid).getBytes(StandardCharsets.UTF_8);
    writer.run(transaction -> transaction.create(encodedReference, References.UNKNOWN));
    writer.run(transaction -> transaction.delete(deletedOid));
    runExport().assertSuccess();
    assertThat(reader.allocateOids(1)).isEqualTo(deletedOid);

    runImport().assertSuccess();

    assertThatThrownBy(() -> reader.beginLatest().create(deletedOid, DATA).commit())
        .isInstanceOf(ConflictException.class);
  }

  @Test
  void resumedImportDeletesOnlyTheOidsAllocatedBeforeItsFirstRun() throws IOException {
    long deletedOid = writer.allocateOids(1);
    writer.claimOids(1L << 36);
    createObjects(deletedOid, 1);
    writer.run(transaction -> transaction.delete(deletedOid));
    createObjects(1);
    runExport().assertSuccess();
    assertThat(reader.allocateOids(1)).isEqualTo(deletedOid);
    // The first two calls store the marker, and the third follows the claim.
    try (Archive archive = Archive.openForReading(getExport())) {
      assertThatThrownBy(new Importer(createFailingClient(3), archive, 1)::importObjects)
          .hasMessageContaining("interrupted");
    }
    assertThat(reader.claimOids(0)).isGreaterThan(1L << 36);

    runImport().assertSuccess();

    assertThatThrownBy(() -> reader.beginLatest().create(deletedOid, DATA).commit())
        .isInstanceOf(ConflictException.class);
  }

  @Test
  void databaseThatHasIssuedManyOfTheExportsOidsIsRefusedAndStaysInService() {
    writer.claimOids(1L << 36);
    createObjects(1);
    runExport().assertSuccess();
    reader.claimOids(1L << 35);

    runImport().assertFailure(ExitCode.IN_USE, "has already issued");

    assertThat(reader.beginLatest().store(TidemarkClient.ROOT_OID, DATA).commit()).isPositive();
  }

  @Test
  void markerSuspendsAllocationsAndPermitsClaimsAboveTheLimit() throws IOException {
    runExport().assertSuccess();
    long highOid = Limits.MAX_CLAIMED_OID + (1L << 36);
    assertThatThrownBy(() -> reader.claimOids(highOid)).isInstanceOf(RefusedException.class);
    try (TidemarkClient application = target.createClientBuilder().connect()) {
      storeMarker();

      reader.claimOids(highOid);

      assertThatThrownBy(() -> application.allocateOids(1))
          .isInstanceOf(UnavailableException.class);
    }
    assertThat(reader.claimOids(0)).isGreaterThan(highOid);
  }

  @Test
  void missingTargetThatTheSourceHadNotIssuedIsDeleted() {
    long missingOid = writer.claimOids(0) + 500;
    writer.run(transaction -> transaction.allowDanglingReferences().create(DATA, missingOid));
    runExport().assertSuccess();

    runImport().assertSuccess("1 referenced objects do not exist");

    assertThat(reader.allocateOids(1)).isGreaterThan(missingOid);
    assertThatThrownBy(() -> reader.beginLatest().create(missingOid, DATA).commit())
        .isInstanceOf(ConflictException.class);
  }

  @Test
  void importsAnObjectWithMoreReferencesThanOneCommitMayAdd() throws IOException {
    // Targets above the limit of claims need neither objects nor tombstones.
    long[] references =
        LongStream.rangeClosed(1, Limits.MAX_ADDED_REFERENCES + 1)
            .map(index -> Limits.MAX_CLAIMED_OID + index)
            .toArray();
    try (Archive archive = Archive.openForWriting(getExport())) {
      var file =
          archive.<ArchivedObject>writeRecords(
              "part-0.cbor",
              output -> output.accept(new ArchivedObject(1, DATA, references, true)));
      var position = new HistoryPosition(UUID.randomUUID(), UUID.randomUUID(), 1);
      archive.writeManifest(
          new ExportManifest(
              ExportManifest.FORMAT,
              position,
              2,
              List.of(new ExportManifest.Part(1, 2, 1, file, 0, 0))));
    }

    runImport().assertSuccess("Imported 1 objects");

    assertThat(Arrays.mismatch(reader.beginLatest().loadVersion(1).referencedOids(), references))
        .isEqualTo(-1);
  }

  @Test
  void databaseThatHasDeletedAnExportedOidIsRefusedAndStaysInService() {
    long keptOid = importTwoObjectsAndDeleteTheSecond();

    runImport().assertFailure(ExitCode.IN_USE, "deleted OID " + (keptOid + 1));

    assertThat(reader.beginLatest().load(keptOid)).isEqualTo(DATA);
  }

  @Test
  void refusedImportDeletesItsEarlierMarkerIfNothingFollowedIt() throws IOException {
    long keptOid = importTwoObjectsAndDeleteTheSecond();
    storeMarker();

    runImport().assertFailure(ExitCode.IN_USE, "needs a new database");

    assertThat(reader.beginLatest().load(keptOid)).isEqualTo(DATA);
  }

  @Test
  void refusedImportKeepsTheMarkerOfAPartialState() throws IOException {
    importTwoObjectsAndDeleteTheSecond();
    long markerTid = storeMarker();
    new ImportTarget(reader).beginBatch(markerTid).create(TidemarkClient.ROOT_OID, DATA).commit();

    runImport().assertFailure(ExitCode.IN_USE, "needs a new database");

    assertThat(reader.beginLatest().loadVersion(ImportMarker.OID).exists()).isTrue();
  }

  @Test
  void onlyAnImportIntoAnUnwrittenDatabaseCreatesNodes() {
    long oid = reader.allocateOids(2);
    long listedTid = reader.begin().create(oid + 1, DATA).commit();
    ImportTarget importTarget = new ImportTarget(reader);
    assertThatThrownBy(() -> importTarget.createMarker(0, listedTid, "export", true))
        .hasMessageContaining("without any object");

    long plainMarkerTid = reader.beginLatest().loadVersion(ImportMarker.OID).startTid();
    Transaction batch = importTarget.beginBatch(plainMarkerTid);
    InternalTransaction.fromTransaction(batch)
        .runProtectedWrites(ObjectKind.ROOT, () -> batch.create(oid, DATA));
    assertThatThrownBy(batch::commit).hasMessageContaining("without any object");
  }

  @Test
  void applicationCannotPutPartialMapsIntoService() {
    new ImportTarget(reader).createMarker(0, reader.beginLatest().getSnapshotTid(), "export", true);

    assertThatThrownBy(() -> reader.beginLatest().delete(ImportMarker.OID).commit())
        .isInstanceOf(RefusedException.class);
  }

  @Test
  void applicationCannotDeleteAnAbsentMarker() {
    assertThatThrownBy(() -> reader.begin().delete(ImportMarker.OID).commit())
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("was never allocated");

    assertThat(reader.beginLatest().loadVersion(ImportMarker.OID).startTid()).isZero();
  }

  @Test
  void applicationCannotStoreTheMarkerButCanDeleteIt() throws IOException {
    assertThatThrownBy(() -> reader.begin().store(ImportMarker.OID, DATA).commit())
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("reserved");

    runExport().assertSuccess();
    storeMarker();
    reader.begin().delete(ImportMarker.OID).commit();
    assertThat(reader.begin().store(TidemarkClient.ROOT_OID, DATA).commit()).isPositive();
  }

  @Test
  void partsAboveTheMemoryBudgetAreReadOneAtATime() throws IOException {
    createObjects(20_000);
    runExport().assertSuccess();
    List<Thread> readingThreads = new CopyOnWriteArrayList<>();
    try (Archive archive = Archive.openForReading(getExport())) {
      var file = ExportManifest.readFrom(archive).parts().getFirst().file();
      var parts =
          LongStream.range(0, 8)
              .mapToObj(endOid -> new ExportManifest.Part(0, endOid, 20_000, file, 0, 0))
              .toList();
      new ExportReader(archive, parts, 8, 1 << 20)
          .forEachBatch(
              "Reading",
              _ -> {
                readingThreads.add(Thread.currentThread());
                reader.beginLatest().close(); // Blocks, so that an admitted part would run.
              });
    }

    assertThat(readingThreads.stream().gather(Gatherers.windowFixed(10)))
        .hasSize(8)
        .allSatisfy(partThreads -> assertThat(partThreads).containsOnly(partThreads.getFirst()));
  }

  private long importTwoObjectsAndDeleteTheSecond() {
    long firstOid = createObjects(2);
    runExport().assertSuccess();
    runImport().assertSuccess();
    reader.beginLatest().delete(firstOid + 1).commit();
    return firstOid;
  }

  /** Stores the export's marker as release 0.2 did, without checking the target. */
  private long storeMarker() throws IOException {
    try (Archive archive = Archive.openForReading(getExport())) {
      UUID exportId = ExportManifest.readFrom(archive).computeId();
      return reader
          .beginLatest()
          .setLabel(ImportMarker.LABEL)
          .store(ImportMarker.OID, ("export " + exportId).getBytes(StandardCharsets.UTF_8))
          .commit();
    }
  }

  private TidemarkClient createFailingClient(int failingCall) {
    return interceptBegin(
        failingCall,
        () -> {
          throw new IllegalStateException("The import was interrupted");
        });
  }

  /** Returns a client that runs {@code action} before the given call of {@code begin}. */
  private TidemarkClient interceptBegin(int callNumber, Runnable action) {
    return interceptBegin(
        number -> {
          if (number == callNumber) {
            action.run();
          }
        });
  }

  private TidemarkClient interceptBegin(IntConsumer onCall) {
    AtomicInteger callCount = new AtomicInteger();
    return (TidemarkClient)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {TidemarkClient.class},
            (_, method, arguments) -> {
              if (method.getName().equals("begin")) {
                onCall.accept(callCount.incrementAndGet());
              }
              return method.invoke(reader, arguments);
            });
  }

  private long createObjects(int count) {
    return createObjects(writer.allocateOids(count), count);
  }

  private long createObjects(long firstOid, int count) {
    writer.run(
        transaction -> {
          for (int index = 0; index < count; index++) {
            transaction.create(firstOid + index, DATA);
          }
        });
    return firstOid;
  }

  private Path getExport() {
    return directory.resolve("export");
  }

  private CommandOutcome runExport() {
    return runCommand(
        new ExportCommand(), "--servers", source.getAddress(), "--output", getExport());
  }

  private CommandOutcome runImport() {
    return runCommand(
        new ImportCommand(), "--servers", target.getAddress(), "--input", getExport());
  }

  private static CommandOutcome runVerify(EmbeddedServer server) {
    return runCommand(new VerifyCommand(), "--servers", server.getAddress());
  }

  /** Retries the handshake, which may exceed a short {@code unavailableTimeout} on a slow host. */
  private TidemarkClient connectToTarget(Duration unavailableTimeout) {
    return await()
        .atMost(Duration.ofMinutes(1))
        .ignoreException(UnavailableException.class)
        .until(
            () -> target.createClientBuilder().unavailableTimeout(unavailableTimeout).connect(),
            _ -> true);
  }
}
