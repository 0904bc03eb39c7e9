package dev.tidemark.base.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SystemDiskTest {
  private static final int READ_BYTES = (1 << 20) + 100;
  private static final int READ_COUNT = 256;

  @Test
  void unalignedDirectReadsReleaseTheirNativeMemory(@TempDir Path directory) throws IOException {
    byte[] content = new byte[READ_BYTES + READ_COUNT];
    new Random(1).nextBytes(content);
    Path path = Files.write(directory.resolve("file"), content);
    ByteBuffer buffer = ByteBuffer.allocate(READ_BYTES);
    long startBytes = readResidentBytes();

    try (DiskFile file = Disk.SYSTEM.openFile(path, Disk.OpenFlag.DIRECT)) {
      for (int offset = 0; offset < READ_COUNT; offset++) {
        assertThat(file.readFully(buffer.clear(), offset)).isTrue();
        assertThat(buffer.flip().mismatch(ByteBuffer.wrap(content, offset, READ_BYTES)))
            .isEqualTo(-1);
      }
      assertThat(file.readFully(buffer.clear(), READ_COUNT + 1)).isFalse();
      assertThat(buffer.position()).isEqualTo(READ_BYTES - 1);
    }

    assertThat(readResidentBytes() - startBytes).isLessThan((long) READ_COUNT * READ_BYTES / 2);
  }

  private static long readResidentBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("RssAnon:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
        .sum();
  }
}
