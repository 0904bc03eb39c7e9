package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.storage.StoreModel;
import dev.tidemark.testing.MemoryDisk;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StorePowerLossTest {
  private static final Path DIRECTORY = Path.of("/objects");
  private static final SegmentSettings SETTINGS =
      new SegmentSettings(0.4, 8192, 4096, 1024, Duration.ofMillis(20), Duration.ofMinutes(1));

  private long nowNanos;

  @Test
  void storeOpensWithEverySyncedCommitAfterAFaultAtAnyOperation() {
    for (int seed = 0; seed < 150; seed++) {
      runFaults(seed);
    }
  }

  private void runFaults(int seed) {
    MemoryDisk disk = new MemoryDisk(seed);
    Random random = new Random(seed);
    StoreModel model = new StoreModel(seed, 19, 300);
    long syncedTid = 0;
    long horizonTid = 0;
    for (int start = 0; start < 4; start++) {
      boolean failsSync = random.nextInt(3) == 0;
      if (failsSync) {
        disk.failSyncAfter(random.nextInt(60));
      } else {
        disk.haltAfter(random.nextInt(400));
      }
      try (SegmentObjectStore store = openStore(disk)) {
        model.replayCommits(store);
        while (true) {
          model.applyCommits(store, random.nextInt(4));
          nowNanos += 1_000_000;
          store.runBackgroundStep();
          if (random.nextInt(5) == 0) {
            store.sync();
            horizonTid = syncedTid;
            syncedTid = store.getLastTid();
            store.setHorizon(horizonTid);
          }
        }
      } catch (UncheckedIOException fault) {
        assertThat(fault).hasStackTraceContaining(failsSync ? "Input/output error" : "halted");
      }
      disk.killProcess();
      if (random.nextBoolean()) {
        // A restart before the power loss must not depend on what only the page cache has.
        openStore(disk).close();
      }
      if (random.nextBoolean()) {
        disk.losePower();
      }
      try (SegmentObjectStore store = openStore(disk)) {
        assertThat(store.getLastTid()).as("seed %s", seed).isGreaterThanOrEqualTo(syncedTid);
        model.verifyStore(store, horizonTid);
      }
    }
  }

  private SegmentObjectStore openStore(MemoryDisk disk) {
    return SegmentObjectStore.open(
        StoreEnvironment.createDeterministic(disk, () -> nowNanos), DIRECTORY, SETTINGS);
  }
}
