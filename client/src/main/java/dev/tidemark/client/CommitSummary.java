package dev.tidemark.client;

/**
 * One commit, with what it wrote. Each array ascends.
 *
 * @param objectOids the objects that it created, changed or deleted
 * @param mapRootOids the maps that it wrote, indexes included
 * @param addedReferences the objects to which it added a reference, except those that it stored. It
 *     may include the targets of references that it kept
 */
public record CommitSummary(
    CommitDetails details, long[] objectOids, long[] mapRootOids, long[] addedReferences) {
  public long getTid() {
    return details.tid();
  }
}
