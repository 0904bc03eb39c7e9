package dev.tidemark.server.commit;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Write;
import dev.tidemark.tree.MapChanges;
import dev.tidemark.tree.TreeEntry;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;

/** Measures the CPU time of a vote's checks, and of its locks and the memory of keys. */
public final class KeyValidationCost {
  private static final int VOTES_IN_FLIGHT = 16;
  private static final int BATCH_VOTES = 64;
  private static final long[] NONE = {};

  private record Open(Footprint footprint, LockTable.Request locks) {}

  private final LockTable table = new LockTable();
  private final RecentKeys recentKeys = new RecentKeys(64 << 20, 64 << 20);
  private final Queue<Open> open = new ArrayDeque<>();
  private long lastTid = VOTES_IN_FLIGHT;

  public static void main(String[] arguments) {
    for (int keyCount : new int[] {250, 0}) {
      SplittableRandom random = new SplittableRandom(1);
      List<Vote> votes = new ArrayList<>();
      for (int index = 0; index < 4096; index++) {
        votes.add(createVote(random, index, keyCount));
      }
      KeyValidationCost cost = new KeyValidationCost();
      for (int round = 0; round < 4; round++) {
        cost.measureRound(votes, keyCount, round > 0);
      }
    }
  }

  private void measureRound(List<Vote> votes, int keyCount, boolean printed) {
    int voteCount = keyCount > 0 ? 20_480 : 1_024_000;
    long receiverNanos = 0;
    long commitNanos = 0;
    Footprint[] batch = new Footprint[BATCH_VOTES];
    for (int first = 0; first < voteCount; first += BATCH_VOTES) {
      long startNanos = getCpuNanos();
      for (int index = 0; index < BATCH_VOTES; index++) {
        Vote vote = votes.get((first + index) % votes.size());
        List<MapFootprint> maps = new ArrayList<>(0);
        if (RequestChecks.findError(vote, maps) != null) {
          throw new IllegalStateException("A vote is malformed");
        }
        batch[index] = Footprint.createFromVote(vote, maps, true);
      }
      long preparedNanos = getCpuNanos();
      for (Footprint footprint : batch) {
        runVote(footprint);
      }
      receiverNanos += preparedNanos - startNanos;
      commitNanos += getCpuNanos() - preparedNanos;
    }
    long unitCount = (long) voteCount * Math.max(1, keyCount);
    if (printed) {
      System.out.printf(
          "ns per %s: receiving thread %d, commit thread %d%n",
          keyCount > 0 ? "key" : "plain vote", receiverNanos / unitCount, commitNanos / unitCount);
    }
  }

  private void runVote(Footprint footprint) {
    LockTable.Request locks = new LockTable.Request(footprint.locks(), false, () -> {}, () -> {});
    table.acquire(locks);
    for (MapFootprint map : footprint.maps()) {
      if (recentKeys.findConflictTid(map, lastTid - VOTES_IN_FLIGHT) != 0) {
        throw new IllegalStateException("The votes share a key");
      }
    }
    open.add(new Open(footprint, locks));
    if (open.size() > VOTES_IN_FLIGHT) {
      Open applied = open.remove();
      lastTid++;
      applied.footprint().maps().forEach(map -> recentKeys.recordWrite(lastTid, map));
      table.release(applied.locks());
    }
  }

  /** Returns the postings of one article, or without keys an edit of two objects. */
  private static Vote createVote(SplittableRandom random, int article, int keyCount) {
    List<Write> writes = new ArrayList<>();
    if (keyCount > 0) {
      MapChanges changes = new MapChanges(4096);
      while (changes.getOperationCount() < keyCount) {
        String key = "w%d/%012d".formatted(random.nextInt(100_000), article);
        changes.put(TreeEntry.ofKey(key.getBytes(StandardCharsets.UTF_8)));
      }
      byte[] data = changes.createWrite(false).encode();
      byte[] envelope = Envelope.encode(ObjectKind.MAP_WRITE, data, NONE, true);
      writes.add(new Write(1, Write.BLIND, Compression.compress(envelope)));
    } else {
      for (int index = 0; index < 2; index++) {
        writes.add(new Write(2L * article + index, 1, Envelope.encode(new byte[100], NONE)));
      }
    }
    return new Vote(
        new CommitId(1, 1, article), 1, writes, NONE, NONE, NONE, false, "", "", new byte[0], 0, true);
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
