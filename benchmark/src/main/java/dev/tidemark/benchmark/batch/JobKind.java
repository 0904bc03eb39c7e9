package dev.tidemark.benchmark.batch;

import dev.tidemark.client.TidemarkClient;

/** The batch jobs of {@code tidemark bench batch}. */
public enum JobKind {
  MAP("keys"),
  REWRITE("objects"),
  /** Needs a typed database. */
  REINDEX("articles"),
  UPLOAD("objects"),
  SCAN("objects");

  private final String unit;

  JobKind(String unit) {
    this.unit = unit;
  }

  /** Returns what the job's rate counts. */
  public String getUnit() {
    return unit;
  }

  /** Stores the job's data. {@code size} multiplies the sizes of that data and of its commits. */
  BatchJob createJob(TidemarkClient client, int threadCount, double size) {
    return switch (this) {
      case MAP -> new MapJob(client, scaleCount(20_000, size));
      case REWRITE ->
          new RewriteJob(new ObjectBatches(client, threadCount, 8, scaleCount(300, size), 1_500));
      case REINDEX -> new ReindexJob(client, threadCount, scaleCount(500, size));
      case UPLOAD ->
          new RewriteJob(new ObjectBatches(client, threadCount, 1, 1, scaleCount(4 << 20, size)));
      case SCAN ->
          new ScanJob(new ObjectBatches(client, threadCount, 4, scaleCount(500, size), 5_000));
    };
  }

  private static int scaleCount(int count, double size) {
    return (int) Math.ceil(count * size);
  }
}
