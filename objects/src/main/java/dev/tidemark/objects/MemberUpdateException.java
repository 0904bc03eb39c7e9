package dev.tidemark.objects;

import dev.tidemark.client.TidemarkException;

/**
 * The function of {@link IndexedCollection#updateAll} threw for a member, or its result was
 * refused. The cause tells which. That member is unchanged, others may be changed, and the job can
 * be resumed.
 */
public final class MemberUpdateException extends TidemarkException {
  private final long oid;

  MemberUpdateException(String jobName, long oid, Exception cause) {
    super(
        "The job %s stopped at object %s: %s. The results of other members may be saved. Correct the function or the member, and call updateAll again"
            .formatted(jobName, oid, cause),
        cause);
    this.oid = oid;
  }

  public Ref<?> getReference() {
    return new Ref<>(oid);
  }
}
