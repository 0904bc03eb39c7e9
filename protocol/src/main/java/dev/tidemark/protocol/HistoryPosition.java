package dev.tidemark.protocol;

import java.util.Objects;
import java.util.UUID;

/** A TID in one particular history. {@code epochId} names the epoch that contains {@code tid}. */
public record HistoryPosition(UUID databaseId, UUID epochId, long tid) {
  // Not generated: the JDK would keep this class, and so its loader, softly reachable.
  @Override
  public boolean equals(Object object) {
    return object instanceof HistoryPosition other
        && databaseId.equals(other.databaseId)
        && epochId.equals(other.epochId)
        && tid == other.tid;
  }

  @Override
  public int hashCode() {
    return Objects.hash(databaseId, epochId, tid);
  }
}
