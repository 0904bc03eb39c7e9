package dev.tidemark.benchmark.command;

import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.setup.TargetOptions;
import dev.tidemark.benchmark.setup.WorkDirectory;
import dev.tidemark.client.BlobUpload;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.server.command.Commands;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.command.Table;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tidemark bench blobs}. */
@Command(
    name = "blobs",
    description = "Time the upload and download of blobs, and check every byte.",
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class BlobsCommand implements Callable<Integer> {
  private static final int BLOCK_BYTES = 1 << 20;
  private static final int RANGE_BYTES = 64 << 10;
  private static final int RANGE_COUNT = 500;

  /** A prime, so that no two chunks of a blob are equal. */
  private static final int PATTERN_BYTES = 4_194_301;

  /** Rates are in MB/s. The disk's is that of a plain file in the work directory, with one sync. */
  record Run(
      long oid,
      long diskRate,
      long uploadRate,
      long downloadRate,
      long rangeMicros,
      boolean equal) {}

  @Option(
      names = "--size",
      converter = Commands.SizeConverter.class,
      paramLabel = "SIZE",
      description = "The size of each blob. Default: 1GiB.")
  private long sizeBytes = 1 << 30;

  @Option(names = "--runs", paramLabel = "COUNT", description = "Blobs to write. Default: 3.")
  private int runCount = 3;

  @Mixin private TargetOptions target;
  @Mixin private OutputOptions output;

  /** Incompressible. It repeats its first block at its end, so that any block is contiguous. */
  private final byte[] pattern = new byte[PATTERN_BYTES + BLOCK_BYTES];

  @Override
  public Integer call() throws IOException {
    Options.require(sizeBytes > 0 && runCount > 0, "--size and --runs must be positive");
    new SplittableRandom(1).nextBytes(pattern);
    System.arraycopy(pattern, 0, pattern, PATTERN_BYTES, BLOCK_BYTES);
    List<Run> runs = new ArrayList<>();
    try (WorkDirectory work = target.createWorkDirectory();
        TidemarkClient client = target.connectClient(work)) {
      while (runs.size() < runCount) {
        runs.add(measureRun(client, measureDiskRate(work.resolve("disk-rate"))));
      }
    }
    Table table =
        new Table("OID", "Disk MB/s", "Upload MB/s", "Download MB/s", "64 KiB range us", "Equal");
    runs.forEach(
        run ->
            table.addRow(
                run.oid,
                run.diskRate,
                run.uploadRate,
                run.downloadRate,
                run.rangeMicros,
                run.equal));
    output.printResult(runs, table::toString);
    return Options.getExitCode(!runs.stream().allMatch(Run::equal));
  }

  private long measureDiskRate(Path path) throws IOException {
    long startNanos = System.nanoTime();
    try (FileChannel file =
        FileChannel.open(
            path,
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      for (long offset = 0; offset < sizeBytes; ) {
        offset += file.write(ByteBuffer.wrap(pattern, getIndex(offset), getBlockBytes(offset)));
      }
      file.force(false);
      return computeRate(startNanos);
    }
  }

  private Run measureRun(TidemarkClient client, long diskRate) throws IOException {
    long startNanos = System.nanoTime();
    long oid = uploadBlob(client);
    long uploadRate = computeRate(startNanos);

    startNanos = System.nanoTime();
    boolean equal = compareRange(client, oid, 0, sizeBytes);
    long downloadRate = computeRate(startNanos);

    SplittableRandom random = new SplittableRandom(oid);
    startNanos = System.nanoTime();
    for (int index = 0; index < RANGE_COUNT; index++) {
      long offset = random.nextLong(sizeBytes);
      equal &= compareRange(client, oid, offset, Math.min(RANGE_BYTES, sizeBytes - offset));
    }
    long rangeMicros = (System.nanoTime() - startNanos) / 1000 / RANGE_COUNT;
    return new Run(oid, diskRate, uploadRate, downloadRate, rangeMicros, equal);
  }

  private long uploadBlob(TidemarkClient client) throws IOException {
    try (BlobUpload upload = client.startBlobUpload()) {
      try (OutputStream stream = upload.getOutputStream()) {
        for (long offset = 0; offset < sizeBytes; offset += BLOCK_BYTES) {
          stream.write(pattern, getIndex(offset), getBlockBytes(offset));
        }
      }
      return client.run(transaction -> transaction.createBlob(upload));
    }
  }

  private boolean compareRange(TidemarkClient client, long oid, long firstOffset, long rangeBytes)
      throws IOException {
    byte[] block = new byte[RANGE_BYTES];
    long offset = firstOffset;
    try (InputStream stream =
        client.read(snapshot -> snapshot.openBlob(oid, firstOffset, rangeBytes))) {
      for (int readBytes; (readBytes = stream.read(block)) > 0; offset += readBytes) {
        int index = getIndex(offset);
        if (!Arrays.equals(block, 0, readBytes, pattern, index, index + readBytes)) {
          return false;
        }
      }
    }
    return offset == firstOffset + rangeBytes;
  }

  private static int getIndex(long offset) {
    return (int) (offset % PATTERN_BYTES);
  }

  private int getBlockBytes(long offset) {
    return (int) Math.min(BLOCK_BYTES, sizeBytes - offset);
  }

  private long computeRate(long startNanos) {
    return 1000 * sizeBytes / (System.nanoTime() - startNanos);
  }
}
