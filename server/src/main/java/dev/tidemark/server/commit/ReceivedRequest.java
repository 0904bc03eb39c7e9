package dev.tidemark.server.commit;

import dev.tidemark.protocol.Message.PrimaryRequest;
import dev.tidemark.protocol.RequestSize;
import dev.tidemark.server.commit.spool.SpoolBuffer;
import dev.tidemark.server.commit.validation.DecodedRequest;
import org.jspecify.annotations.Nullable;

/**
 * A request on its way to the primary, with its space in the spool. One thread uses it at a time,
 * and its last user releases it.
 *
 * @param header the whole message, or its outline if it is {@code encoded}
 * @param encoded the bytes of a request that is too large to wait in decoded form
 * @param decoded the result of the checks, if a small request has had them
 * @param releaser frees its space in the spool
 */
record ReceivedRequest(
    PrimaryRequest header,
    RequestSize size,
    @Nullable SpoolBuffer encoded,
    @Nullable DecodedRequest decoded,
    Runnable releaser) {
  /** Wraps a request that is not in the spool: one of a fixed size, or the primary's own. */
  static ReceivedRequest createUncharged(PrimaryRequest message, @Nullable DecodedRequest decoded) {
    return new ReceivedRequest(message, RequestSize.measure(message), null, decoded, () -> {});
  }

  void release() {
    releaser.run();
  }
}
