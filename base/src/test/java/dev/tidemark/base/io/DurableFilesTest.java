package dev.tidemark.base.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DurableFilesTest {
  @TempDir Path directory;

  @Test
  void failedReplacementKeepsOldContent() throws IOException {
    DurableFiles.createDirectories(directory.resolve("a/b"));
    Path file = directory.resolve("a/b/state");
    DurableFiles.replaceFile(file, new byte[] {1, 2});
    assertThatIOException()
        .isThrownBy(
            () ->
                DurableFiles.replaceFile(
                    file,
                    channel -> {
                      DurableFiles.writeFully(channel, ByteBuffer.allocate(9), 0);
                      throw new IOException("disk full");
                    }));
    assertThat(file).hasBinaryContent(new byte[] {1, 2});
    DurableFiles.replaceFile(file, new byte[] {3});
    assertThat(file).hasBinaryContent(new byte[] {3});
  }
}
