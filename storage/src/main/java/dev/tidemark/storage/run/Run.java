package dev.tidemark.storage.run;

import java.util.List;
import java.util.function.ToLongFunction;

/**
 * What a {@link BufferNode} knows of a run: immutable operations on distinct keys, in key order.
 *
 * @param indexOid its {@link RunIndex}
 * @param sizeBytes of its blocks
 * @param termRemovalCount the most removals that it has of one term
 */
record Run(
    long indexOid,
    int sizeBytes,
    int operationCount,
    int removalCount,
    int termRemovalCount,
    SuffixRange suffixes) {
  static Run decode(PayloadReader payload) {
    int maxValue = Integer.MAX_VALUE;
    return new Run(
        payload.getOid(),
        payload.getInt(maxValue),
        payload.getInt(maxValue),
        payload.getInt(maxValue),
        payload.getInt(maxValue),
        new SuffixRange(payload.input().getLong(), payload.input().getLong()));
  }

  void encode(PayloadWriter payload) {
    payload
        .putVarint(indexOid)
        .putVarint(sizeBytes)
        .putVarint(operationCount)
        .putVarint(removalCount)
        .putVarint(termRemovalCount);
    payload.putFixed(suffixes.min(), Long.BYTES);
    payload.putFixed(suffixes.max(), Long.BYTES);
  }

  static long sumRuns(List<Run> runs, ToLongFunction<Run> field) {
    return runs.stream().mapToLong(field).sum();
  }
}
