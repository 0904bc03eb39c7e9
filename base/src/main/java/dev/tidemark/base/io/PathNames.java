package dev.tidemark.base.io;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Turns the paths that people write into ones whose text says what they name. */
public final class PathNames {
  private static final Pattern URL = Pattern.compile("\\s*[A-Za-z][A-Za-z0-9+.-]*:/");

  private PathNames() {}

  /** Returns {@code text}, or throws an {@link IllegalArgumentException} if it is a URL. */
  public static String checkNotUrl(String text) {
    if (URL.matcher(text).lookingAt()) {
      throw new IllegalArgumentException(
          "expected a local path, not the URL '%s'. Mount the storage or copy the files; prefix a local name with './'"
              .formatted(text));
    }
    return text;
  }

  /**
   * Resolves each symbolic link that {@code ..} follows, so that {@link Path#normalize} of the
   * result names the same file as {@code path}. Other links stay.
   */
  public static Path resolveLinksBeforeParents(Path path) throws IOException {
    Path result = path.isAbsolute() ? path.getRoot() : path.getFileSystem().getPath("");
    for (Path name : path) {
      boolean leavesLink = name.toString().equals("..") && Files.isSymbolicLink(result.normalize());
      result = leavesLink ? result.toRealPath().resolve(name).normalize() : result.resolve(name);
    }
    return result;
  }
}
