package dev.tidemark.client.internal;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.UndoRefusedException;
import dev.tidemark.protocol.TypedData;
import java.nio.ByteBuffer;
import java.util.Objects;

/** Its part of an undo: headers, and indexed collections (M7). */
public interface ProtectedRestorer {
  /** Refuses every such undo. */
  ProtectedRestorer NONE =
      (current, _) -> {
        throw new UndoRefusedException(
            "the commits wrote an indexed collection. Call ObjectDatabase.undoCommits, which keeps its indexes exact",
            current.oid());
      };

  /**
   * Returns the version that an undo stores in place of {@code target}, protected or not. {@code
   * last} is the object's newest version that exists. Both have data. The default cannot edit a
   * header, so it refuses to drop a type from which feeds would have to report the object's
   * removal.
   */
  default ObjectVersion adaptTarget(ObjectVersion last, ObjectVersion target) {
    if (TypedData.haveDifferentTypes(
        ByteBuffer.wrap(Objects.requireNonNull(last.data())),
        ByteBuffer.wrap(Objects.requireNonNull(target.data())))) {
      throw new UndoRefusedException(
          "the commits changed the type of an object. Call ObjectDatabase.undoCommits, which tells the feeds of that type",
          target.oid());
    }
    return target;
  }

  /** Replaces {@code current} with {@code target}. At least one exists and is protected. */
  void restoreObject(ObjectVersion current, ObjectVersion target);

  /** Follows the last {@link #restoreObject}. */
  default void completeWrites() {}
}
