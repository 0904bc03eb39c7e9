package dev.tidemark.server.commit;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Units;
import dev.tidemark.protocol.VoteCost;
import org.jspecify.annotations.Nullable;

/** The shares of a server's heap that commits may take, in the units of {@link VoteCost}. */
record CommitMemory(long heapBytes) {
  /** A commit is reassembled, decoded, logged and staged while others wait for their turn. */
  private static final int HEAP_BYTES_PER_COMMIT_BYTE = 7;

  private static final int HEAP_BYTES_PER_POOL_BYTE = 32;
  private static final long MAX_POOL_BYTES = 128L << 20;

  /** Returns the cost of the largest commit. */
  long getMaxCommitBytes() {
    return heapBytes / HEAP_BYTES_PER_COMMIT_BYTE;
  }

  /** Returns what the open votes may cost together. One that costs more is counted apart. */
  long getPoolBytes() {
    return Math.min(MAX_POOL_BYTES, heapBytes / HEAP_BYTES_PER_POOL_BYTE);
  }

  /** Returns the permanent refusal of a commit that costs {@code costBytes}, or null if it fits. */
  @Nullable Refused findRefusal(long costBytes) {
    return costBytes <= getMaxCommitBytes()
        ? null
        : new Refused(
            ErrorCode.INVALID_REQUEST,
            "The commit needs %s of memory; the limit is %s with a server heap of %s. Use several commits, or start every server with -Xmx%sm or more"
                .formatted(
                    Units.formatBytes(costBytes),
                    Units.formatBytes(getMaxCommitBytes()),
                    Units.formatBytes(heapBytes),
                    // Some collectors report a little less than -Xmx.
                    Math.ceilDiv(costBytes * (HEAP_BYTES_PER_COMMIT_BYTE + 1), 1 << 20)));
  }
}
