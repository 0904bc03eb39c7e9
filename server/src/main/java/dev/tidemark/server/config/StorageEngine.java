package dev.tidemark.server.config;

import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.RocksObjectStore;
import dev.tidemark.storage.segment.SegmentObjectStore;
import java.nio.file.Path;

/** The implementations of {@link ObjectStore}. All members of a cluster use the same one. */
public enum StorageEngine {
  ROCKSDB,
  SEGMENTS;

  public ObjectStore openStore(Path directory) {
    return switch (this) {
      case ROCKSDB -> RocksObjectStore.open(directory);
      case SEGMENTS -> SegmentObjectStore.open(directory);
    };
  }
}
