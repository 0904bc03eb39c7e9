package dev.tidemark.client.session;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.wire.Lane;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.Connector;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.HashSet;
import java.util.Set;

/**
 * One connection with its outstanding requests and fills. They end with it, so a reply from an
 * earlier connection can never reach the cache (I5). Confined to the session's scheduler.
 */
public final class Link {
  /** Receives the replies to one request. */
  public interface ReplyHandler {
    /** Returns whether the request is complete. */
    boolean onReply(Message reply);

    void onLinkLost();
  }

  final String address;
  final long openNanos;
  public final PendingFills fills = new PendingFills();
  public final LockWaits lockWaits;

  public final ReadScheduler reads = new ReadScheduler(this);

  private final Long2ObjectLinkedOpenHashMap<ReplyHandler> requests =
      new Long2ObjectLinkedOpenHashMap<>();
  private final Set<CommitId> grantedVotes = new HashSet<>();
  private final Session session;
  private final Connection connection;
  private long lastRequestId;
  private long lastFinishRequestId;

  /** The lowest ID among the requests that got a part of a bulk reply since the last tick. */
  private long minProgressRequestId = Long.MAX_VALUE;

  /** Whether the last such part left its reply incomplete. */
  private boolean receivingReply;

  private boolean flushNeeded;

  /** Opens the connection; its events go to {@code session}. */
  Link(String address, Session session, Connector connector) {
    this.address = address;
    this.session = session;
    this.openNanos = session.getNanos();
    this.lockWaits = new LockWaits(session, this);
    this.connection =
        connector.connect(address, session.scheduler, new MessageDispatcher(session, this));
  }

  /** Sends a message that has no reply, or whose reply is part of the stream. */
  void send(Message message) {
    connection.send(0, message);
    flushNeeded = true;
  }

  /** Sends a request and returns its ID. */
  public long sendRequest(Message message, ReplyHandler handler) {
    requests.put(++lastRequestId, handler);
    if (message instanceof Message.Finish) {
      lastFinishRequestId = lastRequestId;
    }
    connection.send(lastRequestId, message);
    flushNeeded = true;
    return lastRequestId;
  }

  /** Sends a request whose reply is of no interest. */
  public void sendAndForget(Message message) {
    connection.send(++lastRequestId, message);
    flushNeeded = true;
  }

  /** Notes a vote that only this connection can finish or abort. */
  public void addGrantedVote(CommitId commitId) {
    grantedVotes.add(commitId);
  }

  public void removeGrantedVote(CommitId commitId) {
    grantedVotes.remove(commitId);
  }

  /** Returns whether closing the connection now would interrupt nothing. */
  boolean isIdle() {
    return requests.isEmpty() && grantedVotes.isEmpty();
  }

  /**
   * Returns whether the requests up to {@code requestId} have ended, and closing the connection now
   * would lose neither a granted vote nor a part of a transfer.
   */
  boolean hasOnlyRestartableRequestsAfter(long requestId) {
    return (requests.isEmpty()
            || requests.firstLongKey() > Math.max(requestId, lastFinishRequestId))
        && grantedVotes.isEmpty()
        && !receivingReply
        && connection.getUnsentBytes() == 0;
  }

  boolean hasRequestInFlight() {
    return !requests.isEmpty();
  }

  boolean isRequestInFlight(long requestId) {
    return requests.containsKey(requestId);
  }

  long getReceivedBytes() {
    return connection.getReceivedBytes();
  }

  boolean isReceivingOrderedTransfer() {
    return connection.isReceivingOrderedTransfer();
  }

  long getSentBytes() {
    return connection.getSentBytes();
  }

  long getUnsentBytesThrough(long requestId) {
    return connection.getUnsentBytesThrough(requestId);
  }

  /** Returns whether a bulk message needs to wait neither for credit nor for a backlog. */
  boolean hasSpareBulkCredit() {
    return connection.getCredit(Lane.BULK) > 0 && connection.isWritable(Lane.BULK);
  }

  void requestAcknowledgement() {
    connection.requestAcknowledgement();
    flushNeeded = true;
  }

  long getAcknowledgementCount() {
    return connection.getAcknowledgementCount();
  }

  /** Discards any later reply to the request, and stops its upload. */
  public void forgetRequest(long requestId) {
    requests.remove(requestId);
    var _ = connection.cancelTransfer(requestId);
  }

  void deliverReply(long requestId, Message reply) {
    ReplyHandler handler = requests.get(requestId);
    if (handler != null && reply instanceof Message.Bulk) {
      minProgressRequestId = Math.min(minProgressRequestId, requestId);
      receivingReply = false;
    }
    if (handler != null && handler.onReply(reply)) {
      requests.remove(requestId);
    }
  }

  void recordChunk(long requestId) {
    minProgressRequestId = Math.min(minProgressRequestId, requestId);
    receivingReply = true;
  }

  /** Returns whether a request up to {@code requestId} has made progress since the last tick. */
  boolean hasProgressUpTo(long requestId) {
    return minProgressRequestId <= requestId;
  }

  void clearProgress() {
    minProgressRequestId = Long.MAX_VALUE;
  }

  boolean isReceivingReply() {
    return receivingReply;
  }

  long getLastRequestId() {
    return lastRequestId;
  }

  long getNanos() {
    return session.getNanos();
  }

  /** The pong of a later ping proves that the server has the request sent at {@code sendNanos}. */
  boolean mayBeQueuedBehindUpload(long sendNanos) {
    return session.heartbeat.hasUnacknowledgedUpload() && !session.hasPongAfter(sendNanos);
  }

  /** Returns whether a vote that is at least {@code ageNanos} old may still be in transfer. */
  boolean hasUploadOlderThan(long ageNanos) {
    return (connection.getUnsentBytes() > 0 || session.heartbeat.hasUnacknowledgedUpload())
        && lockWaits.hasRequestOlderThan(ageNanos);
  }

  void flush() {
    if (flushNeeded) {
      flushNeeded = false;
      connection.flush();
    }
  }

  /** Closes the connection without a call to any request's handler. */
  void closeConnection() {
    connection.close();
  }

  void close() {
    connection.close();
    while (!requests.isEmpty()) {
      requests.removeFirst().onLinkLost();
    }
    reads.restartQueued();
  }
}
