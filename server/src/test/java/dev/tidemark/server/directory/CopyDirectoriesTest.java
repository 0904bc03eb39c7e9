package dev.tidemark.server.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.testing.MemoryDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CopyDirectoriesTest {
  private static final Path STATE = Path.of("/data/state");
  private static final byte OLD = 1;
  private static final byte NEW = 2;

  @Test
  void opensOldOrNewStateAfterPowerLossAtEverySystemCall() throws IOException {
    Set<Byte> outcomes = new HashSet<>();
    for (int seed = 0; seed < 400; seed++) {
      MemoryDisk disk = new MemoryDisk(seed);
      CopyDirectories directories = new CopyDirectories(disk, Path.of("/data/copy"), STATE);
      writeState(disk, STATE, OLD);
      writeState(disk, directories.getIncoming().path(), NEW);

      disk.haltAfter(seed % 20);
      boolean markedComplete = catchThrowable(directories::markComplete) == null;
      var _ = catchThrowable(directories::finishInstallation);
      disk.losePower();
      directories.finishInstallation();

      byte outcome = disk.readFile(STATE.resolve("first"))[0];
      outcomes.add(outcome);
      assertThat(disk.readFile(STATE.resolve("second"))).containsExactly(outcome);
      assertThat(outcome).isIn(markedComplete ? List.of(NEW) : List.of(OLD, NEW));
      assertThat(disk.fileExists(Path.of("/data/copy/complete"))).isFalse();
      assertThat(disk.fileExists(Path.of("/data/copy/replaced"))).isFalse();
    }
    assertThat(outcomes).containsExactlyInAnyOrder(OLD, NEW);
  }

  private static void writeState(MemoryDisk disk, Path directory, byte content) throws IOException {
    disk.createDirectories(directory);
    disk.replaceFile(directory.resolve("first"), new byte[] {content});
    disk.replaceFile(directory.resolve("second"), new byte[] {content});
  }
}
