package dev.tidemark.client.cache;

import dev.tidemark.protocol.Version;
import java.util.concurrent.atomic.AtomicLong;
import org.jetbrains.lincheck.Lincheck;
import org.junit.jupiter.api.Test;

/** Lincheck explores the interleavings of one writer and one reader of the index. */
class RangeTableInterleavingTest {
  private static final int INVOCATION_COUNT = 400;
  private static final int SLOT_COUNT = 3;

  /** Every field follows from the OID, so a mixture of two entries is recognizable. */
  private static IndexEntry createEntry(long oid) {
    return new IndexEntry(oid, oid + 1, Version.OPEN, 8 * oid);
  }

  @Test
  void readerNeverSeesAMixtureOfTwoEntries() {
    Lincheck.runConcurrentTest(
        INVOCATION_COUNT,
        () -> {
          RangeTable table = new RangeTable(new ObservedMemory());
          table.put(createEntry(1));
          int slot = table.findSlot(1, 2);
          Thread writer =
              new Thread(
                  () -> {
                    table.remove(slot);
                    table.replace(slot, createEntry(2));
                  });
          writer.start();
          IndexEntry entry = table.readSlot(slot);
          joinThread(writer);
          if (entry != null && !entry.equals(createEntry(entry.oid()))) {
            throw new AssertionError("Read the torn entry " + entry);
          }
        });
  }

  @Test
  void readerNeverUsesAnOpenRangeThatItsWatermarkHasClosed() {
    Lincheck.runConcurrentTest(
        INVOCATION_COUNT,
        () -> {
          RangeTable table = new RangeTable(new ObservedMemory());
          AtomicLong watermark = new AtomicLong(10);
          table.put(createEntry(1));
          table.put(new IndexEntry(1, 1, 2, 0));
          table.remove(table.findSlot(1, 2));
          table.put(createEntry(1));
          Thread writer =
              new Thread(
                  () -> {
                    // Shifts the open entry back by one slot.
                    table.remove(table.findSlot(1, 1));
                    table.invalidate(1, 11);
                    watermark.set(11);
                  });
          writer.start();
          long snapshotTid = watermark.get();
          IndexEntry entry = table.find(1, snapshotTid);
          joinThread(writer);
          if (entry != null && (snapshotTid == 11 || entry.startTid() != 2)) {
            throw new AssertionError("Read " + entry + " at snapshot " + snapshotTid);
          }
        });
  }

  /** Lincheck may switch threads at an access to a shared field, so each access makes one. */
  private static final class ObservedMemory extends SlotMemory {
    private final AtomicLong accessCount = new AtomicLong();

    ObservedMemory() {
      super(SLOT_COUNT);
    }

    @Override
    long getPlain(long offset) {
      accessCount.incrementAndGet();
      return super.getPlain(offset);
    }

    @Override
    long getAcquire(long offset) {
      accessCount.incrementAndGet();
      return super.getAcquire(offset);
    }

    @Override
    void setPlain(long offset, long value) {
      accessCount.incrementAndGet();
      super.setPlain(offset, value);
    }

    @Override
    void setRelease(long offset, long value) {
      accessCount.incrementAndGet();
      super.setRelease(offset, value);
    }
  }

  private static void joinThread(Thread thread) {
    try {
      thread.join();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
