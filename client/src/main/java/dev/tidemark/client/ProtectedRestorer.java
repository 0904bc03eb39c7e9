package dev.tidemark.client;

/** For the typed layer only. Undoes the writes of the parts of indexed collections (M7). */
public interface ProtectedRestorer {
  /** Refuses every such undo. */
  ProtectedRestorer NONE =
      (current, _) -> {
        throw new UndoRefusedException(
            "the commits wrote an indexed collection. Call ObjectDatabase.undoCommits, which keeps its indexes exact",
            current.oid());
      };

  /** Replaces {@code current} with {@code target}. At least one exists and is protected. */
  void restoreObject(ObjectVersion current, ObjectVersion target);

  /** Follows the last {@link #restoreObject}. */
  default void completeWrites() {}
}
