package dev.tidemark.benchmark.load;

import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.driver.DriverClient;
import dev.tidemark.benchmark.workload.Dataset;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.testkit.checker.HistoryRecorder;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Creates the dataset, or finds an earlier one through its descriptor in the root object. A
 * database whose root holds anything else is left untouched.
 *
 * <pre>
 * descriptor: magic:8  version:4  firstOid:8  objectCount:4  sizeFactor:8
 * </pre>
 */
public final class Population {
  private static final long ROOT_OID = 0;
  private static final long MAGIC = 0x544d_4245_4e43_4821L;
  private static final int FORMAT_VERSION = 1;
  private static final int DESCRIPTOR_BYTES = 32;
  private static final int CLIENT_COUNT = 8;
  private static final int WORKERS_PER_CLIENT = 2;
  private static final int COMMIT_BYTES = 1 << 20;
  private static final int COMMIT_OBJECTS = 4000;

  private Population() {}

  /** Returns the database's dataset, or empty if it has none. */
  public static Optional<Dataset> findDataset(Driver driver) {
    return findRoot(driver).map(Population::decodeDescriptor);
  }

  /** Returns the root object, which every database in use has. */
  public static Optional<byte[]> findRoot(Driver driver) {
    AtomicReference<byte @Nullable []> root = new AtomicReference<>();
    try (DriverClient client = driver.connect("descriptor", Fleet.MIN_CACHE_BYTES)) {
      client.readLatest(snapshot -> root.set(snapshot.loadAll(new long[] {ROOT_OID}).getFirst()));
    }
    return Optional.ofNullable(root.get());
  }

  public static Dataset requireDataset(Driver driver) {
    return findDataset(driver)
        .orElseThrow(
            () ->
                new CommandException(
                    ExitCode.USAGE, "The database is empty; run bench --populate-only first"));
  }

  /** Creates and records every object, then the descriptor. */
  public static Dataset populate(
      Driver driver,
      HistoryRecorder recorder,
      int objectCount,
      double sizeFactor,
      Consumer<String> log) {
    try (DriverClient client = driver.connect("descriptor", Fleet.MIN_CACHE_BYTES)) {
      Dataset dataset = new Dataset(client.allocateOids(objectCount), objectCount, sizeFactor);
      long[] boundaries = splitIntoCommits(dataset);
      Progress progress = new Progress("populating objects", objectCount, log);
      try (Fleet fleet =
          new Fleet(driver, recorder, dataset, "loader", 0, CLIENT_COUNT, Fleet.MIN_CACHE_BYTES)) {
        ParallelTasks.runAll(
            CLIENT_COUNT * WORKERS_PER_CLIENT,
            boundaries.length - 1,
            (worker, index) -> {
              long firstOid = boundaries[index];
              int[] sizes =
                  LongStream.range(firstOid, boundaries[index + 1])
                      .mapToInt(dataset::getSizeBytes)
                      .toArray();
              fleet
                  .getClient(worker % CLIENT_COUNT)
                  .write((attempt, transaction) -> attempt.createAll(transaction, firstOid, sizes));
              progress.advance(sizes.length);
            });
      }
      client.write(
          transaction -> {
            if (transaction.loadAll(new long[] {ROOT_OID}).getFirst() != null) {
              throw new CommandException(
                  ExitCode.USAGE, "Another process populated the database at the same time");
            }
            transaction.update(ROOT_OID, encodeDescriptor(dataset));
          });
      return dataset;
    }
  }

  /** Returns the first OID of each commit, and the end of the last. */
  private static long[] splitIntoCommits(Dataset dataset) {
    LongArrayList boundaries = LongArrayList.of(dataset.getFirstOid());
    long endOid = dataset.getFirstOid() + dataset.getObjectCount();
    long byteCount = 0;
    int objectCount = 0;
    for (long oid = dataset.getFirstOid(); oid < endOid; oid++) {
      byteCount += dataset.getSizeBytes(oid);
      if (++objectCount == COMMIT_OBJECTS || byteCount >= COMMIT_BYTES || oid == endOid - 1) {
        boundaries.add(oid + 1);
        byteCount = 0;
        objectCount = 0;
      }
    }
    return boundaries.toLongArray();
  }

  private static byte[] encodeDescriptor(Dataset dataset) {
    return ByteBuffer.allocate(DESCRIPTOR_BYTES)
        .putLong(MAGIC)
        .putInt(FORMAT_VERSION)
        .putLong(dataset.getFirstOid())
        .putInt(dataset.getObjectCount())
        .putDouble(dataset.getSizeFactor())
        .array();
  }

  private static Dataset decodeDescriptor(byte[] root) {
    ByteBuffer buffer = ByteBuffer.wrap(root);
    if (root.length != DESCRIPTOR_BYTES
        || buffer.getLong() != MAGIC
        || buffer.getInt() != FORMAT_VERSION) {
      throw new CommandException(
          ExitCode.USAGE,
          "The database's root object belongs to an application; use an empty database");
    }
    return new Dataset(buffer.getLong(), buffer.getInt(), buffer.getDouble());
  }
}
