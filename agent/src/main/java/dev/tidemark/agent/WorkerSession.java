package dev.tidemark.agent;

import static dev.tidemark.agent.WorkerChannel.createReply;

import dev.tidemark.agent.WorkerChannel.Status;
import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.ConflictException;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.Limits;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Executes one worker's requests in order, on that worker's thread. */
final class WorkerSession implements AutoCloseable {
  private static final long GREETING = 0x544d_4147_0000_0001L; // "TMAG", version 1
  private static final long AT_SNAPSHOT = -1;

  /** The first byte of a request. The wire carries the ordinal: append only. */
  private enum Opcode {
    BEGIN,
    RELEASE,
    LOAD,
    PREFETCH,
    ALLOCATE,
    CLAIM,
    VOTE,
    FINISH,
    ABORT,
    RESOLVE,
    LAST_TID
  }

  private static final Opcode[] OPCODES = Opcode.values();

  private final TidemarkClient client;
  private final WorkerChannel channel;
  private final WorkerSnapshot snapshot;
  private @Nullable Transaction voted;
  private boolean votedWithWrites;
  private volatile CommitId commitId = new CommitId(0, 0, 0);

  WorkerSession(TidemarkClient client, RecentChanges recentChanges, WorkerChannel channel) {
    this.client = client;
    this.channel = channel;
    this.snapshot = new WorkerSnapshot(client, recentChanges);
  }

  /** Serves requests until the worker disconnects or breaks the protocol. */
  void run() throws IOException, InterruptedException {
    channel.send(createReply(GREETING));
    try {
      for (int code; (code = channel.readOpcode()) >= 0; ) {
        if (code >= OPCODES.length) {
          throw new ProtocolException("Unknown opcode " + code);
        }
        ByteBuffer reply = executeAndReport(OPCODES[code]);
        if (reply != null) {
          channel.send(reply);
        }
      }
    } catch (ProtocolException e) {
      channel.send(createReply(Status.ERROR, e));
    }
  }

  private @Nullable ByteBuffer executeAndReport(Opcode opcode)
      throws IOException, InterruptedException {
    try {
      return execute(opcode);
    } catch (ConflictException e) {
      long[] oids = e.getOids();
      long[] currentTids = e.getCurrentTids();
      ByteBuffer reply = createReply(Status.CONFLICT, 2 * Long.BYTES * oids.length);
      for (int index = 0; index < oids.length; index++) {
        reply.putLong(oids[index]).putLong(currentTids[index]);
      }
      return reply;
    } catch (UnavailableException e) {
      return createReply(Status.UNAVAILABLE, e);
    } catch (SnapshotTooOldException e) {
      return createReply(Status.SNAPSHOT_TOO_OLD, e);
    } catch (CommitOutcomeUnknownException e) {
      return createReply(Status.OUTCOME_UNKNOWN, e.getCommitId());
    } catch (TidemarkException | IllegalArgumentException | IllegalStateException e) {
      return createReply(Status.ERROR, e);
    }
  }

  /** Reads the whole request before anything can fail, so that the stream stays aligned. */
  private @Nullable ByteBuffer execute(Opcode opcode) throws IOException, InterruptedException {
    return switch (opcode) {
      case BEGIN -> begin(channel.in.readBoolean());
      case RELEASE -> {
        snapshot.close();
        yield null;
      }
      case LOAD -> load(channel.in.readLong(), channel.in.readLong());
      case PREFETCH -> {
        prefetch(channel.readLongs(channel.readCount(Limits.MAX_COMMIT_OBJECTS)));
        yield null;
      }
      case ALLOCATE -> createReply(client.allocateOids(channel.in.readInt()));
      case CLAIM -> createReply(client.claimOids(channel.in.readLong()));
      case VOTE -> vote(VoteRequest.read(channel));
      case FINISH -> finish();
      case ABORT -> {
        abort();
        yield null;
      }
      case RESOLVE -> {
        long[] id = channel.readLongs(3);
        yield createReply(client.resolveCommit(new CommitId(id[0], id[1], id[2])).orElse(0));
      }
      case LAST_TID -> {
        try (ReadTransaction verified = client.beginRead()) {
          yield createReply(verified.getSnapshotTid());
        }
      }
    };
  }

  private ByteBuffer begin(boolean latest) throws InterruptedException {
    long[] changedOids = snapshot.advance(latest);
    int count = changedOids == null ? 0 : changedOids.length;
    ByteBuffer reply = createReply(Status.OK, Long.BYTES + 1 + Long.BYTES * count);
    reply.putLong(snapshot.getTransaction().getSnapshotTid());
    reply.put((byte) (changedOids == null ? 1 : 0));
    for (int index = 0; changedOids != null && index < count; index++) {
      reply.putLong(changedOids[index]);
    }
    return reply;
  }

  private ByteBuffer load(long oid, long tid) {
    ObjectVersion version;
    if (tid == AT_SNAPSHOT) {
      version = snapshot.getTransaction().loadVersion(oid);
    } else {
      try (ReadTransaction transaction = beginAtOrBefore(tid)) {
        version = transaction.loadVersion(oid);
      }
    }
    byte[] data = version.data();
    ByteBuffer reply =
        createReply(Status.OK, 2 * Long.BYTES + 1 + (data == null ? 0 : data.length));
    reply.putLong(version.startTid()).putLong(version.endTid());
    return data == null ? reply.put((byte) 0) : reply.put((byte) 1).put(data);
  }

  private ReadTransaction beginAtOrBefore(long tid) {
    if (tid == Long.MAX_VALUE) {
      return client.beginRead();
    }
    if (tid > client.getLastTid()) {
      client.beginLatest().close();
    }
    return client.beginAt(Math.min(tid, client.getLastTid()));
  }

  private void prefetch(long[] oids) {
    try (ReadTransaction transaction = client.beginRead()) {
      transaction.prefetch(oids);
    } catch (TidemarkException | IllegalArgumentException _) {
      // A prefetch is a hint without a reply; the load that needs the object reports the error.
    }
  }

  private ByteBuffer vote(VoteRequest request) {
    abort();
    Transaction transaction = client.begin();
    try {
      snapshot.checkGeneration(transaction.getCacheGeneration());
      request.addTo(transaction);
      transaction.observeCommitIds(id -> commitId = id).vote();
    } catch (RuntimeException e) {
      transaction.close();
      throw e;
    }
    voted = transaction;
    votedWithWrites = !request.writes().isEmpty();
    return createReply(Status.OK, commitId);
  }

  private ByteBuffer finish() {
    if (voted == null) {
      throw new IllegalStateException("FINISH needs a successful VOTE");
    }
    try {
      long tid = voted.finish();
      if (votedWithWrites) {
        snapshot.onCommitted(tid);
      }
      return createReply(tid);
    } finally {
      abort();
    }
  }

  private void abort() {
    if (voted != null) {
      voted.close();
      voted = null;
    }
  }

  @Override
  public void close() {
    abort();
    snapshot.close();
  }
}
