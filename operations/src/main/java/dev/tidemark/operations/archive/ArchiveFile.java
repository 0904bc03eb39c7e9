package dev.tidemark.operations.archive;

import java.util.regex.Pattern;

/** A file that a manifest lists. {@code name} is relative to the manifest. */
public record ArchiveFile(String name, long sizeBytes, long crc32c) {
  private static final Pattern NAME = Pattern.compile("[\\w-][\\w.-]*(/[\\w-][\\w.-]*)*");

  public ArchiveFile {
    checkName(name);
  }

  public static void checkName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException("The file name " + name + " is not a plain relative path");
    }
  }
}
