package dev.tidemark.replication.microraft;

import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.ReplicatedLog;
import dev.tidemark.replication.ReplicatedLogContract;

class MicroRaftLogTest extends ReplicatedLogContract {
  @Override
  protected ReplicatedLog openLog(LogSettings settings) {
    return new MicroRaftLog(settings);
  }
}
