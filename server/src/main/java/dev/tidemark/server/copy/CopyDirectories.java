package dev.tidemark.server.copy;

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
  /** Returns the directory of the exports that other members copy. */
  public Path getExports() {
    return root.resolve("exports");
  }

  Path getIncoming() {
    return root.resolve("incoming");
  }

  /** Decides that the incoming copy, whose files are all durable, replaces the state. */
  void markComplete() throws IOException {
    disk.renameDurably(getIncoming(), root.resolve("complete"));
  }

  /** Moves a complete copy, if there is one, into place. The state must not be open. */
  public void finishInstallation() throws IOException {
    Path complete = root.resolve("complete");
    Path replaced = root.resolve("replaced");
    if (disk.fileExists(complete)) {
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
    disk.deleteTree(getIncoming());
  }
}
