package dev.tidemark.storage.run;

import java.util.function.LongSupplier;

/** What the run maps of one commit share. The apply thread owns it. */
public final class RunCommit {
  final long tid;
  final long previousTid;
  final RunFormat format;
  final LongSupplier oidAllocator;
  final EnvelopeBuffer buffer;
  long createdSlotCount;

  /**
   * Starts the commit {@code tid}, which reads the store only at {@code previousTid}.
   *
   * @param buffer holds the envelopes of its results
   */
  public RunCommit(
      long tid,
      long previousTid,
      RunFormat format,
      LongSupplier oidAllocator,
      EnvelopeBuffer buffer) {
    this.tid = tid;
    this.previousTid = previousTid;
    this.format = format;
    this.oidAllocator = oidAllocator;
    this.buffer = buffer;
  }
}
