package dev.tidemark.benchmark.batch;

/** Loads one batch of plain objects in each transaction. */
record ScanJob(ObjectBatches batches) implements BatchJob {
  @Override
  public long runTransaction(int threadIndex) {
    return batches.verifyBatch(batches.chooseBatch(threadIndex));
  }

  @Override
  public void verifyData() {
    batches.verifyAllBatches();
  }
}
