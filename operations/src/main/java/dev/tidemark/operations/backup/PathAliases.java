package dev.tidemark.operations.backup;

import dev.tidemark.base.io.PathNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Follows the symbolic links of a path whose file may no longer exist. */
final class PathAliases {
  /** The limit of Linux, which also ends a cycle. */
  private static final int MAX_LINK_COUNT = 40;

  private PathAliases() {}

  /** Returns the paths below {@code directory} through which {@code path} is resolved. */
  static List<Path> listAliasesIn(Path directory, Path path) throws IOException {
    List<Path> aliases = new ArrayList<>();
    Path current = normalizePath(path.toAbsolutePath());
    for (int linkCount = 0; linkCount <= MAX_LINK_COUNT && Files.exists(directory); linkCount++) {
      Path firstLink = null;
      for (Path prefix = current; prefix != null; prefix = prefix.getParent()) {
        if (Files.exists(prefix) && Files.isSameFile(prefix, directory)) {
          aliases.add(directory.resolve(prefix.relativize(current)));
        }
        firstLink = Files.isSymbolicLink(prefix) ? prefix : firstLink;
      }
      if (firstLink == null) {
        break;
      }
      Path linkTarget = firstLink.resolveSibling(Files.readSymbolicLink(firstLink));
      current = normalizePath(linkTarget.resolve(firstLink.relativize(current)));
    }
    return aliases;
  }

  private static Path normalizePath(Path path) throws IOException {
    return PathNames.resolveLinksBeforeParents(path).normalize();
  }
}
