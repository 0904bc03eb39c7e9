package dev.tidemark.benchmark.batch;

import dev.tidemark.benchmark.load.ParallelTasks;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;

/**
 * Batches of plain objects, whose bytes follow from their OID and their batch's revision. Each
 * batch belongs to one thread of a job.
 */
final class ObjectBatches {
  private static final int SET_UP_THREADS = 8;

  private final TidemarkClient client;
  private final int batchesPerThread;
  private final int objectsPerBatch;
  private final int objectBytes;
  private final long[] firstOids;
  private final long[] revisions;

  ObjectBatches(
      TidemarkClient client,
      int threadCount,
      int batchesPerThread,
      int objectsPerBatch,
      int objectBytes) {
    this.client = client;
    this.batchesPerThread = batchesPerThread;
    this.objectsPerBatch = objectsPerBatch;
    this.objectBytes = objectBytes;
    firstOids = new long[threadCount * batchesPerThread];
    revisions = new long[firstOids.length];
    ParallelTasks.runAll(
        SET_UP_THREADS,
        firstOids.length,
        (_, batchIndex) -> {
          firstOids[batchIndex] = client.allocateOids(objectsPerBatch);
          client.run(
              (Transaction tx) -> {
                for (long oid : listOids(batchIndex)) {
                  tx.create(oid, createData(oid, 0));
                }
              });
        });
  }

  int chooseBatch(int threadIndex) {
    return threadIndex * batchesPerThread + ThreadLocalRandom.current().nextInt(batchesPerThread);
  }

  /** Stores the next revision, and returns the number of objects. */
  int rewriteBatch(int batchIndex) {
    client.run(
        (Transaction tx) -> {
          for (long oid : listOids(batchIndex)) {
            tx.store(oid, createData(oid, revisions[batchIndex] + 1));
          }
        });
    revisions[batchIndex]++;
    return objectsPerBatch;
  }

  /** Loads and checks a batch without admitting it to the cache. Returns the number of objects. */
  int verifyBatch(int batchIndex) {
    long[] oids = listOids(batchIndex);
    try (ReadTransaction tx = client.beginRead()) {
      tx.setCacheAdmission(false);
      List<byte[]> values = tx.loadAll(oids);
      for (int index = 0; index < oids.length; index++) {
        BatchJob.checkAnswer(
            Arrays.equals(values.get(index), createData(oids[index], revisions[batchIndex])),
            "OID " + oids[index] + " differs from its revision " + revisions[batchIndex]);
      }
    }
    return oids.length;
  }

  void verifyAllBatches() {
    ParallelTasks.runAll(
        SET_UP_THREADS, firstOids.length, (_, batchIndex) -> verifyBatch(batchIndex));
  }

  private long[] listOids(int batchIndex) {
    return LongStream.range(0, objectsPerBatch)
        .map(offset -> firstOids[batchIndex] + offset)
        .toArray();
  }

  /** Half of the bytes are random, and the others are zero. */
  private byte[] createData(long oid, long revision) {
    SplittableRandom random = new SplittableRandom((oid << 24) + revision);
    ByteBuffer data = ByteBuffer.allocate(objectBytes);
    while (data.position() + Long.BYTES <= objectBytes / 2) {
      data.putLong(random.nextLong());
    }
    return data.array();
  }
}
