package dev.tidemark.storage;

/**
 * The versions of all objects. The replicated log is its write-ahead log: after a crash it opens
 * with a prefix of whole commits that includes the last {@link #sync}, and the server replays the
 * rest.
 *
 * <p>Its owner passes on only the interface that a component needs. I/O errors are {@link
 * java.io.UncheckedIOException}s.
 */
public interface ObjectStore extends StoreReader, StoreWriter, StoreMaintenance, AutoCloseable {
  @Override
  void close();
}
