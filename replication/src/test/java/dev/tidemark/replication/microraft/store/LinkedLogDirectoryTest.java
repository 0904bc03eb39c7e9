package dev.tidemark.replication.microraft.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.io.MemoryDisk;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LinkedLogDirectoryTest {
  private final MemoryDisk markerDisk = new MemoryDisk(0);

  @Test
  void markerProvesLostWriteThroughSymbolicLink(@TempDir Path parent) throws IOException {
    Path directory = Files.createDirectory(parent.resolve("log"));
    try (DiskMarker marker = createMarker(directory)) {
      marker.activate(1);
      marker.recordLogWrite(2);
    }
    try (DiskMarker linked =
            createMarker(Files.createSymbolicLink(parent.resolve("link"), directory));
        DiskMarker copied = createMarker(parent.resolve("copy"))) {
      assertThat(linked.provesLostLogWrite(1)).isTrue();
      assertThat(copied.provesLostLogWrite(1)).isFalse();
    }
  }

  private DiskMarker createMarker(Path logDirectory) {
    return new DiskMarker(
        markerDisk,
        () -> SimulatedLog.MARKER_DIRECTORY,
        new LogSettings(
            logDirectory,
            new UUID(1, 1),
            0,
            List.of(new Member(0, "client:1", "peer:1", true)),
            InetSocketAddress.createUnresolved("unused", 1),
            Duration.ofSeconds(1),
            1 << 20,
            false,
            null));
  }
}
