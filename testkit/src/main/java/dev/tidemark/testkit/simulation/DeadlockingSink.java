package dev.tidemark.testkit.simulation;

import dev.tidemark.protocol.stream.TransferSink;
import java.util.ArrayList;
import java.util.List;

/**
 * A planted defect, which shows that {@link FlowMonitor} works: it returns no credit until its
 * message is complete. An upload that exceeds its window then waits for itself.
 */
final class DeadlockingSink implements TransferSink {
  private final TransferSink sink;
  private final List<Runnable> writes = new ArrayList<>();

  DeadlockingSink(TransferSink sink) {
    this.sink = sink;
  }

  @Override
  public void writeChunk(byte[] chunk, Runnable onWritten) {
    writes.add(() -> sink.writeChunk(chunk, onWritten));
  }

  @Override
  public void complete() {
    writes.forEach(Runnable::run);
    sink.complete();
  }

  @Override
  public void abort() {
    writes.forEach(Runnable::run);
    sink.abort();
  }
}
