package dev.tidemark.benchmark.publishing;

import dev.tidemark.benchmark.workload.TransactionType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Every saved write and every answer of a run, for {@link PublishingChecker}. The records are
 * packed outside the heap, at about 80 bytes each, so that they cost the garbage collector nothing
 * while the load runs. Any thread may record; reading starts after the last has ended.
 */
final class PublishingHistory {
  /** The revision of an article that does not exist. */
  static final int ABSENT = -1;

  private static final List<TransactionType> TYPES = List.of(TransactionType.values());
  private static final int STRIPE_COUNT = 64;
  private static final int CHUNK_BYTES = 128 << 10;
  private static final int MAX_RECORD_BYTES = 128;

  /**
   * Bounds, both inclusive, on the point at which a commit or a snapshot took effect. With TIDs
   * both are the TID. Without, they are the times of the call and of its return.
   */
  record Interval(long earliest, long latest) {
    static final Interval BEFORE_LOAD = new Interval(Long.MIN_VALUE, Long.MIN_VALUE);
    static final Interval AFTER_LOAD = new Interval(Long.MAX_VALUE, Long.MAX_VALUE);
  }

  /**
   * A saved revision of an article.
   *
   * @param seed of the edit, or of the new text of a re-index
   * @param baseHash of the body that the transaction read
   */
  record Write(
      Interval interval,
      TransactionType type,
      int number,
      int revision,
      long seed,
      int baseHash,
      int bodyHash) {}

  /**
   * A render or a search.
   *
   * @param issuedCount no article had this number or a higher one when the answer arrived
   * @param query the words of a search, or the number, revision and body hash of a rendered article
   * @param listedNumbers the articles whose titles it returned
   */
  record Answer(
      Interval interval, boolean isRender, int issuedCount, int[] query, int[] listedNumbers) {}

  private final Log writes = new Log();
  private final Log answers = new Log();

  void recordWrite(Write write) {
    writes.appendRecord(
        out ->
            putInterval(out, write.interval)
                .putInt(TYPES.indexOf(write.type))
                .putInt(write.number)
                .putInt(write.revision)
                .putLong(write.seed)
                .putInt(write.baseHash)
                .putInt(write.bodyHash));
  }

  void recordAnswer(Answer answer) {
    answers.appendRecord(
        out -> {
          putInterval(out, answer.interval).put((byte) (answer.isRender ? 1 : 0));
          putInts(out.putInt(answer.issuedCount), answer.query);
          putInts(out, answer.listedNumbers);
        });
  }

  void forEachWrite(Consumer<Write> action) {
    for (ByteBuffer in : writes.listChunks()) {
      while (in.hasRemaining()) {
        action.accept(
            new Write(
                getInterval(in),
                TYPES.get(in.getInt()),
                in.getInt(),
                in.getInt(),
                in.getLong(),
                in.getInt(),
                in.getInt()));
      }
    }
  }

  /** Calls {@code action} from several threads at once. */
  void forEachAnswer(Consumer<Answer> action) {
    answers.listChunks().parallelStream()
        .forEach(
            in -> {
              while (in.hasRemaining()) {
                action.accept(
                    new Answer(
                        getInterval(in), in.get() == 1, in.getInt(), getInts(in), getInts(in)));
              }
            });
  }

  private static ByteBuffer putInterval(ByteBuffer out, Interval interval) {
    return out.putLong(interval.earliest).putLong(interval.latest);
  }

  private static Interval getInterval(ByteBuffer in) {
    return new Interval(in.getLong(), in.getLong());
  }

  private static void putInts(ByteBuffer out, int[] values) {
    out.put((byte) values.length);
    for (int value : values) {
      out.putInt(value);
    }
  }

  private static int[] getInts(ByteBuffer in) {
    int[] values = new int[in.get()];
    Arrays.setAll(values, _ -> in.getInt());
    return values;
  }

  /** Records in no particular order. Each stripe is guarded by its own monitor. */
  private static final class Log {
    private final List<List<ByteBuffer>> stripes =
        Stream.<List<ByteBuffer>>generate(ArrayList::new).limit(STRIPE_COUNT).toList();

    void appendRecord(Consumer<ByteBuffer> encoder) {
      List<ByteBuffer> chunks = stripes.get(ThreadLocalRandom.current().nextInt(STRIPE_COUNT));
      synchronized (chunks) {
        if (chunks.isEmpty() || chunks.getLast().remaining() < MAX_RECORD_BYTES) {
          chunks.add(ByteBuffer.allocateDirect(CHUNK_BYTES));
        }
        encoder.accept(chunks.getLast());
      }
    }

    List<ByteBuffer> listChunks() {
      return stripes.stream().flatMap(List::stream).map(chunk -> chunk.duplicate().flip()).toList();
    }
  }
}
