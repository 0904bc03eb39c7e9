package dev.tidemark.replication.ratis;

import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.ReplicatedLog;
import dev.tidemark.replication.ReplicatedLogContract;

class RatisLogTest extends ReplicatedLogContract {
  @Override
  protected ReplicatedLog openLog(LogSettings settings) {
    return new RatisLog(settings);
  }
}
