package dev.tidemark.server.commit.validation;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.storage.ObjectStore;
import org.jspecify.annotations.Nullable;

/**
 * Refuses writes of maps while a standalone server has one copy of their nodes. A replay of the log
 * needs those nodes, so damage to one would lose the writes.
 */
final class NodeMirrorGuard {
  private NodeMirrorGuard() {}

  static @Nullable Refused findRefusal(Footprint footprint, ObjectStore store) {
    if (!store.lacksNodeMirror()
        || footprint.maps().stream().allMatch(map -> map.write().isReadOnly())) {
      return null;
    }
    return new Refused(
        ErrorCode.DISK_FULL,
        "The server has no node mirror, because its disk lacks the space or a write has failed."
            + " Writes of maps resume once it has rebuilt the mirror; its log has the cause");
  }
}
