package dev.tidemark.operations.backup;

import dev.tidemark.operations.archive.ArchiveFile;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * How far the comparison of a backup's checksums has come. Files are read in the cyclic order of
 * their names' hashes, and the position advances at least with the time. So neither the size of a
 * backup nor its growth delays the turn of a file.
 *
 * @param hash the next sample starts after it
 * @param timeMicros the wall clock up to which the elapsed time has been accounted for
 */
record CheckPosition(long hash, long timeMicros) {
  private static final long MAX_HASH = Long.MAX_VALUE;

  /** The files to read, and the position after them. */
  record Sample(List<ArchiveFile> files, CheckPosition end) {}

  /**
   * Selects the files that are due at {@code nowMicros} if a cycle takes {@code period}, and the
   * following ones until the sample has {@code minBytes}.
   */
  Sample selectSample(List<ArchiveFile> files, long minBytes, Duration period, long nowMicros) {
    double elapsedCycles =
        (double) (nowMicros - timeMicros) / TimeUnit.MICROSECONDS.convert(period);
    long distance = (long) (Math.clamp(elapsedCycles, 0, 1) * MAX_HASH);
    record Candidate(ArchiveFile file, long distance) {}
    List<Candidate> ordered =
        files.stream()
            .map(file -> new Candidate(file, (computeHash(file) - hash - 1) & MAX_HASH))
            .sorted(Comparator.comparingLong(Candidate::distance))
            .toList();
    int count = 0;
    for (long sizeBytes = 0;
        count < ordered.size() && (sizeBytes < minBytes || ordered.get(count).distance <= distance);
        count++) {
      sizeBytes += ordered.get(count).file.sizeBytes();
    }
    long endDistance = count == 0 ? distance : Math.max(distance, ordered.get(count - 1).distance);
    return new Sample(
        ordered.subList(0, count).stream().map(Candidate::file).toList(),
        new CheckPosition((hash + endDistance + 1) & MAX_HASH, nowMicros));
  }

  private static long computeHash(ArchiveFile file) {
    return UUID.nameUUIDFromBytes(file.name().getBytes(StandardCharsets.UTF_8))
        .getMostSignificantBits();
  }
}
