package dev.tidemark.server.commit;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Write;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.MapWrite;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * What a vote writes and checks in one map.
 *
 * @param keyIds the {@linkplain KeyOperations#computeKeyId ID} of each operation's key; none if the
 *     vote writes every key
 */
record MapFootprint(long rootOid, boolean uncached, MapWrite write, long[] keyIds) {
  /** Decodes a map write that passed {@link RequestChecks}. */
  static MapFootprint createFromWrite(Write rootWrite) {
    MapWrite write = MapWrite.decode(viewMapWrite(rootWrite));
    KeyOperations operations = write.operations();
    long[] keyIds = new long[write.action() == MapWrite.Action.UPDATE ? operations.getCount() : 0];
    for (int index = 0; index < keyIds.length; index++) {
      keyIds[index] = operations.computeKeyId(rootWrite.oid(), index);
    }
    return new MapFootprint(rootWrite.oid(), rootWrite.isUncachedMapWrite(), write, keyIds);
  }

  static ByteBuffer viewMapWrite(Write write) {
    byte[] envelope = Compression.expand(Objects.requireNonNull(write.envelope()));
    return Envelope.viewData(ByteBuffer.wrap(envelope));
  }

  boolean writesEveryKey() {
    return write.action() != MapWrite.Action.UPDATE;
  }

  /** Returns whether the locks on its operations' keys do not cover all that it depends on. */
  boolean hasRanges() {
    return writesEveryKey() || !write.checks().isEmpty();
  }

  boolean isAddition(int index) {
    return write.operations().getKind(index) == KeyOperations.Kind.ADD;
  }

  /** Returns whether a range of this footprint contains a key that {@code other} writes. */
  boolean dependsOn(MapFootprint other) {
    if (writesEveryKey() || other.writesEveryKey()) {
      return !other.write.isReadOnly();
    }
    for (KeyInterval check : write.checks()) {
      if (other.write.operations().hasKeyIn(check)) {
        return true;
      }
    }
    return false;
  }
}
