package dev.tidemark.benchmark.batch;

/** Replaces one batch of plain objects in each commit. */
record RewriteJob(ObjectBatches batches) implements BatchJob {
  @Override
  public long runTransaction(int threadIndex) {
    return batches.rewriteBatch(batches.chooseBatch(threadIndex));
  }

  @Override
  public void verifyData() {
    batches.verifyAllBatches();
  }
}
