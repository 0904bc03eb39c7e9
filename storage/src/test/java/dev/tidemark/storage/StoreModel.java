package dev.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.protocol.Version;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** Generates commits and knows, independently of any store, what each load must return. */
public final class StoreModel {
  private final RandomGenerator random;
  private final long[] oids;
  private final int maxDataBytes;
  private final NavigableMap<Long, List<WholeVersion>> commits =
      new TreeMap<>(Map.of(0L, List.of()));
  private final Map<Long, NavigableMap<Long, WholeVersion>> versions = new HashMap<>();

  /** Uses {@code objectCount} OIDs: mostly dense, some sparse, and the two extremes. */
  public StoreModel(long seed, int objectCount, int maxDataBytes) {
    random = new SplittableRandom(seed);
    this.maxDataBytes = maxDataBytes;
    oids =
        LongStream.range(0, objectCount)
            .map(index -> index % 20 == 19 ? index << 20 : index)
            .toArray();
    oids[objectCount - 1] = Limits.MAX_OID;
    Arrays.stream(oids).forEach(oid -> versions.put(oid, new TreeMap<>()));
  }

  public long getLastTid() {
    return commits.lastKey();
  }

  /** Applies {@code commitCount} new commits with skewed OIDs. */
  public void applyCommits(ObjectStore store, int commitCount) {
    for (int index = 0; index < commitCount; index++) {
      long tid = getLastTid() + 1 + random.nextInt(3);
      Map<Long, WholeVersion> writes = new TreeMap<>();
      for (int count = random.nextInt(1, 8); count > 0; count--) {
        long oid = oids[(int) (oids.length * Math.pow(random.nextDouble(), 2))];
        byte[] data = new byte[random.nextInt(maxDataBytes)];
        random.nextBytes(data);
        boolean delete = !versions.get(oid).isEmpty() && random.nextInt(20) == 0;
        writes.put(
            oid,
            WholeVersion.fromEnvelope(oid, delete ? null : Envelope.encode(data, new long[0])));
      }
      writes.forEach((oid, write) -> versions.get(oid).put(tid, write));
      commits.put(tid, List.copyOf(writes.values()));
      store.apply(tid, commits.get(tid));
    }
  }

  /** Applies the commits that {@code store} lacks, as a server does after a crash. */
  public void replayCommits(ObjectStore store) {
    commits.tailMap(store.getLastTid(), false).forEach(store::apply);
  }

  /** Checks that {@code store} holds a prefix of whole commits, at snapshots from the horizon. */
  public void verifyStore(ObjectStore store, long horizonTid) {
    long lastTid = store.getLastTid();
    assertThat(commits).containsKey(lastTid);
    long oldestTid = Math.min(horizonTid, lastTid);
    for (long oid : oids) {
      NavigableMap<Long, WholeVersion> history = versions.get(oid).headMap(lastTid, true);
      for (long snapshotTid :
          new long[] {oldestTid, random.nextLong(oldestTid, lastTid + 1), lastTid}) {
        Map.Entry<Long, WholeVersion> expected = history.floorEntry(snapshotTid);
        Version version = store.load(oid, snapshotTid);
        assertThat(version.startTid()).isEqualTo(expected == null ? 0 : expected.getKey());
        assertThat(version.endTid())
            .isEqualTo(Objects.requireNonNullElse(history.higherKey(snapshotTid), Version.OPEN));
        byte[] envelope = expected == null ? null : expected.getValue().envelope();
        assertThat(Arrays.equals(version.envelope(), envelope)).as("bytes of OID %d", oid).isTrue();
      }
      Map.Entry<Long, WholeVersion> current = history.lastEntry();
      long sign = current != null && current.getValue().envelope() == null ? -1 : 1;
      assertThat(store.getCurrentTid(oid)).isEqualTo(current == null ? 0 : sign * current.getKey());
    }
  }
}
