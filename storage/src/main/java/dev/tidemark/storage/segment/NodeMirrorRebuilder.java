package dev.tidemark.storage.segment;

import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds the missing mirror of a {@link NodeMirroringStore} while its server runs. */
public final class NodeMirrorRebuilder implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeMirrorRebuilder.class);
  private static final long CHECK_INTERVAL_MILLIS = 250;

  /** Five minutes. */
  private static final int MAX_BACKOFF_CHECK_COUNT = 1200;

  private final SegmentObjectStore store;
  private final NodeMirroringStore mirroringStore;
  private final Path directory;
  private final BooleanSupplier hasFreeSpace;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("tidemark-node-mirror").daemon().factory());

  // Confined to the timer's thread. A build that does not fit fills the disk before it fails.
  private int backoffCheckCount;
  private int remainingCheckCount;

  /** {@code mirroringStore} wraps {@code store}, and keeps its mirror in {@code directory}. */
  public NodeMirrorRebuilder(
      SegmentObjectStore store,
      NodeMirroringStore mirroringStore,
      Path directory,
      BooleanSupplier hasFreeSpace) {
    this.store = store;
    this.mirroringStore = mirroringStore;
    this.directory = directory;
    this.hasFreeSpace = () -> !timer.isShutdown() && hasFreeSpace.getAsBoolean();
  }

  public void startChecks() {
    var _ =
        timer.scheduleWithFixedDelay(
            this::checkMirror, CHECK_INTERVAL_MILLIS, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  void checkMirror() {
    remainingCheckCount = Math.max(0, remainingCheckCount - 1);
    if (!mirroringStore.lacksNodeMirror()
        || remainingCheckCount > 0
        || !hasFreeSpace.getAsBoolean()) {
      return;
    }
    try {
      mirroringStore.replaceMirror(
          tid -> NodeMirrors.buildMirror(store, directory, tid, hasFreeSpace));
      if (!mirroringStore.lacksNodeMirror()) {
        backoffCheckCount = 0;
        LOGGER.info("The node mirror in {} is rebuilt; writes of maps resume", directory);
      }
    } catch (RuntimeException failure) {
      backoffCheckCount = Math.clamp(2L * backoffCheckCount, 4, MAX_BACKOFF_CHECK_COUNT);
      remainingCheckCount = backoffCheckCount;
      LOGGER.error(
          "Cannot build the node mirror in {}; the next attempt is in {} ms: {}",
          directory,
          backoffCheckCount * CHECK_INTERVAL_MILLIS,
          failure.toString());
    }
  }

  /** Abandons a running build at its next node, and waits for that. */
  @Override
  public void close() {
    timer.close();
  }
}
