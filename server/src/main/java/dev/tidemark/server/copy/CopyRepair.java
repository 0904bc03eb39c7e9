package dev.tidemark.server.copy;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.CopiedVersion;
import dev.tidemark.storage.CopiedVersion.Unreadable;
import dev.tidemark.storage.CopiedVersion.Whole;
import dev.tidemark.storage.segment.StoreImporter;
import dev.tidemark.transport.control.ControlException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the versions that the source of a copy cannot read from other servers. One that none can
 * supply stays damaged, since a refusal would block every replacement of a member. Thread-safe.
 */
public final class CopyRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyRepair.class);

  /** Asks the servers for one version. It may block, and throws to fail the attempt. */
  public interface VersionFinder {
    /** Returns null if no server has it. */
    @Nullable Version findVersion(RepairRequest request);
  }

  private final StoreImporter importer;
  private final VersionFinder finder;
  private final long floorTid;
  private final long lastTid;

  CopyRepair(StoreImporter importer, VersionFinder finder, long floorTid, long lastTid) {
    this.importer = importer;
    this.finder = finder;
    this.floorTid = floorTid;
    this.lastTid = lastTid;
  }

  /** Imports a chunk's versions, and replacements of the unreadable ones. */
  void importVersions(List<CopiedVersion> versions) {
    int startIndex = 0;
    for (int index = 0; index < versions.size(); index++) {
      if (versions.get(index) instanceof Unreadable unreadable) {
        importer.importVersions(versions.subList(startIndex, index));
        replaceVersion(unreadable);
        startIndex = index + 1;
      }
    }
    importer.importVersions(versions.subList(startIndex, versions.size()));
  }

  /** Imports {@code missing}, after the predecessors that it hides. */
  private void replaceVersion(Unreadable missing) {
    long oid = missing.oid();
    long firstTid = missing.startTid() == 0 ? missing.tid() : missing.startTid();
    long importedTid = importer.getImportedTid(oid);
    if (firstTid <= importedTid) {
      return;
    }
    Version newest = finder.findVersion(new RepairRequest(oid, firstTid, missing.tid()));
    if (newest == null || (missing.startTid() != 0 && newest.startTid() != missing.startTid())) {
      importDamagedVersion(missing);
    } else if (newest.startTid() > importedTid) {
      boolean hasPredecessor =
          !missing.hidesPredecessors() || importPredecessors(oid, newest.startTid(), importedTid);
      importer.importVersion(new Whole(oid, newest.startTid(), newest.envelope()), hasPredecessor);
    }
  }

  private void importDamagedVersion(Unreadable missing) {
    if (missing.startTid() == 0 && missing.tid() == lastTid) {
      // Validation needs the exact TID. In a later export, this version is superseded.
      throw new ControlException(
          ErrorCode.OVERLOADED,
          "No server knows which version object %s has at TID %s"
              .formatted(missing.oid(), lastTid));
    }
    LOGGER.error(
        "Object {} stays damaged in the copy at TID {}: no server has that version",
        missing.oid(),
        missing.tid());
    importer.importVersions(List.of(missing));
  }

  /**
   * Imports the versions between {@code importedTid} and {@code endTid}, and returns whether the
   * store then has the one that ends at {@code endTid}. They are found newest first and imported
   * oldest first, so each is fetched twice instead of being held in memory.
   */
  private boolean importPredecessors(long oid, long endTid, long importedTid) {
    LongArrayList startTids = new LongArrayList();
    boolean hasPredecessor = true;
    for (long tid = endTid - 1; tid >= floorTid && tid > importedTid; ) {
      Version version = finder.findVersion(new RepairRequest(oid, tid, tid));
      hasPredecessor = version != null;
      if (version == null || version.startTid() <= importedTid) {
        break;
      }
      startTids.add(version.startTid());
      tid = version.startTid() - 1;
    }
    for (int index = startTids.size() - 1; index >= 0; index--) {
      long startTid = startTids.getLong(index);
      long versionEndTid = index == 0 ? endTid : startTids.getLong(index - 1);
      Version version = finder.findVersion(new RepairRequest(oid, startTid, versionEndTid - 1));
      if (version != null) {
        importer.importVersion(new Whole(oid, startTid, version.envelope()), hasPredecessor);
      }
      hasPredecessor = version != null;
    }
    return hasPredecessor;
  }
}
