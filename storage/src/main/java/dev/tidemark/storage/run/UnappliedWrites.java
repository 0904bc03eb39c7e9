package dev.tidemark.storage.run;

/** The sum of the validated writes of one run map that are not applied yet. */
public record UnappliedWrites(long writeCount, long operationBytes) {
  public UnappliedWrites add(UnappliedWrites other) {
    return new UnappliedWrites(
        writeCount + other.writeCount, operationBytes + other.operationBytes);
  }

  /** Returns whether they can cause more than one tick after {@code root}, or bypass the tables. */
  boolean exceedTable(RunRoot root) {
    RunLimits limits = RunLimits.fromNodeBytes(root.maxNodeBytes());
    return operationBytes >= limits.getTableBytes()
        || writeCount + operationBytes / limits.getSlotBytes() > root.tables().getLast().capacity();
  }
}
