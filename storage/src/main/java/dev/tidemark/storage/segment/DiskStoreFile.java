package dev.tidemark.storage.segment;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.DiskFile;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.StoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;

/** A {@link StoreFile} on any {@link Disk}. All its readable bytes count as resident. */
record DiskStoreFile(DiskFile file) implements StoreFile {
  private interface FileAction {
    void run() throws IOException;
  }

  static DiskStoreFile openFile(Disk disk, Path path, Mode mode) {
    try {
      if (mode == Mode.READ && !disk.fileExists(path)) {
        throw new DamagedRecordException("File " + path + " is missing");
      }
      return new DiskStoreFile(
          switch (mode) {
            case READ -> disk.openFile(path);
            case WRITE -> disk.openFile(path, Disk.OpenFlag.WRITE);
            case CREATE -> StoreFiles.createFile(disk, path);
          });
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public long readBytes(MemorySegment target, long offset) {
    ByteBuffer buffer = target.asByteBuffer();
    try {
      file.readFully(buffer, offset);
    } catch (ClosedChannelException closed) {
      throw new UncheckedIOException(closed);
    } catch (IOException _) {
      // An unreadable sector leaves the result short.
    }
    return buffer.position();
  }

  @Override
  public long readResidentBytes(MemorySegment target, long offset) {
    return readBytes(target, offset);
  }

  @Override
  public void writeBytes(MemorySegment source, long offset) {
    runAction(() -> file.writeFully(source.asByteBuffer(), offset));
  }

  @Override
  public void truncateFile(long sizeBytes) {
    runAction(() -> file.truncateFile(sizeBytes));
  }

  @Override
  public void disableReadahead() {}

  @Override
  public void startWriteBack(long offset, long length, boolean wait) {}

  @Override
  public void syncData() {
    runAction(file::syncFile);
  }

  @Override
  public void close() {
    runAction(file::close);
  }

  private static void runAction(FileAction action) {
    try {
      action.run();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
