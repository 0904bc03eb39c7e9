package dev.tidemark.server.copy;

import dev.tidemark.protocol.io.DurableFiles;
import dev.tidemark.protocol.io.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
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
public record CopyDirectories(Path root, Path state) {
  /** Returns the directory of the exports that other members copy. */
  public Path getExports() {
    return root.resolve("exports");
  }

  Path getIncoming() {
    return root.resolve("incoming");
  }

  /** Decides that the incoming copy, whose files are all durable, replaces the state. */
  void markComplete() throws IOException {
    DurableFiles.moveAtomically(getIncoming(), root.resolve("complete"));
  }

  /** Moves a complete copy, if there is one, into place. The state must not be open. */
  public void finishInstallation() throws IOException {
    Path complete = root.resolve("complete");
    Path replaced = root.resolve("replaced");
    if (Files.exists(complete)) {
      if (Files.exists(state)) {
        FileTrees.deleteTree(replaced);
        DurableFiles.moveAtomically(state, replaced);
      }
      DurableFiles.moveAtomically(complete, state);
    }
    FileTrees.deleteTree(replaced);
  }

  /** Frees the space of a partial copy that turned out not to be needed. */
  public void deleteIncoming() {
    FileTrees.deleteTree(getIncoming());
  }
}
