package dev.tidemark.server.session.read;

import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.StoreReader;
import dev.tidemark.storage.VersionPart;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The parts of one large version. It withholds the last unless all of them match the stored
 * checksum, so a damaged record never arrives. One thread uses it at a time.
 */
public final class VersionParts implements PartSender.Source {
  private final StoreReader store;
  private final long oid;
  private final long snapshotTid;
  private final VersionPart header;
  private final CRC32C crc = new CRC32C();

  private VersionParts(StoreReader store, long oid, long snapshotTid, VersionPart header) {
    this.store = store;
    this.oid = oid;
    this.snapshotTid = snapshotTid;
    this.header = header;
  }

  /** Returns null if the version can only be loaded whole. May wait for the disk. */
  public static @Nullable VersionParts open(StoreReader store, long oid, long snapshotTid) {
    VersionPart header = loadPart(store, oid, snapshotTid, 0, 0);
    return header == null || header.totalBytes() == 0
        ? null
        : new VersionParts(store, oid, snapshotTid, header);
  }

  /** Returns the reply without the envelope's bytes. */
  public Loaded createHeader() {
    return new Loaded(List.of(new Version(oid, header.startTid(), header.endTid(), new byte[0])));
  }

  public long getStartTid() {
    return header.startTid();
  }

  public int getTotalBytes() {
    return header.totalBytes();
  }

  /** Reads all parts, and returns whether they are intact. */
  public boolean verifyChecksum() {
    for (int offset = 0; offset < header.totalBytes(); offset += ObjectStore.MAX_RESIDENT_BYTES) {
      if (readPart(offset, Math.min(ObjectStore.MAX_RESIDENT_BYTES, header.totalBytes() - offset))
          == null) {
        return false;
      }
    }
    return true;
  }

  @Override
  public byte @Nullable [] readPart(int offset, int byteCount) {
    VersionPart part = loadPart(store, oid, snapshotTid, offset, byteCount);
    if (part == null || part.startTid() != header.startTid() || part.bytes().length != byteCount) {
      return null;
    }
    crc.update(part.bytes());
    boolean last = offset + byteCount == header.totalBytes();
    return last && (int) crc.getValue() != header.checksum() ? null : part.bytes();
  }

  private static @Nullable VersionPart loadPart(
      StoreReader store, long oid, long snapshotTid, int offset, int byteCount) {
    try {
      return store.loadPart(oid, snapshotTid, offset, byteCount);
    } catch (DamagedRecordException | UncheckedIOException _) {
      return null; // The whole load repairs or reports it.
    }
  }
}
