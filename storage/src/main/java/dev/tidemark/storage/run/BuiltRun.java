package dev.tidemark.storage.run;

import java.util.List;

/**
 * A run that has no OIDs yet.
 *
 * @param summary lacks the OID of the index
 * @param boundaryKeys the first key of each block, and then the last key
 */
record BuiltRun(
    Run summary, List<byte[]> blockEnvelopes, List<byte[]> boundaryKeys, TermFilter filter) {
  byte[] getFirstKey() {
    return boundaryKeys.getFirst();
  }

  Run createRun(long indexOid) {
    return new Run(
        indexOid,
        summary.sizeBytes(),
        summary.operationCount(),
        summary.removalCount(),
        summary.termRemovalCount(),
        summary.suffixes());
  }
}
