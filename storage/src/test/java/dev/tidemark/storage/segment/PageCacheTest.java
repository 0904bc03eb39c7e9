package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageCacheTest {
  @Test
  void evictsTheCleanPagesOfNestedFiles(@TempDir Path directory) throws IOException {
    assumeFalse(Files.getFileStore(directory).type().equals("tmpfs"), "a tmpfs has no device");
    Path path = Files.createDirectory(directory.resolve("nested")).resolve("file");
    Files.write(path, new byte[1 << 20], StandardOpenOption.CREATE, StandardOpenOption.SYNC);

    PageCache.evictFiles(directory);

    try (FileChannel channel = FileChannel.open(path);
        Arena arena = Arena.ofConfined()) {
      assertThat(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena).isLoaded())
          .isFalse();
    }
  }
}
