package dev.tidemark.storage;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.Disk.OpenFlag;
import dev.tidemark.base.io.DiskFile;
import dev.tidemark.storage.ChangeBlock.Header;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A file of consecutive {@link ChangeBlock}s, named for the TID that they follow. Its sparse index
 * is built by the writer, or from the file at first use. Its monitor guards the index.
 */
final class ChangeSegment {
  static final String SUFFIX = ".changes";

  private final Disk disk;
  private final Path path;
  private final long afterTid;
  private @Nullable List<Header> headers;

  ChangeSegment(Disk disk, Path directory, long afterTid) {
    this.disk = disk;
    path = directory.resolve(String.format(Locale.ROOT, "%016x%s", afterTid, SUFFIX));
    this.afterTid = afterTid;
  }

  static long parseAfterTid(String name) {
    return Long.parseLong(name.replace(SUFFIX, ""), 16);
  }

  Path getPath() {
    return path;
  }

  long getAfterTid() {
    return afterTid;
  }

  /** Creates the file, which must not exist. */
  synchronized DiskFile createFile() throws IOException {
    headers = new ArrayList<>();
    return StoreFiles.createFile(disk, path);
  }

  void syncFile() throws IOException {
    try (DiskFile file = disk.openFile(path)) {
      file.syncFile();
    }
  }

  synchronized void addHeader(Header header) {
    Objects.requireNonNull(headers).add(header);
  }

  /** Returns the headers of the blocks that precede the first damaged one. */
  synchronized List<Header> getHeaders() throws IOException {
    if (headers == null) {
      headers = scanFile(Long.MAX_VALUE);
    }
    return List.copyOf(headers);
  }

  /**
   * Like {@link #getHeaders}, but reads the blocks above {@code syncedTid} from the device. If a
   * sync of the previous process failed, the page cache holds blocks that no later sync writes.
   */
  synchronized List<Header> recoverHeaders(long syncedTid) throws IOException {
    headers = scanFile(syncedTid);
    return List.copyOf(headers);
  }

  /** Durably removes the blocks that end after {@code tid}. The segment is unusable afterwards. */
  void truncateAfter(long tid) throws IOException {
    for (Header header : getHeaders()) {
      if (header.lastTid() > tid) {
        try (DiskFile file = disk.openFile(path, OpenFlag.WRITE)) {
          file.truncateFile(header.offset());
          file.syncFile();
        }
        return;
      }
    }
  }

  /** Visits {@code (startTid, endTid]}. Returns false if the visitor stopped. */
  boolean visitRecords(long startTid, long endTid, long maxBaseTid, ChangeRecords.Visitor visitor)
      throws IOException {
    try (DiskFile file = disk.openFile(path)) {
      for (Header header : getHeaders()) {
        if (header.lastTid() > startTid && header.minBaseTid() <= maxBaseTid) {
          ByteBuffer block = ChangeBlock.readBlock(file, header);
          if (block == null) {
            break;
          }
          if (!ChangeBlock.visitRecords(block, startTid, visitor)) {
            return false;
          }
        }
        if (header.lastTid() >= endTid) {
          return true;
        }
      }
    }
    throw new DamagedRecordException("File " + path + " is damaged or truncated");
  }

  private List<Header> scanFile(long syncedTid) throws IOException {
    List<Header> intactHeaders = new ArrayList<>();
    try (DiskFile file = disk.openFile(path);
        DiskFile directFile = disk.openFile(path, OpenFlag.DIRECT)) {
      long fileBytes = file.getSizeBytes();
      ByteBuffer buffer = ByteBuffer.allocate(ChangeBlock.HEADER_BYTES);
      long offset = 0;
      long tid = afterTid;
      while (ChangeBlock.tryRead(file, buffer.clear(), offset)) {
        Header header = Header.parse(offset, buffer);
        if (header.afterTid() != tid
            || header.length() < ChangeBlock.HEADER_BYTES
            || header.getEndOffset() > fileBytes
            || ChangeBlock.readBlock(header.lastTid() > syncedTid ? directFile : file, header)
                == null) {
          break;
        }
        intactHeaders.add(header);
        offset = header.getEndOffset();
        tid = header.lastTid();
      }
    }
    return intactHeaders;
  }
}
