package dev.tidemark.testkit.simulation;

import dev.tidemark.server.state.CheckpointCodec;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.MemoryChangeLog;
import dev.tidemark.storage.MemoryObjectStore;
import java.util.UUID;

/** What a server stores apart from its log. */
record StoredState(MemoryObjectStore store, MemoryChangeLog changeLog, byte[] checkpoint) {
  static StoredState createEmpty(UUID databaseId) {
    return create(new MemoryObjectStore(), ReplicatedState.createEmpty(databaseId));
  }

  /** Returns the first state of a cluster. */
  static StoredState create(MemoryObjectStore store, ReplicatedState state) {
    return new StoredState(
        store, new MemoryChangeLog(state.getLastTid()), CheckpointCodec.encode(state));
  }

  StoredState createCopy() {
    return new StoredState(store.createCopy(), changeLog.createCopy(), checkpoint);
  }

  StoredState withCheckpoint(ReplicatedState state) {
    return new StoredState(store, changeLog, CheckpointCodec.encode(state));
  }

  ReplicatedState readCheckpoint() {
    return CheckpointCodec.decode(checkpoint);
  }
}
