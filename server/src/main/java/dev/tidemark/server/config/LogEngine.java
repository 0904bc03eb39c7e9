package dev.tidemark.server.config;

import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.ReplicatedLog;
import dev.tidemark.replication.microraft.MicroRaftLog;
import dev.tidemark.replication.ratis.RatisLog;

/** The implementations of {@link ReplicatedLog}. All members of a cluster use the same one. */
public enum LogEngine {
  RATIS,
  MICRORAFT;

  public ReplicatedLog openLog(LogSettings settings) {
    return switch (this) {
      case RATIS -> new RatisLog(settings);
      case MICRORAFT -> new MicroRaftLog(settings);
    };
  }
}
