package dev.tidemark.benchmark.command;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.References;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.protocol.ErrorCode;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Commits that race a garbage collection. Each thread points its slot to a new chain of objects, or
 * to one that it has dropped. The second either is refused, or must find the whole chain.
 */
final class RelinkingLoad {
  private static final int THREAD_COUNT = 4;
  private static final int CHAIN_OBJECTS = 3;
  private static final Duration THINK_TIME = Duration.ofMillis(2);
  private static final byte[] DATA = {1};

  private final TidemarkClient client;
  private final long[] slotOids;
  private final Recorder latencies = new Recorder(3);
  private final LongAdder refusedCount = new LongAdder();
  private List<CompletableFuture<Long>> errorCounts = List.of();
  private volatile boolean stopping;

  RelinkingLoad(TidemarkClient client) {
    this.client = client;
    slotOids =
        LongStream.generate(() -> client.run(writer -> writer.create(DATA, References.of())))
            .limit(THREAD_COUNT)
            .toArray();
  }

  LongStream streamSlotOids() {
    return LongStream.of(slotOids);
  }

  void start() {
    errorCounts =
        streamSlotOids()
            .mapToObj(
                oid ->
                    CompletableFuture.supplyAsync(
                        () -> relinkSlot(oid), Thread::startVirtualThread))
            .toList();
  }

  /** Returns the latencies of the commits since the last call, in microseconds. */
  Histogram takeLatencies() {
    return latencies.getIntervalHistogram();
  }

  long getRefusedCount() {
    return refusedCount.sum();
  }

  /** Returns how often a linked chain lacked an object. */
  long stopAndCountErrors() {
    stopping = true;
    return errorCounts.stream().mapToLong(CompletableFuture::join).sum();
  }

  private long relinkSlot(long slotOid) {
    SplittableRandom random = new SplittableRandom(slotOid);
    LongList chainOids = new LongArrayList();
    long errorCount = 0;
    while (!stopping) {
      long startNanos = System.nanoTime();
      if (chainOids.isEmpty() || random.nextBoolean()) {
        chainOids.add(linkNewChain(slotOid));
        latencies.recordValue((System.nanoTime() - startNanos) / 1000);
      } else {
        linkDroppedChain(slotOid, chainOids.getLong(random.nextInt(chainOids.size())));
      }
      LockSupport.parkNanos(THINK_TIME.toNanos());
      errorCount += client.read(snapshot -> countChain(snapshot, slotOid)) == CHAIN_OBJECTS ? 0 : 1;
    }
    return errorCount;
  }

  private long linkNewChain(long slotOid) {
    return client.run(
        writer -> {
          long oid = writer.create(DATA, References.of());
          for (int count = 1; count < CHAIN_OBJECTS; count++) {
            oid = writer.create(DATA, oid);
          }
          writer.store(slotOid, DATA, oid);
          return oid;
        });
  }

  private void linkDroppedChain(long slotOid, long chainOid) {
    try {
      client.run(writer -> writer.store(slotOid, DATA, chainOid));
    } catch (RefusedException refusal) {
      if (refusal.getCode() != ErrorCode.DANGLING_REFERENCE) {
        throw refusal;
      }
      refusedCount.increment();
    }
  }

  private static int countChain(ReadTransaction snapshot, long slotOid) {
    int count = 0;
    for (long[] next = snapshot.loadVersion(slotOid).referencedOids(); next.length > 0; ) {
      ObjectVersion version = snapshot.loadVersion(next[0]);
      count += version.exists() ? 1 : 0;
      next = version.referencedOids();
    }
    return count;
  }
}
