package dev.tidemark.server.commit;

import dev.tidemark.protocol.Message.PrimaryRequest;
import dev.tidemark.protocol.RequestSize;
import dev.tidemark.server.commit.spool.Spool;
import dev.tidemark.server.commit.spool.SpoolBuffer;
import dev.tidemark.server.commit.validation.CommitCost;
import dev.tidemark.server.commit.validation.DecodedRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request on its way to the primary, with its space in the spool. One thread uses it at a time,
 * and its last user releases it.
 *
 * @param header the whole message, or its outline if it is {@code encoded}
 * @param encoded the bytes of a request that is too large to wait in decoded form
 * @param decoded the result of the checks, if a small request has had them
 * @param messageBytes the heap that it has in the spool, unless it is {@code encoded}
 * @param releaser frees its space in the spool
 */
record ReceivedRequest(
    PrimaryRequest header,
    RequestSize size,
    @Nullable SpoolBuffer encoded,
    @Nullable DecodedRequest decoded,
    long messageBytes,
    Runnable releaser) {
  /** Wraps a request that is not in the spool: one of a fixed size, or the primary's own. */
  static ReceivedRequest createUncharged(PrimaryRequest message, @Nullable DecodedRequest decoded) {
    return new ReceivedRequest(message, RequestSize.measure(message), null, decoded, 0, () -> {});
  }

  /**
   * Checks a small request, and returns the one that replaces it, or null if the spool is full. The
   * server must have applied a vote's snapshot.
   *
   * @param chargedBytes the heap that this request has in the spool
   */
  @Nullable ReceivedRequest tryDecode(CommitContext context, long ownerId, long chargedBytes) {
    DecodedRequest result =
        DecodedRequest.decode(
            header, size, context.validation(), context.environment().log().getClusterKind());
    long heapBytes =
        result.locks() == null
            ? CommitCost.computeHeapBytes(size, List.of())
            : result.heapBytes() + result.locks().estimateTableBytes();
    return tryCharge(context.spool(), ownerId, heapBytes - chargedBytes, result);
  }

  /** Returns a replacement that has {@code addedBytes} more of heap, or null if they do not fit. */
  @Nullable ReceivedRequest tryCharge(
      Spool spool, long ownerId, long addedBytes, @Nullable DecodedRequest result) {
    if (!spool.tryChargeHeap(ownerId, addedBytes)) {
      return null;
    }
    return new ReceivedRequest(
        header,
        size,
        null,
        result,
        messageBytes + addedBytes,
        () -> {
          spool.releaseHeap(ownerId, addedBytes);
          releaser.run();
        });
  }

  ReceivedRequest withDecoded(DecodedRequest result) {
    return new ReceivedRequest(header, size, encoded, result, messageBytes, releaser);
  }

  void release() {
    releaser.run();
  }
}
