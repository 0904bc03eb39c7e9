package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.base.io.FullDisks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NativeFileTest {
  /** No process maps address 0, so a read there fails with EIO like an unreadable sector. */
  @Test
  void unreadableSectorEndsReadWithoutError() {
    try (NativeFile file = NativeFile.openFile(Path.of("/proc/self/mem"));
        Arena arena = Arena.ofConfined()) {
      assertThat(file.readBytes(arena.allocate(8), 0)).isZero();
    }
  }

  @Test
  void writeOfChannelWaitsForFullDiskAndExhaustedQuotaOnly(@TempDir Path directory) {
    try (var _ = FullDisks.registerDirectory(directory, Libc.listDiskFullMessages())) {
      Iterator<Integer> errors = List.of(Libc.ENOSPC, Libc.EDQUOT, Libc.EIO).iterator();
      assertThatThrownBy(
              () ->
                  FullDisks.writeWhenSpace(
                      directory,
                      () -> {
                        throw new IOException(Libc.describeError(errors.next()));
                      }))
          .hasMessage(Libc.describeError(Libc.EIO));
    }
  }

  @Test
  void writeToFullDiskWaitsOnlyWhileItsDirectoryIsRegistered(@TempDir Path directory)
      throws IOException {
    Path path = Files.createSymbolicLink(directory.resolve("segment"), Path.of("/dev/full"));
    try (NativeFile file = NativeFile.openForWriting(path)) {
      CompletableFuture<Void> write;
      try (FullDisks.Registration registration =
          FullDisks.registerDirectory(directory, Libc.listDiskFullMessages())) {
        write =
            CompletableFuture.runAsync(
                () -> file.writeBytes(Arena.global().allocate(8), 0), Thread::startVirtualThread);
        await().until(registration::hasWaitingWrites);
        assertThat(write).isNotDone();
      }
      assertThatThrownBy(write::join).hasCauseInstanceOf(UncheckedIOException.class);
    }
  }
}
