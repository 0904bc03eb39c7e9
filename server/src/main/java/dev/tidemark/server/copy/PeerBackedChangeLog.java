package dev.tidemark.server.copy;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.CommitList;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.ListCommits;
import dev.tidemark.protocol.wire.MessageCodec;
import dev.tidemark.replication.Member;
import dev.tidemark.server.command.Json;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.storage.ForwardingChangeLog;
import dev.tidemark.transport.control.ControlException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A change log that asks the peers for the records that it has discarded. Thread-safe. */
public final class PeerBackedChangeLog extends ForwardingChangeLog {
  /** Takes a {@link Request}, and returns the result of {@link ChangeLog#findCommit}. */
  public static final String COMMAND = "history.outcome";

  /** Takes a {@link BatchRequest}, and returns a {@link BatchReply}. */
  public static final String BATCH_COMMAND = "history.batch";

  /**
   * Takes a {@link BatchRequest} for the commit {@code maxTid}, and returns a {@link RecordReply}.
   */
  public static final String RECORD_COMMAND = "history.record";

  /** Takes a {@link ListCommits}, and returns a {@link CommitList} in its wire format. */
  public static final String LIST_COMMAND = "history.list";

  /**
   * Other reads from peers queue behind a caller. So it waits for a batch only this long, plus
   * twice the duration of the peer's last reply.
   */
  private static final long MIN_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final Logger LOGGER = LoggerFactory.getLogger(PeerBackedChangeLog.class);

  /** Only a peer that has applied {@code lastTid} may answer, since it might miss the commit. */
  public record Request(CommitId commitId, long lastTid) {}

  /** The parameters of {@link ChangeLog#read}, with {@code afterTid < maxTid}. */
  public record BatchRequest(long afterTid, long maxTid, int maxBytes) {}

  /** {@code batch} is null if the peer has discarded the records too. */
  public record BatchReply(@Nullable Invalidations batch) {}

  /** {@code record} is null if the peer has no such commit. */
  public record RecordReply(byte @Nullable [] record) {}

  private record PeerRead(String command, long afterTid, Object request) {}

  private final Set<Integer> failedMemberIds = ConcurrentHashMap.newKeySet();
  private final Set<Integer> probedMemberIds = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Long> replyNanosByMemberId = new ConcurrentHashMap<>();
  private final PeerConnections connections;
  private final Supplier<List<Member>> peers;

  public PeerBackedChangeLog(
      ChangeLog changeLog, PeerConnections connections, Supplier<List<Member>> peers) {
    super(changeLog);
    this.connections = connections;
    this.peers = peers;
  }

  @Override
  public long findCommit(CommitId commitId) {
    long tid = super.findCommit(commitId);
    for (Iterator<Member> remaining = peers.get().iterator(); tid < 0 && remaining.hasNext(); ) {
      tid = askPeer(remaining.next(), new Request(commitId, getLastTid()));
    }
    return tid;
  }

  @Override
  public @Nullable Invalidations readFromPeers(long afterTid, long maxTid, int maxBytes) {
    return askPeers(
        new PeerRead(BATCH_COMMAND, afterTid, new BatchRequest(afterTid, maxTid, maxBytes)),
        reply -> Json.decode(reply, BatchReply.class).batch());
  }

  @Override
  public @Nullable CommitRecord findRecordOnPeers(long tid) {
    byte[] record =
        askPeers(
            new PeerRead(RECORD_COMMAND, tid - 1, new BatchRequest(tid - 1, tid, 0)),
            reply -> Json.decode(reply, RecordReply.class).record());
    return record == null ? null : CommitRecord.wrapBytes(record);
  }

  @Override
  public @Nullable CommitList listCommitsOnPeers(ListCommits request) {
    List<CommitList> lists = new ArrayList<>();
    var _ =
        askPeers(
            new PeerRead(LIST_COMMAND, request.afterTid(), request),
            reply -> {
              lists.add((CommitList) MessageCodec.decode(ByteBuffer.wrap(reply)));
              return lists.getLast().floorTid() <= request.afterTid() ? lists.getLast() : null;
            });
    return lists.stream().min(Comparator.comparingLong(CommitList::floorTid)).orElse(null);
  }

  /** Returns the first result of {@code decoder} that is not null. */
  private <T> @Nullable T askPeers(PeerRead read, Function<byte[], @Nullable T> decoder) {
    ControlException unavailability = null;
    for (Member peer : listPeersBySpeed()) {
      try {
        T result = decoder.apply(fetchReply(peer, read));
        if (result != null) {
          return result;
        }
      } catch (ControlException failure) {
        unavailability = failure;
      }
    }
    if (unavailability != null) {
      throw unavailability;
    }
    return null;
  }

  /** A peer that has not answered yet comes first, so that each is measured. */
  private List<Member> listPeersBySpeed() {
    Map<Integer, Long> replyNanos = Map.copyOf(replyNanosByMemberId);
    return peers.get().stream()
        .sorted(Comparator.comparingLong(peer -> replyNanos.getOrDefault(peer.id(), 0L)))
        .toList();
  }

  /** After a failure, only probes wait for {@code peer}, so that it blocks no thread. */
  private byte[] fetchReply(Member peer, PeerRead read) {
    if (failedMemberIds.contains(peer.id())) {
      startProbe(peer, read);
    } else {
      long timeoutNanos = MIN_WAIT_NANOS + 2 * replyNanosByMemberId.getOrDefault(peer.id(), 0L);
      Optional<byte[]> reply =
          startRequest(peer, read)
              .completeOnTimeout(Optional.empty(), timeoutNanos, TimeUnit.NANOSECONDS)
              .join();
      if (reply.isPresent()) {
        return reply.get();
      }
      failedMemberIds.add(peer.id());
    }
    throw new ControlException(
        ErrorCode.UNAVAILABLE,
        "This server lacks the changes after TID %s, and server %s, which may have them, is unavailable"
            .formatted(read.afterTid(), peer.id()));
  }

  /** Sends {@code read} without waiting, unless a probe of {@code peer} is in flight. */
  private void startProbe(Member peer, PeerRead read) {
    if (probedMemberIds.add(peer.id())) {
      var _ = startRequest(peer, read).whenComplete((_, _) -> probedMemberIds.remove(peer.id()));
    }
  }

  private CompletableFuture<Optional<byte[]>> startRequest(Member peer, PeerRead read) {
    return CompletableFuture.supplyAsync(() -> tryRequest(peer, read), Thread::startVirtualThread);
  }

  private Optional<byte[]> tryRequest(Member peer, PeerRead read) {
    long startNanos = System.nanoTime();
    try {
      byte[] reply = connections.runCommand(peer, read.command(), Json.encode(read.request()));
      replyNanosByMemberId.put(peer.id(), System.nanoTime() - startNanos);
      failedMemberIds.remove(peer.id());
      return Optional.of(reply);
    } catch (ControlException failure) {
      LOGGER.warn(
          "Server {} cannot supply the changes after TID {}: {}",
          peer.id(),
          read.afterTid(),
          failure.getMessage());
      return Optional.empty();
    }
  }

  private long askPeer(Member peer, Request request) {
    try {
      return Json.decode(connections.runCommand(peer, COMMAND, Json.encode(request)), Long.class);
    } catch (ControlException failure) {
      LOGGER.warn(
          "Server {} cannot supply the outcome of {}: {}",
          peer.id(),
          request.commitId(),
          failure.getMessage());
      return -1;
    }
  }
}
