package dev.tidemark.agent;

import dev.tidemark.client.UnavailableException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Charges the arrays of one request to the {@link VoteMemory} before it allocates them. After a
 * refusal it skips their bytes and returns empty arrays, so that the stream stays aligned.
 */
final class ChargedReader {
  private final WorkerChannel channel;
  private final VoteMemory.Charge charge;
  private @Nullable RuntimeException refusal;

  ChargedReader(WorkerChannel channel, VoteMemory.Charge charge) {
    this.channel = channel;
    this.charge = charge;
  }

  /** Returns false from the first refusal on. */
  boolean tryCharge(int objectCount, long dataBytes) throws InterruptedException {
    if (refusal == null) {
      try {
        charge.addBytes(VoteMemory.estimateHeapBytes(objectCount, dataBytes));
      } catch (UnavailableException | IllegalArgumentException e) {
        refusal = e;
      }
    }
    return refusal == null;
  }

  byte[] readBytes(int length) throws IOException, InterruptedException {
    return chargeOrSkip(length) ? channel.readExactBytes(length) : new byte[0];
  }

  long[] readLongs(int count) throws IOException, InterruptedException {
    return chargeOrSkip((long) Long.BYTES * count) ? channel.readLongs(count) : new long[0];
  }

  /** Ends the request, and throws its refusal, if any. */
  void complete() {
    if (refusal != null) {
      throw refusal;
    }
    charge.markComplete();
  }

  private boolean chargeOrSkip(long byteCount) throws IOException, InterruptedException {
    boolean isCharged = tryCharge(0, byteCount);
    if (!isCharged) {
      channel.in.skipNBytes(byteCount);
    }
    return isCharged;
  }
}
