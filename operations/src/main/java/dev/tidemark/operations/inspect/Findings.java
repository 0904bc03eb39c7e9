package dev.tidemark.operations.inspect;

import java.util.List;
import java.util.stream.Stream;

/**
 * The result of verifying the OIDs up to {@code endOid}, which is exclusive.
 *
 * @param sizeBytes of one server's versions
 * @param problems describes the first 100 of {@code problemCount}
 */
record Findings(
    long endOid, long objectCount, long sizeBytes, long problemCount, List<String> problems) {
  private static final int MAX_LISTED_PROBLEMS = 100;

  static Findings createEmpty(long endOid) {
    return new Findings(endOid, 0, 0, 0, List.of());
  }

  /** Adds the findings of the following range. */
  Findings appendRange(Findings next) {
    return new Findings(
        next.endOid,
        objectCount + next.objectCount,
        sizeBytes + next.sizeBytes,
        problemCount + next.problemCount,
        Stream.concat(problems.stream(), next.problems.stream())
            .limit(MAX_LISTED_PROBLEMS)
            .toList());
  }
}
