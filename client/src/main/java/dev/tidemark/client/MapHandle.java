package dev.tidemark.client;

import dev.tidemark.protocol.Limits;
import dev.tidemark.tree.NodeLimits;

/**
 * Names a map of byte keys, whose operations the servers apply. It never changes. An object that
 * stores it lists {@code rootOid} among its references.
 *
 * @param maxNodeBytes the limit on the total size of a node's entries, from 256 to 65,536. A key
 *     can have an eighth of that, and an entry a quarter
 * @param uncached whether servers answer every read, and clients cache no node
 */
public record MapHandle(long rootOid, int maxNodeBytes, boolean uncached) {
  /** Names a cached map. */
  public MapHandle(long rootOid, int maxNodeBytes) {
    this(rootOid, maxNodeBytes, false);
  }

  public MapHandle {
    Limits.checkOid(rootOid);
    NodeLimits.checkNodeBytes(maxNodeBytes);
  }
}
