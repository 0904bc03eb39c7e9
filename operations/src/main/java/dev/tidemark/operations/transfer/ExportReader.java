package dev.tidemark.operations.transfer;

import dev.tidemark.operations.Parallel;
import dev.tidemark.operations.Progress;
import dev.tidemark.operations.archive.Archive;
import dev.tidemark.operations.archive.ArchivedObject;
import dev.tidemark.operations.transfer.ExportManifest.Part;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Reads the parts of an export concurrently, in batches, within a budget of bytes. */
final class ExportReader {
  static final int BATCH_OBJECTS = 2000;
  private static final int BATCH_BYTES = 400 << 10;

  /** The parser, the transaction and the connection each hold copies of a batch. */
  private static final int HEAP_BYTES_PER_BATCH_BYTE = 16;

  private final Archive archive;
  private final List<Part> parts;
  private final int concurrency;
  private final int budgetBytes;
  private final Semaphore availableBytes;
  private final Map<Part, Long> maxBatchBytes = new ConcurrentHashMap<>();

  ExportReader(Archive archive, List<Part> parts, int concurrency, long heapBytes) {
    this.archive = archive;
    this.parts = parts;
    this.concurrency = concurrency;
    this.budgetBytes = Math.clamp(heapBytes / HEAP_BYTES_PER_BATCH_BYTE, 1, Integer.MAX_VALUE);
    this.availableBytes = new Semaphore(budgetBytes, true);
  }

  void forEachBatch(String activity, Consumer<List<ArchivedObject>> action) {
    Progress progress = new Progress(activity, parts.stream().mapToLong(Part::objectCount).sum());
    Consumer<List<ArchivedObject>> countedAction =
        action.andThen(
            batch ->
                progress.advance(
                    batch.size(), batch.stream().mapToLong(ArchivedObject::getSizeBytes).sum()));
    Parallel.map(parts.stream(), concurrency, part -> readPart(part, countedAction))
        .forEach(_ -> {});
  }

  private Part readPart(Part part, Consumer<List<ArchivedObject>> action) throws IOException {
    // Until a part of version 2 has been read once, only its file's size bounds its batches.
    long boundBytes =
        part.maxObjectBytes() == 0 ? part.file().sizeBytes() : BATCH_BYTES + part.maxObjectBytes();
    int chargedBytes = Math.clamp(maxBatchBytes.getOrDefault(part, boundBytes), 0, budgetBytes);
    availableBytes.acquireUninterruptibly(chargedBytes);
    try {
      archive.readRecords(
          part.file(),
          ArchivedObject.class,
          objects -> {
            while (objects.hasNext()) {
              action.accept(takeBatch(part, objects));
            }
          });
      return part;
    } finally {
      availableBytes.release(chargedBytes);
    }
  }

  private List<ArchivedObject> takeBatch(Part part, Iterator<ArchivedObject> objects) {
    List<ArchivedObject> batch = new ArrayList<>();
    long sizeBytes = 0;
    while (objects.hasNext() && sizeBytes < BATCH_BYTES && batch.size() < BATCH_OBJECTS) {
      batch.add(objects.next());
      sizeBytes += batch.getLast().getSizeBytes();
    }
    maxBatchBytes.merge(part, sizeBytes, Math::max);
    return batch;
  }
}
