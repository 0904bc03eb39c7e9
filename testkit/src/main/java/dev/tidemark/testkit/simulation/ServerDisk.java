package dev.tidemark.testkit.simulation;

import dev.tidemark.base.io.Disk;
import dev.tidemark.replication.microraft.store.HostTime;
import dev.tidemark.replication.microraft.store.LogEnvironment;
import dev.tidemark.server.context.DiskSpace;
import dev.tidemark.testing.MemoryDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A server's disk, its marker in memory, and their faults. The real log and store run on its files.
 */
final class ServerDisk {
  static final Path LOG_DIRECTORY = Path.of("/log");
  private static final long DISK_BYTES = 1L << 40;
  private static final long TYPICAL_WRITE_NANOS = 200_000;

  /** The 20 ms of docs/replication.md, plus a margin for the drift of the server's clock. */
  private static final long SLOW_WRITE_THRESHOLD_NANOS = SeededRandom.toNanos(21);

  /** The disk at one instant. The marker is not on it. */
  record Image(StoredState state, MemoryDisk.Image log) {}

  private final Simulator simulator;
  private final SeededRandom random;
  private StoredState state;
  private final MemoryDisk log;
  private MemoryDisk marker;
  private long storeCapacityBytes = DISK_BYTES;
  private long fullEndNanos;
  private long blockedEndNanos;
  private long slowEndNanos;
  private long slowWriteNanos;
  private long clockOffsetNanos;

  ServerDisk(Simulator simulator, StoredState state) {
    this.simulator = simulator;
    this.state = state;
    random = simulator.random;
    log = new MemoryDisk(random.nextLong());
    marker = new MemoryDisk(0);
  }

  StoredState getState() {
    return state;
  }

  void setState(StoredState replacement) {
    state = replacement;
  }

  LogEnvironment createLogEnvironment(SimulatedProcess process, InstantSource wallClock) {
    SimulatedThread writer = process.createThread();
    return new LogEnvironment(
        log,
        marker,
        () -> Path.of("/"),
        step -> writer.schedule(nextWriteNanos(), step),
        random,
        () -> readWriterClock(process),
        () -> new HostTime(simulator.getNanos(), wallClock.millis()));
  }

  private long nextWriteNanos() {
    return Math.max(
        blockedEndNanos - simulator.getNanos(),
        getSlowWriteNanos() + simulator.nextDelayNanos(TYPICAL_WRITE_NANOS));
  }

  private long getSlowWriteNanos() {
    return simulator.getNanos() < slowEndNanos ? slowWriteNanos : 0;
  }

  /** A write's delay passes before its step, so the clock that times the step adds it again. */
  private long readWriterClock(SimulatedProcess process) {
    clockOffsetNanos += getSlowWriteNanos();
    return process.getNanos() + clockOffsetNanos;
  }

  DiskSpace getSpace() {
    long freeBytes =
        storeCapacityBytes == DISK_BYTES
            ? DISK_BYTES
            : Math.max(0, storeCapacityBytes - state.getStore().getSizeBytes());
    return new DiskSpace(simulator.getNanos() < fullEndNanos ? 0 : freeBytes, DISK_BYTES);
  }

  /** Makes the reported free space shrink as the object store grows. No write fails for that. */
  void setStoreCapacity(long capacityBytes) {
    storeCapacityBytes = capacityBytes;
  }

  /** Reports no free space. In addition, log writes may wait for space, or no file may grow. */
  void fill(long durationNanos) {
    fullEndNanos = simulator.getNanos() + durationNanos;
    if (random.isHit(0.4)) {
      blockedEndNanos = fullEndNanos;
    } else if (random.isHit(0.3)) {
      log.setCapacityBytes(0);
      simulator.schedule(durationNanos, () -> log.setCapacityBytes(Long.MAX_VALUE));
    }
  }

  void slowDown(long durationNanos) {
    slowEndNanos = simulator.getNanos() + durationNanos;
    slowWriteNanos = random.nextDurationNanos(10, 1000);
  }

  /** Returns whether writes take so long that the server must lose its role and its clients. */
  boolean exceedsSlowWriteThreshold() {
    return getSlowWriteNanos() > SLOW_WRITE_THRESHOLD_NANOS;
  }

  /** Fails one of the next syncs, or stops the process in the middle of one of its next writes. */
  void failSoon() {
    switch (random.nextInt(4)) {
      case 0 -> log.failSyncAfter(random.nextInt(10));
      case 1 -> marker.haltAfter(random.nextInt(10));
      default -> log.haltAfter(random.nextInt(30));
    }
  }

  /** Returns whether the faults of this disk explain {@code failure}. */
  boolean explainsFailure(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    return Stream.of("disk has halted", "Input/output error", "No space left")
            .anyMatch(message::contains)
        || (failure.getCause() != null && explainsFailure(failure.getCause()));
  }

  /** Drops a random part of what is not durable. The log's unsynced pages survive a mere kill. */
  void crash(boolean powerLoss) {
    marker.killProcess();
    if (powerLoss) {
      log.losePower();
      clearMarker();
    } else {
      log.killProcess();
    }
    state = state.createCrashed(powerLoss);
  }

  /** Clears the marker, as a reboot does. */
  void clearMarker() {
    marker = new MemoryDisk(0);
  }

  boolean hasMarker() {
    try {
      return !marker.listFiles(Path.of("/")).isEmpty();
    } catch (IOException e) {
      // The disk has halted.
      return true;
    }
  }

  Image takeImage() {
    return new Image(state.createCopy(), log.takeImage());
  }

  void restoreImage(Image image) {
    state = image.state().createCopy();
    log.restoreImage(image.log());
  }

  void eraseLog() {
    log.restoreImage(new MemoryDisk(0).takeImage());
  }

  /** Overwrites or makes unreadable a few sectors of the log's files, or deletes one of them. */
  void damageLog() {

    try {
      for (int count = random.nextInt(1, 4); count > 0 && log.fileExists(LOG_DIRECTORY); count--) {
        List<Path> files = log.listFiles(LOG_DIRECTORY);
        if (!files.isEmpty()) {
          damageFile(random.choose(files));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void damageFile(Path file) throws IOException {
    int blockCount =
        (int) (Objects.requireNonNull(log.findStatus(file)).sizeBytes() / Disk.BLOCK_BYTES);
    if (blockCount == 0 || random.isHit(0.15)) {
      log.deleteFile(file);
      return;
    }
    int offset = random.nextInt(blockCount) * Disk.BLOCK_BYTES;
    switch (random.nextInt(3)) {
      case 0 -> log.markUnreadable(file, offset, Disk.BLOCK_BYTES);
      case 1 -> log.damageBytes(file, offset, new byte[Disk.SECTOR_BYTES]);
      default ->
          log.damageBytes(file, offset + random.nextInt(64), new byte[] {(byte) random.nextInt()});
    }
  }
}
