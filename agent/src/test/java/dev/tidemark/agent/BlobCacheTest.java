package dev.tidemark.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.testing.ExpectedFailure;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlobCacheTest {
  private static final byte[] CONTENT = new byte[1 << 20];

  @TempDir Path directory;
  private volatile Instant now = Instant.EPOCH;

  @Test
  void evictsTheLeastRecentlyRequestedButNoRecentFile() throws IOException {
    BlobCache cache = openCache();
    Path first = requestFile(cache, "first");
    Path second = requestFile(cache, "second");
    Path third = requestFile(cache, "third");
    assertThat(first).hasBinaryContent(CONTENT);

    now = now.plus(Duration.ofHours(1));
    requestFile(cache, "first");
    assertThat(first).exists();
    assertThat(second).doesNotExist();
    assertThat(third).exists();
  }

  @Test
  void countsTheFilesOfAnEarlierAgent() throws IOException {
    Path first = requestFile(openCache(), "first");
    BlobCache cache = openCache();
    now = now.plus(Duration.ofHours(1));
    requestFile(cache, "second");
    assertThat(first).exists();
    requestFile(cache, "third");
    assertThat(first).doesNotExist();
  }

  @Test
  @ExpectedFailure(bug = 1428, message = "the file that the other agent has just served")
  void keepsAFileThatAnotherAgentHasRecentlyServed() throws IOException {
    BlobCache otherCache = openCache();
    requestFile(otherCache, "first");
    BlobCache cache = openCache();
    now = now.plus(Duration.ofHours(1));
    Path first = requestFile(otherCache, "first");

    requestFile(cache, "second");
    requestFile(cache, "third");

    assertThat(first).as("the file that the other agent has just served").exists();
  }

  @Test
  void interruptedDownloadLeavesNoFile() throws IOException {
    BlobCache cache = openCache();
    InputStream closed = InputStream.nullInputStream();
    closed.close();
    InputStream truncated = new SequenceInputStream(new ByteArrayInputStream(new byte[9]), closed);
    assertThatThrownBy(cache.requestFile("first", CONTENT.length, () -> truncated)::join)
        .hasMessageContaining("first.blob");
    assertThat(directory.resolve("partial")).isEmptyDirectory();
    assertThat(requestFile(cache, "first")).hasBinaryContent(CONTENT);
  }

  @Test
  void deletesOnlyPartialFilesThatWereWrittenLongAgo() throws IOException {
    now = Instant.now();
    openCache();
    Path file = Files.createFile(directory.resolve("partial/download"));
    openCache();
    assertThat(file).exists();

    now = now.plus(Duration.ofDays(8));
    openCache();
    assertThat(file).doesNotExist();
  }

  @Test
  void downloadsADamagedFileAgain() throws IOException {
    byte[] changed = CONTENT.clone();
    changed[CONTENT.length / 2] = 1;
    for (byte[] damaged : List.of(new byte[0], new byte[CONTENT.length + 1], changed)) {
      BlobCache cache = openCache();
      replaceContent(requestFile(cache, "first"), damaged);
      // Where timestamps are coarse, only the expiry reveals a write of the same size.
      now = now.plusSeconds(damaged.length == CONTENT.length ? 1 : 0);
      assertThat(Files.readAllBytes(requestFile(cache, "first"))).isEqualTo(CONTENT);

      replaceContent(requestFile(cache, "first"), damaged);
      assertThat(Files.readAllBytes(requestFile(openCache(), "first"))).isEqualTo(CONTENT);
    }
  }

  @Test
  void servesAnIntactFileOfAnEarlierAgentWithoutADownload() throws IOException {
    Path file = requestFile(openCache(), "first");
    InputStream closed = InputStream.nullInputStream();
    closed.close();
    assertThat(openCache().requestFile("first", CONTENT.length, () -> closed).join())
        .isEqualTo(file);
  }

  private static void replaceContent(Path file, byte[] content) throws IOException {
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    Files.write(file, content);
  }

  private BlobCache openCache() throws IOException {
    return BlobCache.open(directory, 2L * CONTENT.length, new WorkerAccess(null), () -> now);
  }

  private static Path requestFile(BlobCache cache, String name) throws IOException {
    return cache.requestFile(name, CONTENT.length, () -> new ByteArrayInputStream(CONTENT)).join();
  }
}
