package dev.tidemark.storage;

import dev.tidemark.base.io.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Copies and damages the files of a test's own directories. */
public final class TestFiles {
  private TestFiles() {}

  /** Copies the files of an idle store, which is the state that a killed process leaves. */
  public static Path copyDirectory(Path source, Path target) throws IOException {
    Files.createDirectories(target);
    for (String name : StoreFiles.listNames(Disk.SYSTEM, source, "")) {
      Files.copy(source.resolve(name), target.resolve(name));
    }
    return target;
  }

  public static void flipByte(Path file, long offset) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      ByteBuffer buffer = ByteBuffer.allocate(1);
      channel.read(buffer, offset);
      channel.write(buffer.put(0, (byte) ~buffer.get(0)).flip(), offset);
    }
  }

  public static void truncateFile(Path file, long sizeBytes) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.truncate(sizeBytes);
    }
  }
}
