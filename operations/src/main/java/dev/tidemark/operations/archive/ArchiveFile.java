package dev.tidemark.operations.archive;

/** A file that a manifest lists. {@code name} is relative to the manifest. */
public record ArchiveFile(String name, long sizeBytes, long crc32c) {
  public ArchiveFile {
    if (!name.matches("[\\w-][\\w.-]*(/[\\w-][\\w.-]*)*")) {
      throw new IllegalArgumentException("The file name " + name + " is not a plain relative path");
    }
  }
}
