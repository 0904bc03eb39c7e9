package dev.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.awaitility.Awaitility.await;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Mutation.Delete;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The behaviour that every {@link ObjectStore} must have. */
public abstract class ObjectStoreContract {
  @TempDir protected Path directory;
  protected ObjectStore store;
  protected final StoreModel model = new StoreModel(1, 300, 600);

  protected abstract ObjectStore openStore(Path storeDirectory) throws IOException;

  /** Returns what {@link #store} would be after a crash now. */
  protected abstract ObjectStore openAfterCrash(Path scratchDirectory) throws IOException;

  protected ObjectStore openExport(Path exportDirectory) throws IOException {
    store.exportTo(exportDirectory);
    return openStore(exportDirectory);
  }

  @BeforeEach
  void createStore() throws IOException {
    store = openStore(directory.resolve("store"));
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  protected static List<WholeVersion> createWrites(long oid, long value) {
    byte[] data = ByteBuffer.allocate(200).putLong(value).array();
    return List.of(new Put(oid, Envelope.encode(data, new long[0])));
  }

  @Test
  void partsConcatenateToTheCurrentAndToASupersededVersion() {
    byte[][] envelopes = new byte[2][];
    for (int index = 0; index < envelopes.length; index++) {
      byte[] data = new byte[700_000 + index];
      new Random(index).nextBytes(data);
      envelopes[index] = Envelope.encode(data, new long[0]);
      store.apply(10L * (index + 1), List.of(new Put(1, envelopes[index])));
    }

    for (int index = 0; index < envelopes.length; index++) {
      long tid = 10L * (index + 1);
      VersionPart header = store.loadPart(1, tid + 5, 0, 0);
      ByteBuffer parts = ByteBuffer.allocate(header.totalBytes());
      while (parts.hasRemaining()) {
        parts.put(store.loadPart(1, tid + 5, parts.position(), 300_000).bytes());
      }
      CRC32C crc = new CRC32C();
      crc.update(envelopes[index]);
      assertThat(parts.array()).isEqualTo(envelopes[index]);
      assertThat(header.checksum()).isEqualTo((int) crc.getValue());
      assertThat(header.startTid()).isEqualTo(tid);
      assertThat(header.endTid()).isEqualTo(index == 0 ? 20 : Version.OPEN);
    }
    store.apply(30, List.of(new Delete(1)));
    assertThat(store.loadPart(1, 5, 0, 100)).isNull();
    assertThat(store.loadPart(1, 30, 0, 100)).isNull();
    assertThat(store.loadPart(2, 30, 0, 100)).isNull();
  }

  @Test
  void listsWrittenOidsAcrossGaps() throws IOException {
    long[] oids = {0, 131_071, 131_072, 1L << 34, Limits.MAX_OID};
    for (long oid : oids) {
      store.apply(store.getLastTid() + 1, createWrites(oid, 1));
    }
    store.apply(store.getLastTid() + 1, List.of(new Delete(131_072)));

    assertThat(store.listOids(1, Limits.MAX_OID, 9)).containsExactly(131_071, 131_072, 1L << 34);
    assertThat(store.listOids(131_072, Long.MAX_VALUE, 2)).containsExactly(131_072, 1L << 34);
    assertThat(store.listOids(131_073, 1L << 34, 9)).isEmpty();
    store.sync();
    try (ObjectStore reopened = openAfterCrash(directory.resolve("crashed"))) {
      assertThat(reopened.listOids(0, Long.MAX_VALUE, 9)).containsExactly(oids);
    }
  }

  @Test
  void loadsEveryVersionAboveHorizon() {
    model.verifyStore(store, 0);
    for (int round = 0; round < 10; round++) {
      long horizonTid = model.getLastTid() / 2;
      model.applyCommits(store, 200);
      store.setHorizon(horizonTid);
      store.sync();
      model.verifyStore(store, horizonTid);
    }
  }

  @Test
  void rejectsTidThatDoesNotIncrease() {
    store.apply(5, createWrites(1, 5));
    assertThatIllegalStateException().isThrownBy(() -> store.apply(5, createWrites(1, 5)));
  }

  @Test
  void commitWithoutWritesAdvancesLastTid() throws IOException {
    store.apply(5, List.of());
    store.sync();
    try (ObjectStore reopened = openAfterCrash(directory.resolve("crash"))) {
      assertThat(reopened.getLastTid()).isEqualTo(5);
    }
  }

  @Test
  void storesObjectOfMaximumSize() {
    byte[] envelope = Envelope.encode(new byte[Limits.MAX_OBJECT_BYTES], new long[] {1});
    store.apply(1, List.of(new Put(7, envelope)));
    assertThat(Arrays.equals(store.load(7, 1).envelope(), envelope)).isTrue();
    store.sync();
    assertThat(Arrays.equals(store.load(7, 1).envelope(), envelope)).isTrue();
  }

  @Test
  void copyKeepsTheKindOfEachObject() throws IOException {
    byte[] data = new byte[4096];
    new Random(1).nextBytes(data);
    List<ObjectKind> kinds =
        List.of(ObjectKind.PLAIN, ObjectKind.PROTECTED, ObjectKind.MAP_DESCRIPTOR);
    // Successive versions differ little, so a store may keep them as deltas.
    for (int oid = 0; oid < kinds.size(); oid++) {
      for (ObjectKind kind : List.of(ObjectKind.PROTECTED, kinds.get(oid), kinds.get(oid))) {
        data[0]++;
        byte[] envelope = Envelope.encode(kind, data, new long[0], true);
        store.apply(store.getLastTid() + 1, List.of(new Put(oid, envelope)));
      }
    }
    try (ObjectStore copy = openExport(directory.resolve("export"))) {
      for (int oid = 0; oid < kinds.size(); oid++) {
        assertThat(copy.getCurrentKind(oid)).isEqualTo(kinds.get(oid));
        assertThat(Envelope.getKind(copy.load(oid, copy.getLastTid()).envelope()))
            .isEqualTo(kinds.get(oid));
      }
    }
  }

  @Test
  void recentVersionIsResident() {
    store.apply(1, createWrites(7, 1));
    assertThat(store.loadIfResident(7, 1)).usingRecursiveComparison().isEqualTo(store.load(7, 1));
  }

  @Test
  void crashKeepsPrefixThatIncludesLastSync() throws IOException {
    for (int round = 0; round < 4; round++) {
      model.applyCommits(store, 150);
      long syncedTid = model.getLastTid();
      store.sync();
      model.applyCommits(store, 50);
      ObjectStore reopened = openAfterCrash(directory.resolve("crash" + round));
      assertThat(reopened.getLastTid()).isGreaterThanOrEqualTo(syncedTid);
      model.verifyStore(reopened, 0);
      model.replayCommits(reopened);
      model.verifyStore(reopened, 0);
      if (!reopened.equals(store)) {
        reopened.close();
      }
    }
  }

  @Test
  void exportIsIndependentOfStore() throws IOException {
    model.applyCommits(store, 300);
    try (ObjectStore export = openExport(directory.resolve("export"))) {
      assertThat(export.getLastTid()).isEqualTo(model.getLastTid());
      model.applyCommits(store, 1000);
      store.setHorizon(model.getLastTid());
      store.sync();
      model.verifyStore(export, 0);
      model.replayCommits(export);
      export.sync();
      model.verifyStore(export, 0);
      model.verifyStore(store, model.getLastTid());
    }
  }

  @Test
  void syncsAndExportsDuringAppliesHoldWholeCommits() throws IOException {
    CompletableFuture<List<ObjectStore>> exports =
        CompletableFuture.supplyAsync(this::takeExports, task -> new Thread(task).start());
    while (!exports.isDone() && model.getLastTid() < 60_000) {
      model.applyCommits(store, 20);
      store.setHorizon(model.getLastTid() - 10);
    }
    for (ObjectStore export : exports.join()) {
      try (export) {
        model.verifyStore(export, export.getLastTid());
      }
    }
    ObjectStore reopened = openAfterCrash(directory.resolve("crash"));
    try (reopened) {
      model.verifyStore(reopened, reopened.getLastTid());
    }
  }

  private List<ObjectStore> takeExports() {
    List<ObjectStore> exports = new ArrayList<>();
    for (int round = 0; round < 5; round++) {
      long previousTid = store.getLastTid();
      await()
          .pollInterval(Duration.ofMillis(1))
          .until(() -> store.getLastTid() > Math.min(previousTid + 200, 59_999));
      store.sync();
      try {
        exports.add(openExport(directory.resolve("export" + round)));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      assertThat(exports.getLast().getLastTid()).isGreaterThanOrEqualTo(previousTid);
    }
    return exports;
  }

  @Test
  void reclaimsHistoryButKeepsTombstones() {
    store.apply(1, createWrites(7, 1));
    store.apply(2, List.of(new Delete(7)));
    for (long tid = 3; tid <= 3000; tid++) {
      store.apply(tid, createWrites(8, tid));
    }
    assertThat(store.getHistoryBytes()).isBetween(400_000L, 1_000_000L);
    store.setHorizon(3000);
    store.sync();
    await().until(() -> store.getHistoryBytes() < 100_000);
    assertThat(store.getCurrentTid(7)).isEqualTo(-2);
    assertThat(store.load(7, 3000)).isEqualTo(new Version(7, 2, Version.OPEN, null));
  }

  @Test
  void concurrentLoadsSeeTheirSnapshotDuringReclamation() {
    int objectCount = 50;
    AtomicLong horizonTid = new AtomicLong();
    AtomicBoolean finished = new AtomicBoolean();
    for (long tid = 1; tid <= objectCount; tid++) {
      store.apply(tid, createWrites(tid % objectCount, tid));
    }
    Runnable reader =
        () -> {
          RandomGenerator random = new SplittableRandom(2);
          while (!finished.get()) {
            long snapshotTid = Math.max(objectCount, store.getLastTid() - random.nextInt(300));
            long startTid = snapshotTid - random.nextInt(objectCount);
            Version version = store.load(startTid % objectCount, snapshotTid);
            if (snapshotTid >= horizonTid.get()) {
              assertThat(version.startTid()).isEqualTo(startTid);
              assertThat(version.endTid()).isIn(startTid + objectCount, Version.OPEN);
              assertThat(ByteBuffer.wrap(Envelope.getData(version.envelope())).getLong())
                  .isEqualTo(startTid);
            }
          }
        };
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      var readers =
          Stream.generate(() -> CompletableFuture.runAsync(reader, executor)).limit(2).toList();
      try {
        for (long tid = objectCount + 1L; tid <= 30_000; tid++) {
          store.apply(tid, createWrites(tid % objectCount, tid));
          if (tid % 1000 == 0) {
            horizonTid.set(tid - 200);
            store.setHorizon(tid - 200);
            store.sync();
          }
        }
      } finally {
        finished.set(true);
      }
      readers.forEach(CompletableFuture::join);
    }
  }
}
