package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpaceReserveTest {
  private static final long SIZE_BYTES = 1 << 20;

  @TempDir Path directory;

  @Test
  void releasesSpaceNearZeroAndAllocatesItOnlyWithPlentyFree() throws IOException {
    try (SpaceReserve reserve = new SpaceReserve(directory, SIZE_BYTES)) {
      reserve.updateAllocation(100 * SIZE_BYTES);
      reserve.updateAllocation(SIZE_BYTES);
      assertThat(countOpenBytes()).isEqualTo(SIZE_BYTES);
      assertThat(directory).isEmptyDirectory();

      reserve.updateAllocation(0);
      reserve.updateAllocation(SIZE_BYTES);
      assertThat(countOpenBytes()).isZero();

      reserve.updateAllocation(100 * SIZE_BYTES);
      assertThat(countOpenBytes()).isEqualTo(SIZE_BYTES);
    }
  }

  private long countOpenBytes() throws IOException {
    long byteCount = 0;
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors.toList()) {
        try {
          if (Files.readSymbolicLink(descriptor).startsWith(directory.toRealPath())) {
            byteCount += Files.size(descriptor);
          }
        } catch (NoSuchFileException _) {
          // Another thread has closed this descriptor.
        }
      }
    }
    return byteCount;
  }
}
