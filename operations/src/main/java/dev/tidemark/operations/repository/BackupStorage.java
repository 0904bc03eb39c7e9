package dev.tidemark.operations.repository;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The files of a backup, in a directory or under a prefix of an S3 bucket. Names are relative and
 * use slashes. A write is durable when it returns, and a read then shows what is stored, not what a
 * cache has kept. Thread-safe.
 */
public interface BackupStorage extends AutoCloseable {
  /** Writes the content of a new file. It may close {@code output}. */
  interface ContentWriter {
    void writeTo(OutputStream output) throws IOException;
  }

  /** The content of a replaceable file, and a tag that changes with it. */
  record Revision(byte[] content, String tag) {}

  /** An unfinished write of a file. */
  interface Upload {
    String getName();

    /** Frees its space. The write fails, unless it has ended. */
    void abortUpload() throws IOException;
  }

  /** Returns the path or URL of {@code name} for messages; of the whole backup if it is empty. */
  String formatLocation(String name);

  /** Returns whether this is an object store, which has no locks and charges for reads. */
  boolean isRemote();

  /**
   * Creates the location if it is missing, and excludes other writers unless it {@link #isRemote}.
   */
  void prepareForWriting() throws IOException;

  /** Creates a file with a name that was never used. After a failure, a part of it may remain. */
  void writeFile(String name, ContentWriter writer) throws IOException;

  /**
   * Opens a file.
   *
   * @throws NoSuchFileException if it does not exist
   */
  InputStream openFile(String name) throws IOException;

  /** Returns the size of each file, by its name. */
  Map<String, Long> listFiles() throws IOException;

  /** Deletes a file, if it exists. */
  void deleteFile(String name) throws IOException;

  /** Returns the unfinished writes, which take space although {@link #listFiles} omits them. */
  List<Upload> listUploads() throws IOException;

  /** Returns whether a marker or another small file exists. */
  boolean fileExists(String name) throws IOException;

  /** Atomically creates a file whose content has no meaning. Returns false if it exists. */
  boolean tryCreateMarker(String name) throws IOException;

  @Nullable Revision findRevision(String name) throws IOException;

  /**
   * For the writer: atomically replaces a file that has {@code expectedTag}, or creates a missing
   * one if that is null.
   *
   * @return the new tag, or null if the condition does not hold
   */
  @Nullable String tryReplaceFile(String name, byte[] content, @Nullable String expectedTag)
      throws IOException;

  /**
   * Locks {@code name} until the result is closed or the process ends. A storage without locks
   * grants every request.
   *
   * @return null if another holder has the lock
   */
  @Nullable Closeable tryLock(String name);

  @Override
  void close();
}
