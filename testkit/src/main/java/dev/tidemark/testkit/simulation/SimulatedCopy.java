package dev.tidemark.testkit.simulation;

import dev.tidemark.base.ProgressMeter;
import dev.tidemark.base.concurrent.ParallelLoop;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.server.copy.CopyRepair;
import dev.tidemark.server.copy.StoreDownload;
import dev.tidemark.server.copy.VersionChunks;
import dev.tidemark.server.copy.VersionSource;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.segment.StoreSnapshot;
import dev.tidemark.transport.control.ControlException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a store copy: the real {@link StoreDownload} in about ten steps, between which the
 * source applies commits and compacts, and either side may fail.
 */
final class SimulatedCopy implements VersionSource {
  private static final int STEP_COUNT = 10;

  /** Returns whether more steps follow. */
  interface Step {
    boolean runStep() throws IOException;
  }

  private final Simulator simulator;
  private final StoredState source;
  private final ReplicatedState checkpoint;
  private final Map<Path, byte[]> changeFiles;
  private final StoreSnapshot snapshot;
  private final int chunkBytes;
  private final int rangeCount;
  private final long stepNanos;
  private @Nullable StoreDownload download;
  private boolean isReleased;

  /** Exports {@code source}, and throws if its disk fails. */
  SimulatedCopy(Simulator simulator, StoredState source) {
    this.simulator = simulator;
    this.source = source;
    SeededRandom random = simulator.random;
    checkpoint = source.readCheckpoint();
    changeFiles = source.exportChangeLog();
    snapshot =
        source
            .getStore()
            .openSnapshot(
                checkpoint.getHorizonTid(),
                checkpoint.getLastTid(),
                random.isHit(0.5) ? Long.MAX_VALUE : random.nextInt(20_000));
    chunkBytes = random.choose(200, 4000);
    rangeCount = 1 + (int) (snapshot.getLiveBytes() / chunkBytes / STEP_COUNT);
    stepNanos = random.nextDurationNanos(2, random.choose(100, 3000)) / (2 * STEP_COUNT);
  }

  ReplicatedState getCheckpoint() {
    return checkpoint;
  }

  long getStepNanos() {
    return stepNanos;
  }

  /** Returns whether the export is valid, given that its server now has {@code state}. */
  boolean isExportedBy(StoredState state) {
    return !isReleased && source.equals(state);
  }

  boolean startDownload(
      StoredState receiver, ReplicatedState receiverState, CopyRepair.VersionFinder finder)
      throws IOException {
    StoreDownload.Base base = StoreDownload.Base.findBase(receiverState, receiver.getStore());
    if (StoreDownload.prepareDirectory(
        receiver.getCopyDirectories(), checkpoint, base, receiver.stallDetector)) {
      simulator.count(Coverage.RESUMED_STORE_COPY);
    }
    download =
        new StoreDownload(
            receiver.getCopyDirectories(),
            receiver::openStore,
            new StoreDownload.Source(checkpoint, snapshot.getFloorTid(), this),
            finder,
            new StoreDownload.Limits(ParallelLoop.SERIAL, chunkBytes, chunkBytes),
            new ProgressMeter(snapshot.getLiveBytes(), simulator::getNanos));
    return true;
  }

  boolean copyRanges() throws IOException {
    return Objects.requireNonNull(download).copyRanges(rangeCount, () -> {});
  }

  @Override
  public List<StoreSnapshot.Range> planRanges(PlanRequest request) {
    return readSource(() -> request.planRanges(snapshot));
  }

  @Override
  public StoreSnapshot.Chunk readVersions(ReadRequest request) {
    return VersionChunks.decodeChunk(
        VersionChunks.encodeChunk(readSource(() -> request.readChunk(snapshot))));
  }

  private static <T> T readSource(Supplier<T> read) {
    try {
      return read.get();
    } catch (UncheckedIOException failure) {
      throw new ControlException(ErrorCode.UNAVAILABLE, "The source's disk has failed: " + failure);
    }
  }

  /** Returns the state of {@code receiver} after the installation. */
  StoredState installCopy(StoredState receiver) {
    if (snapshot.getFloorTid() > checkpoint.getHorizonTid()) {
      simulator.count(Coverage.STORE_COPY_WITHOUT_HISTORY);
    }
    return receiver.installCopy(checkpoint, changeFiles);
  }

  void releaseExport() {
    isReleased = true;
    snapshot.close();
  }

  /** Ends the attempt on both sides. */
  void close() {
    releaseExport();
    if (download != null) {
      download.close();
    }
  }
}
