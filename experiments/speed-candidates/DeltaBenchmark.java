import dev.tidemark.benchmark.workload.Dataset;
import dev.tidemark.benchmark.workload.Payloads;
import dev.tidemark.benchmark.workload.TransactionPlan;
import dev.tidemark.benchmark.workload.TransactionType;
import dev.tidemark.benchmark.workload.VandelWorkload;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Varints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;

/**
 * Compares LZ4 alone with deltas against the version read, on the writes of the vandel workload at
 * 1x. Argument: the seed.
 *
 * <p>A delta is a sequence of {@code equalBytes:varint literalBytes:varint literal}. It compares
 * equal offsets only, which is the cheapest encoder and suffices for this workload's updates.
 */
public final class DeltaBenchmark {
  private static final int OBJECT_COUNT = 2_000_000;
  private static final int WORKLOAD_SECONDS = 30;
  private static final int WARM_UP_TRIALS = 2;
  private static final int MEASURED_TRIALS = 3;
  private static final long[] NO_REFERENCES = {};

  /** {@code base} is null for a create. {@code storedOffset} locates it in {@code store}. */
  private record Write(byte[] base, byte[] plain, long storedOffset, int storedBytes) {}

  private record Vote(Write write, boolean delta, byte[] envelope) {}

  private final FileChannel store;
  private final ByteBuffer readBuffer = ByteBuffer.allocateDirect(2 * Payloads.MAX_BYTES);
  private final ByteBuffer deltaBuffer = ByteBuffer.allocate(2 * Payloads.MAX_BYTES);
  private long consumedBytes;

  private DeltaBenchmark(FileChannel store) {
    this.store = store;
  }

  public static void main(String[] arguments) throws IOException {
    try (FileChannel store =
        FileChannel.open(
            Files.createTempFile("delta-benchmark", null),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      new DeltaBenchmark(store).runTrials(Long.parseLong(arguments[0]));
    }
  }

  private void runTrials(long seed) throws IOException {
    List<Write> writes = generateWrites(seed);
    List<Vote> votes = writes.stream().map(this::encodeVote).toList();
    for (Vote vote : votes) {
      if (!Arrays.equals(applyVote(vote, true), Compression.compress(vote.write().plain()))) {
        throw new AssertionError("The patched envelope differs from the written one");
      }
    }
    double writeCount = writes.size();
    System.out.printf(
        "%d writes, %.1f%% as deltas; bytes each: plain %.0f, LZ4 %.0f, delta %.0f%n",
        writes.size(),
        100 * votes.stream().filter(Vote::delta).count() / writeCount,
        writes.stream().mapToLong(write -> write.plain().length).sum() / writeCount,
        writes.stream().mapToLong(write -> Compression.compress(write.plain()).length).sum()
            / writeCount,
        votes.stream().mapToLong(vote -> vote.envelope().length).sum() / writeCount);
    for (int trial = -WARM_UP_TRIALS; trial < MEASURED_TRIALS; trial++) {
      String figures =
          "CPU us each: client LZ4 %.2f, client delta %.2f, server %.2f, without recompression %.2f"
              .formatted(
                  measureCpuMicros(writes, write -> Compression.compress(write.plain())),
                  measureCpuMicros(writes, write -> encodeVote(write).envelope()),
                  measureCpuMicros(votes, vote -> applyVote(vote, true)),
                  measureCpuMicros(votes, vote -> applyVote(vote, false)));
      if (trial >= 0) {
        System.out.println(figures);
      }
    }
  }

  private List<Write> generateWrites(long seed) throws IOException {
    Dataset dataset = new Dataset(1, OBJECT_COUNT, 1);
    VandelWorkload workload =
        new VandelWorkload(dataset, seed, VandelWorkload.READ_SKEW, VandelWorkload.WRITE_SKEW);
    SplittableRandom random = new SplittableRandom(seed);
    List<TransactionPlan> plans = new ArrayList<>();
    for (TransactionType type : TransactionType.values()) {
      for (int count = 0; count < type.getRate(1) * WORKLOAD_SECONDS; count++) {
        plans.add(workload.createPlan(type, 0, random));
      }
    }
    Collections.shuffle(plans, random);
    Map<Long, byte[]> envelopes = new HashMap<>();
    List<Write> writes = new ArrayList<>();
    for (TransactionPlan plan : plans) {
      for (int sizeBytes : plan.createdSizes()) {
        byte[] payload = Payloads.create(0, writes.size(), sizeBytes, random);
        writes.add(new Write(null, Envelope.encode(payload, NO_REFERENCES), 0, 0));
      }
      for (long oid : plan.updatedOids()) {
        byte[] base =
            envelopes.computeIfAbsent(
                oid,
                _ ->
                    Envelope.encode(
                        Payloads.create(oid, 0, dataset.getSizeBytes(oid), random), NO_REFERENCES));
        byte[] payload = Payloads.update(Envelope.getData(base), oid, writes.size(), random);
        byte[] plain = Envelope.encode(payload, NO_REFERENCES);
        envelopes.put(oid, plain);
        long storedOffset = store.position();
        int storedBytes = store.write(ByteBuffer.wrap(Compression.compress(base)));
        writes.add(new Write(base, plain, storedOffset, storedBytes));
      }
    }
    store.force(false);
    return writes;
  }

  /** The client's work. A delta above half of the object is replaced by the whole object. */
  private Vote encodeVote(Write write) {
    byte[] delta = write.base() == null ? null : encodeDelta(write.base(), write.plain());
    return delta == null
        ? new Vote(write, false, Compression.compress(write.plain()))
        : new Vote(write, true, Compression.compress(Envelope.encode(delta, NO_REFERENCES)));
  }

  private byte[] encodeDelta(byte[] base, byte[] plain) {
    ByteBuffer baseWords = ByteBuffer.wrap(base);
    ByteBuffer plainWords = ByteBuffer.wrap(plain);
    int length = plain.length;
    int offset = 0;
    deltaBuffer.clear();
    for (int equalBytes;
        (equalBytes = Arrays.mismatch(base, offset, length, plain, offset, length)) >= 0; ) {
      int startOffset = offset + equalBytes;
      offset = startOffset;
      while (offset < length
          && (offset + Long.BYTES > length
              || baseWords.getLong(offset) != plainWords.getLong(offset))) {
        offset = Math.min(offset + Long.BYTES, length);
      }
      if (deltaBuffer.position() + offset - startOffset > length / 2) {
        return null;
      }
      Varints.put(deltaBuffer, equalBytes);
      Varints.put(deltaBuffer, offset - startOffset);
      deltaBuffer.put(plain, startOffset, offset - startOffset);
    }
    return Arrays.copyOf(deltaBuffer.array(), deltaBuffer.position());
  }

  /** Each server's additional work, with the base in the page cache and its location known. */
  private byte[] applyVote(Vote vote, boolean recompress) {
    if (!vote.delta()) {
      return vote.envelope();
    }
    byte[] plain = Compression.expand(readBase(vote.write()));
    ByteBuffer delta = Envelope.viewData(ByteBuffer.wrap(Compression.expand(vote.envelope())));
    for (int offset = 0; delta.hasRemaining(); ) {
      offset += (int) Varints.get(delta);
      int literalBytes = (int) Varints.get(delta);
      delta.get(plain, offset, literalBytes);
      offset += literalBytes;
    }
    if (!Envelope.isIntact(plain)) {
      throw new AssertionError("The patched envelope fails the client's checksum");
    }
    return recompress ? Compression.compress(plain) : plain;
  }

  private byte[] readBase(Write write) {
    try {
      store.read(readBuffer.clear().limit(write.storedBytes()), write.storedOffset());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    byte[] stored = new byte[write.storedBytes()];
    readBuffer.flip().get(stored);
    return stored;
  }

  private <T> double measureCpuMicros(List<T> inputs, Function<T, byte[]> operation) {
    var threads = ManagementFactory.getThreadMXBean();
    long startNanos = threads.getCurrentThreadCpuTime();
    for (T input : inputs) {
      consumedBytes += operation.apply(input).length;
    }
    return (threads.getCurrentThreadCpuTime() - startNanos) / 1e3 / inputs.size();
  }
}
