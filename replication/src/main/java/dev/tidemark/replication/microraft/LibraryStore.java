package dev.tidemark.replication.microraft;

import dev.tidemark.replication.microraft.store.CommitPoint;
import dev.tidemark.replication.microraft.store.DurableLog;
import dev.tidemark.replication.microraft.store.Entry;
import dev.tidemark.replication.microraft.store.StateFile;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.statemachine.StateMachine;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * MicroRaft's store and state machine, both backed by the {@link DurableLog}. The library's
 * periodic snapshots only trim its in-memory log; purging follows the server's checkpoints. It
 * belongs to the Raft thread.
 */
final class LibraryStore implements RaftStore, StateMachine {
  private final RaftContext context;
  private final DurableLog log;
  private final DiskFence fence;
  private final boolean standalone;

  LibraryStore(RaftContext context, DiskFence fence, boolean standalone) {
    this.context = context;
    this.fence = fence;
    this.standalone = standalone;
    log = context.getLog();
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    RaftEndpoint votedFor = state.getVotedFor();
    int votedId = votedFor == null ? StateFile.NO_VOTE : Endpoint.getMember(votedFor).id();
    context.runOrFail(() -> log.saveVote(state.getTerm(), votedId));
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    context.runOrFail(() -> entries.forEach(entry -> appendEntry(LibraryModels.takeEntry(entry))));
  }

  private void appendEntry(Entry entry) {
    fence.checkBeforeAppend(entry);
    log.appendEntry(entry);
  }

  @Override
  public void truncateLogEntriesFrom(long index) {
    context.runOrFail(() -> log.truncateFrom(index));
  }

  /**
   * Returns before the entries are durable: {@link Acknowledger} and {@link Leadership} count only
   * the durable index. The exception is a standalone server, whose election the library commits at
   * once.
   */
  @Override
  public void flush() {
    if (standalone) {
      context.runOrFail(log::awaitDurable);
    }
  }

  @Override
  public void installSnapshot(long index, List<Object> chunks) {
    // The library also calls this at its start, with the point that the log already has.
    if (index > log.getTail().getCommitPoint().index()) {
      CommitPoint point = (CommitPoint) chunks.getFirst();
      fence.checkBeforeReset(point);
      context.runOrFail(() -> log.resetTo(point));
    }
  }

  /** The {@link Applier} reads committed entries from the log, on its own thread. */
  @Override
  public @Nullable Object runOperation(long index, Object operation) {
    return null;
  }

  @Override
  public void takeSnapshot(long index, Consumer<Object> chunkConsumer) {
    chunkConsumer.accept(index);
  }

  @Override
  public Object getNewTermOperation() {
    return LibraryModels.Operation.createBarrier();
  }

  // The role and the membership follow from the commit point, and purging from checkpoints.

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {}

  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {}

  @Override
  public void truncateLogEntriesUntil(long index) {}
}
