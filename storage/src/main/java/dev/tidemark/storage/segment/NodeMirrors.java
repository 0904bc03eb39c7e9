package dev.tidemark.storage.segment;

import dev.tidemark.protocol.Version;
import dev.tidemark.storage.DamagedRecordException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens and builds the mirror of a {@link NodeMirroringStore}. {@code checkpointTid} is always the
 * last commit that the log does not replay.
 */
public final class NodeMirrors {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeMirrors.class);

  private NodeMirrors() {}

  /** Uses the mirror in {@code directory} if it opens and includes {@code checkpointTid}. */
  public static NodeMirroringStore openMirror(
      SegmentObjectStore store, Path directory, long checkpointTid) {
    return new NodeMirroringStore(
        store, tryOpenMirror(store, directory, checkpointTid), checkpointTid, () -> {});
  }

  /**
   * Like {@link #openMirror}, but replaces a missing or unusable mirror with the nodes of {@code
   * store}. The result has no mirror if that fails, or if {@code hasFreeSpace} becomes false.
   */
  public static NodeMirroringStore openOrBuildMirror(
      SegmentObjectStore store,
      Path directory,
      long checkpointTid,
      BooleanSupplier hasFreeSpace,
      Runnable onRepair) {
    SegmentObjectStore mirror = tryOpenMirror(store, directory, checkpointTid);
    List<Path> missingFiles = mirror == null ? List.of() : mirror.listMissingLiveFiles();
    if (!missingFiles.isEmpty() && store.getLastTid() >= checkpointTid) {
      LOGGER.warn("The node mirror is rebuilt, because it lacks the segments {}", missingFiles);
      // Its other segments may hold the only intact copy of a node.
      try (NodeMirroringStore incomplete =
          new NodeMirroringStore(store, mirror, checkpointTid, () -> {})) {
        incomplete.repairNodes();
      }
      store.sync();
      mirror = null;
    }
    if (mirror == null && store.getLastTid() >= checkpointTid) {
      try {
        mirror = buildMirror(store, directory, checkpointTid, hasFreeSpace);
      } catch (DamagedRecordException | UncheckedIOException failure) {
        LOGGER.error(
            "Cannot build the node mirror in {}; writes of maps are refused until it is built: {}",
            directory,
            failure.getMessage());
      }
    }
    return new NodeMirroringStore(store, mirror, checkpointTid, onRepair);
  }

  private static @Nullable SegmentObjectStore tryOpenMirror(
      SegmentObjectStore store, Path directory, long checkpointTid) {
    if (!store.getEnvironment().fileExists(directory)) {
      return null;
    }
    try {
      SegmentObjectStore mirror = store.openSibling(directory);
      if (mirror.getLastTid() >= checkpointTid) {
        return mirror;
      }
      mirror.close();
      LOGGER.warn("The node mirror in {} ends before TID {}", directory, checkpointTid);
    } catch (DamagedRecordException | UncheckedIOException failure) {
      LOGGER.warn("Cannot open the node mirror in {}: {}", directory, failure.getMessage());
    }
    return null;
  }

  /** Replaces {@code directory} with the nodes at {@code checkpointTid}, and opens it. */
  static SegmentObjectStore buildMirror(
      SegmentObjectStore store, Path directory, long checkpointTid, BooleanSupplier hasFreeSpace) {
    copyNodes(store, directory, checkpointTid, hasFreeSpace);
    return store.openSibling(directory);
  }

  /** The last TID is set last, so a start discards the result of an interrupted build. */
  private static void copyNodes(
      SegmentObjectStore store, Path directory, long checkpointTid, BooleanSupplier hasFreeSpace) {
    deleteMirror(store, directory);
    checkFreeSpace(hasFreeSpace);
    try (SegmentObjectStore mirror = store.openSibling(directory)) {
      if (checkpointTid == 0) {
        return;
      }
      LOGGER.info("Copying the nodes of all maps to {}", directory);
      store.visitOids(
          oid -> {
            Version node = findNode(store, oid, checkpointTid);
            if (node != null) {
              checkFreeSpace(hasFreeSpace);
              mirror.reinstateVersion(node);
            }
          });
      mirror.apply(checkpointTid, List.of());
      mirror.sync();
    } catch (DamagedRecordException | UncheckedIOException failure) {
      deleteMirror(store, directory);
      throw failure;
    }
  }

  private static void deleteMirror(SegmentObjectStore store, Path directory) {
    try {
      store.getEnvironment().disk.deleteTree(directory);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns null unless {@code oid} is an intact node at {@code checkpointTid}. */
  private static @Nullable Version findNode(
      SegmentObjectStore store, long oid, long checkpointTid) {
    if (store.getCurrentKind(oid).isObject()
        && Math.abs(store.getCurrentTid(oid)) <= checkpointTid) {
      return null;
    }
    Version version = NodeMirroringStore.findIntactVersion(store, oid, checkpointTid);
    return version != null && NodeMirroringStore.isNode(version.envelope()) ? version : null;
  }

  private static void checkFreeSpace(BooleanSupplier hasFreeSpace) {
    if (!hasFreeSpace.getAsBoolean()) {
      throw new UncheckedIOException(new IOException("The disk has too little free space"));
    }
  }
}
