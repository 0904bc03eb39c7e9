package dev.tidemark.server.directory;

import dev.tidemark.base.io.Disk;
import java.io.IOException;
import java.nio.file.Path;

/**
 * The directories through which a copy becomes a server's state. Each step is one rename, and
 * {@link #finishInstallation} completes the sequence after a crash.
 *
 * <pre>
 * copy/incoming --&gt; copy/complete --&gt; state --&gt; copy/replaced --&gt; deleted
 * </pre>
 *
 * @param root holds the intermediate directories, on the filesystem of {@code state}
 */
public record CopyDirectories(Disk disk, Path root, Path state) {
  private static final String PROGRESS_FILE = "progress";

  /** Returns the directory of the exports that other members copy. */
  public Path getExports() {
    return root.resolve("exports");
  }

  public StateDirectory getIncoming() {
    return new StateDirectory(disk, root.resolve("incoming"));
  }

  /** Returns the file without which the incoming files count for nothing. */
  public Path getProgressFile() {
    return getIncoming().path().resolve(PROGRESS_FILE);
  }

  /** Decides that the incoming copy, whose files are all durable, replaces the state. */
  public void markComplete() throws IOException {
    disk.renameDurably(getIncoming().path(), root.resolve("complete"));
  }

  /** Moves a complete copy, if there is one, into place. The state must not be open. */
  public void finishInstallation() throws IOException {
    Path complete = root.resolve("complete");
    Path replaced = root.resolve("replaced");
    if (disk.fileExists(complete)) {
      disk.deleteFile(complete.resolve(PROGRESS_FILE));
      if (disk.fileExists(state)) {
        disk.deleteTree(replaced);
        disk.renameDurably(state, replaced);
      }
      disk.renameDurably(complete, state);
    }
    disk.deleteTree(replaced);
  }

  /** Frees the space of a partial copy that turned out not to be needed. */
  public void deleteIncoming() throws IOException {
    if (disk.fileExists(getProgressFile())) {
      disk.deleteFile(getProgressFile());
      disk.syncDirectory(getIncoming().path());
    }
    disk.deleteTree(getIncoming().path());
  }
}
