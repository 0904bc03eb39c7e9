package dev.tidemark.benchmark.scenario;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import java.util.Arrays;
import java.util.List;

/**
 * Compares a cache with the database, entry by entry, after an outage. The client must be otherwise
 * idle, because its hit counter tells what was cached.
 *
 * @param unchangedCount the objects that no commit has changed since the cache was filled
 * @param keptCount those of them that the cache still answers
 * @param wrongCount cached answers that differ from a server's
 */
record CacheCensus(long changedCount, long unchangedCount, long keptCount, long wrongCount) {
  /** Examines {@code oids}, all of which the client had loaded at {@code filledTid}. */
  static CacheCensus take(Testbed testbed, TidemarkClient client, long[] oids, long filledTid) {
    long unchangedCount = 0;
    long keptCount = 0;
    long wrongCount = 0;
    try (TidemarkClient reference = testbed.connectUnrecorded();
        ReadTransaction cached = client.beginLatest();
        ReadTransaction truth = reference.beginAt(cached.getSnapshotTid())) {
      truth.setCacheAdmission(false);
      for (int start = 0; start < oids.length; start += LargeCaches.BATCH_OIDS) {
        long[] batch =
            Arrays.copyOfRange(oids, start, Math.min(oids.length, start + LargeCaches.BATCH_OIDS));
        long hitsBefore = client.getStatistics().hitCount();
        List<ObjectVersion> versions = truth.loadVersions(batch);
        for (ObjectVersion version : versions) {
          if (version.startTid() <= filledTid) {
            unchangedCount++;
            long startTid = cached.findCachedStartTid(version.oid());
            wrongCount += startTid != 0 && startTid != version.startTid() ? 1 : 0;
          }
        }
        keptCount += client.getStatistics().hitCount() - hitsBefore;
        // A changed object was not loaded again, so any hit is a stale entry.
        hitsBefore = client.getStatistics().hitCount();
        versions.stream()
            .filter(version -> version.startTid() > filledTid)
            .forEach(version -> cached.findCachedStartTid(version.oid()));
        wrongCount += client.getStatistics().hitCount() - hitsBefore;
      }
    }
    return new CacheCensus(oids.length - unchangedCount, unchangedCount, keptCount, wrongCount);
  }

  void addTo(ScenarioReport.Builder report, String name) {
    report.addFigure(name + ": entries that had changed", (double) changedCount);
    report.addAtLeast(name + ": unchanged entries kept, %", 100.0 * keptCount / unchangedCount, 99);
    report.checkAnswer(wrongCount == 0, name + " held " + wrongCount + " stale entries");
  }
}
