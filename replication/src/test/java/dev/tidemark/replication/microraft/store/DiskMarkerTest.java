package dev.tidemark.replication.microraft.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.testing.MemoryDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DiskMarkerTest {
  private SimulatedLog simulation;

  @BeforeEach
  void createLog() throws IOException {
    simulation = new SimulatedLog(1, 3, 64 << 10);
    simulation.commitCommand(100);
    simulation.markerDisk.deleteFile(
        simulation.markerDisk.listDirectory(SimulatedLog.MARKER_DIRECTORY).getFirst());
  }

  @Test
  void restoredMarkerProvesTheCurrentDiskOnly() throws IOException {
    simulation.log.maintainSpareFiles();
    MemoryDisk.Image earlier = simulation.disk.takeImage();
    simulation.commitCommand(100);
    assertThat(isVerifiedAfterRestart()).isTrue();

    simulation.disk.restoreImage(earlier);
    assertThat(isVerifiedAfterRestart()).isFalse();
  }

  @Test
  void restoresMarkerAtNormalStop() throws IOException {
    simulation.log.close();

    assertThat(isVerifiedAfterRestart()).isTrue();
  }

  @Test
  void neverRestoresMarkerOfUnverifiedServer() throws IOException {
    simulation.log.markUnverified();
    simulation.log.maintainSpareFiles();

    assertThat(simulation.markerDisk.listDirectory(SimulatedLog.MARKER_DIRECTORY)).isEmpty();
  }

  @Test
  void runsWithoutMarkerWhileItsFileSystemIsFull() throws IOException {
    simulation.markerDisk.setCapacityBytes(0);
    assertThat(isVerifiedAfterRestart()).isFalse();
    simulation.log.markVerified();
    simulation.commitCommand(100);

    simulation.markerDisk.setCapacityBytes(Long.MAX_VALUE);
    simulation.log.maintainSpareFiles();

    assertThat(isVerifiedAfterRestart()).isTrue();
  }

  @Test
  void deletesMarkerOfInvisibleLogDirectoryOnlyAfterAWeek() throws IOException {
    simulation.log.maintainSpareFiles();
    byte[] content =
        simulation.markerDisk.readFile(
            simulation.markerDisk.listDirectory(SimulatedLog.MARKER_DIRECTORY).getFirst());
    Path directory = Files.createTempDirectory(Path.of("/dev/shm"), "tidemark-markers");
    try {
      Path marker = Files.write(directory.resolve("other.marker"), content);
      DiskMarker.prepareDirectory(directory);
      assertThat(marker).exists();

      Files.setLastModifiedTime(marker, FileTime.from(Instant.now().minus(Duration.ofDays(8))));
      DiskMarker.prepareDirectory(directory);
      assertThat(marker).doesNotExist();
    } finally {
      FileTrees.deleteTree(directory);
    }
  }

  private boolean isVerifiedAfterRestart() throws IOException {
    simulation.recoverLog(LogPosition.START);
    return simulation.log.isVerifiedAtStart();
  }
}
