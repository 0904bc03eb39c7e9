package dev.tidemark.server.state;

import dev.tidemark.protocol.Mutation;
import dev.tidemark.protocol.Mutation.MapOperations;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.server.state.PreparedCommit.DecodedMap;
import dev.tidemark.storage.StoreReader;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** A cursor that passes the logged writes of trees to {@link NodeBatch}es. It decodes lazily. */
final class UnreadWrites {
  private final Iterator<Mutation> mutations;
  private @Nullable DecodedMap map;
  private int nextOperation;

  UnreadWrites(Iterator<Mutation> mutations) {
    this.mutations = mutations;
  }

  /** Returns true once all writes are in a batch, or false if {@code batch} is full. */
  boolean fillBatch(NodeBatch batch, StoreReader store) {
    while (!batch.isFull()) {
      if (map != null) {
        nextOperation = batch.addOperations(map.rootOid(), map.write(), nextOperation);
        map = nextOperation < map.write().operations().getCount() ? map : null;
      } else if (!mutations.hasNext()) {
        return true;
      } else if (mutations.next() instanceof MapOperations operations) {
        nextOperation = 0;
        // An earlier commit that is not applied yet may create the map.
        ObjectKind kind = store.getCurrentKind(operations.oid());
        map = kind.isRoot() && kind != ObjectKind.RUN_ROOT ? DecodedMap.decode(operations) : null;
      }
    }
    return false;
  }
}
