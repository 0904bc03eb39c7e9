package dev.tidemark.server.state;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation;
import dev.tidemark.protocol.Mutation.MapOperations;
import dev.tidemark.tree.MapWrite;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The first stage of apply: the work on a commit that needs no state, so any thread may do it.
 *
 * @param maps the decoded operations of the commit's first maps. Those of a large commit's other
 *     maps are decoded one at a time, which bounds its memory
 */
public record PreparedCommit(Command.Commit commit, List<DecodedMap> maps) {
  private static final int MAX_MAP_COUNT = 256;
  private static final int MAX_EXPANDED_BYTES = 1 << 20;

  /** The operations of one commit on the map whose root is {@code rootOid}. */
  public record DecodedMap(long rootOid, boolean uncached, MapWrite write) {
    static DecodedMap decode(MapOperations mutation) {
      byte[] envelope = Compression.expand(mutation.envelope());
      return new DecodedMap(
          mutation.oid(),
          mutation.isUncached(),
          MapWrite.decode(Envelope.viewData(ByteBuffer.wrap(envelope))));
    }
  }

  public static PreparedCommit prepareCommit(Command.Commit commit) {
    List<DecodedMap> maps = new ArrayList<>();
    long expandedBytes = 0;
    for (Mutation mutation : commit.mutations()) {
      if (mutation instanceof MapOperations operations) {
        expandedBytes += Compression.getExpandedBytes(operations.envelope());
        if (maps.size() == MAX_MAP_COUNT || expandedBytes > MAX_EXPANDED_BYTES) {
          break;
        }
        maps.add(DecodedMap.decode(operations));
      }
    }
    return new PreparedCommit(commit, maps);
  }
}
