package dev.tidemark.server.commit;

import dev.tidemark.protocol.Message.Vote;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Bounds the memory of the votes and reservations that a server has received and not answered.
 * Thread-safe.
 *
 * <p>Small, announced and oversized requests are counted apart, so that no class shuts another out.
 * So are votes that consume a reservation, for which the others may be waiting. {@link
 * UploadPermits} normally keep the large classes within these bounds.
 */
final class RequestAdmission {
  static final int REFUSED = -1;

  private final CommitMemory memory;
  private final AtomicLongArray heldBytes = new AtomicLongArray(2 * CommitMemory.SIZE_CLASS_COUNT);

  RequestAdmission(CommitMemory memory) {
    this.memory = memory;
  }

  /** Returns the class in which {@code request} is now counted, or {@link #REFUSED}. */
  int acquire(ReceivedRequest request) {
    long poolBytes = memory.getPoolBytes();
    long costBytes = request.getCostBytes();
    int sizeClass = memory.getSizeClass(costBytes);
    boolean reserved = request.getMessage() instanceof Vote vote && vote.reservationId() != 0;
    int index = 2 * sizeClass + (reserved ? 1 : 0);
    // Finishes, aborts, releases, queries and barriers free resources or keep leases.
    if (heldBytes.getAndAdd(index, request.getHeldBytes()) > poolBytes && costBytes > 0) {
      release(request, index);
      return REFUSED;
    }
    return index;
  }

  void release(ReceivedRequest request, int index) {
    heldBytes.addAndGet(index, -request.getHeldBytes());
  }
}
