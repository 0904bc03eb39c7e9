package dev.tidemark.replication.microraft.peer;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.peer.DepositMessage.StopReply;
import dev.tidemark.replication.microraft.peer.DepositMessage.WithdrawalReply;
import dev.tidemark.replication.microraft.peer.DepositMessage.WitnessReply;
import dev.tidemark.replication.microraft.peer.PeerMessage.AppendReply;
import dev.tidemark.replication.microraft.peer.PeerMessage.VoteReply;
import dev.tidemark.replication.microraft.peer.PeerMessage.VoteRequest;
import dev.tidemark.replication.microraft.peer.PeerTransport.FrameChannel;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections between servers, all on the Raft thread, which owns this class. A request travels
 * on a connection that its sender opened and the reply on the same one, so a new server can answer
 * before it knows the membership. Connections open on demand and close when silent. Messages
 * without a connection are dropped, except for the latest request, which waits for the handshake.
 *
 * <p>A cloned machine may state its original's address. So a vote request is delivered only from
 * the process that answers at that address, and no other process displaces a member's connection.
 */
public final class PeerNetwork {
  private static final Logger LOG = LoggerFactory.getLogger(PeerNetwork.class);
  private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int SILENT_ELECTION_TIMEOUTS = 4;

  /** A link that has to send this part of its packets again stalls often. */
  private static final double MAX_LOSS_FRACTION = 0.01;

  /** TCP also repeats packets that are merely late, as on a busy machine. */
  private static final int MIN_LOST_PACKET_COUNT = 3;

  private static final int PACKET_BYTES = 1400;

  /** Receives the events, on the Raft thread. */
  public interface Handler {
    /** Returns what this server states at the start of each connection. */
    Hello getHello();

    /** Decides on each connection, whichever side has opened it. */
    boolean acceptsPeer(Hello peer);

    /** Returns the time allowed for a vote, during which the voter's disk may keep it silent. */
    long getVoteTimeoutNanos();

    void onMessage(Member sender, PeerMessage message);

    /** Reports that {@code sender} is still transmitting a request, which is a sign of life. */
    void onPartialRequest(Member sender);

    /** Ends a burst of messages. */
    void onReadComplete();

    /** Precedes {@link #onConnected} if another process than before answers at the address. */
    default void onNewProcess(int memberId) {}

    /** Reports a new connection for requests; earlier requests may be lost. */
    void onConnected(int memberId);

    /** Reports that the connection on which {@code memberId} sent requests has closed. */
    void onRequesterLost(int memberId);
  }

  private final LogSettings settings;
  private final PeerTransport transport;
  private final Scheduler scheduler;
  private final Handler handler;

  private final Map<Integer, Link> outboundLinks = new HashMap<>();
  private final Map<Integer, Link> inboundLinks = new HashMap<>();

  /** The process that last answered at each member's address. */
  private final Map<Integer, Long> processIdsByMember = new HashMap<>();

  private final List<FrameChannel> unflushedChannels = new ArrayList<>();
  private long lastWarningNanos;

  public PeerNetwork(
      LogSettings settings, PeerTransport transport, Scheduler scheduler, Handler handler) {
    this.settings = settings;
    this.transport = transport;
    this.scheduler = scheduler;
    this.handler = handler;
    lastWarningNanos = scheduler.getNanos() - WARNING_INTERVAL_NANOS;
  }

  /** Binds the peer port. Not for the Raft thread. */
  public void listen() throws IOException {
    transport.listen(() -> new Link(null));
  }

  /** Returns whether requests reach {@code target}, and otherwise starts to connect. */
  public boolean ensureConnection(Member target) {
    Link link = outboundLinks.get(target.id());
    if (link == null || (link.closed && scheduler.getNanos() - link.createdNanos > REDIAL_NANOS)) {
      link = new Link(target);
      outboundLinks.put(target.id(), link);
      transport.connect(target.peerAddress(), link);
    }
    return link.peer != null && !link.closed;
  }

  /** Returns whether the last connection to {@code memberId} was refused or has closed. */
  public boolean hasConnectionFailed(int memberId) {
    Link link = outboundLinks.get(memberId);
    return link != null && link.closed;
  }

  /** Returns this process, and the one that last answered at each address, by member ID. */
  public Map<Integer, Long> getProcessIds() {
    Map<Integer, Long> processIds = new HashMap<>(processIdsByMember);
    processIds.put(settings.memberId(), handler.getHello().processId());
    return processIds;
  }

  public void sendMessage(Member target, PeerMessage message) {
    if (isReply(message)) {
      Link link = inboundLinks.get(target.id());
      if (link != null) {
        link.writeMessage(message);
      }
    } else {
      boolean connected = ensureConnection(target);
      Link link = Objects.requireNonNull(outboundLinks.get(target.id()));
      if (connected) {
        link.writeMessage(message);
      } else {
        link.waitingRequest = message;
      }
    }
  }

  /**
   * Returns whether the requests or {@code replies} for {@code memberId} were often lost, since the
   * last call.
   */
  public boolean checkPacketLoss(int memberId, boolean replies) {
    Link link = (replies ? inboundLinks : outboundLinks).get(memberId);
    return link != null && link.checkPacketLoss();
  }

  /** Closes the connections whose peers the handler no longer accepts. */
  public void closeRefusedConnections() {
    Stream.concat(inboundLinks.values().stream(), outboundLinks.values().stream())
        .filter(link -> link.peer != null && !link.closed && !handler.acceptsPeer(link.peer))
        .toList()
        .forEach(Link::close);
  }

  /** Drops the requests that are under way, so that their receivers learn of the close at once. */
  public void resetOutboundConnections() {
    for (Link link : List.copyOf(outboundLinks.values())) {
      if (link.channel != null && !link.closed) {
        link.closed = true;
        link.channel.resetConnection();
      }
    }
  }

  public void flush() {
    while (!unflushedChannels.isEmpty()) {
      unflushedChannels.removeLast().flush();
    }
  }

  /** Returns whether {@code peer} answers at its address, and otherwise starts to find out. */
  private boolean confirmAddress(Hello peer) {
    if (Objects.equals(processIdsByMember.get(peer.sender().id()), peer.processId())) {
      return true;
    }
    ensureConnection(peer.sender());
    return false;
  }

  private static boolean isReply(PeerMessage message) {
    return message instanceof AppendReply
        || message instanceof VoteReply
        || message instanceof StopReply
        || message instanceof WitnessReply
        || message instanceof WithdrawalReply;
  }

  /** One connection. {@code target} is null if the peer opened it. */
  private final class Link implements PeerTransport.FrameHandler {
    private final @Nullable Member target;
    private final long createdNanos = scheduler.getNanos();
    private @Nullable FrameChannel channel;
    private @Nullable Hello peer;
    private @Nullable PeerMessage waitingRequest;
    private @Nullable VoteRequest unconfirmedRequest;
    private long lastInputNanos;
    private long retransmissionCount;

    /** An estimate for the time since the last check. */
    private long sentPacketCount;

    private boolean hasPartialFrame;
    private boolean closed;

    Link(@Nullable Member target) {
      this.target = target;
    }

    void writeMessage(PeerMessage message) {
      FrameChannel open = Objects.requireNonNull(channel);
      if (!open.isWritable()) {
        close();
        return;
      }
      ByteBuf frame = PeerCodec.encodeMessage(open.getAllocator(), message);
      sentPacketCount += Math.ceilDiv(frame.readableBytes(), PACKET_BYTES);
      open.writeFrame(frame);
      if (!unflushedChannels.contains(open)) {
        unflushedChannels.add(open);
      }
    }

    boolean checkPacketLoss() {
      if (channel == null || closed) {
        return false;
      }
      long lostCount = channel.countRetransmissions() - retransmissionCount;
      boolean lossy =
          lostCount >= MIN_LOST_PACKET_COUNT && lostCount > MAX_LOSS_FRACTION * sentPacketCount;
      retransmissionCount += lostCount;
      sentPacketCount = 0;
      return lossy;
    }

    private void close() {
      closed = true;
      Objects.requireNonNull(channel).close();
    }

    @Override
    public void onOpen(FrameChannel opened) {
      channel = opened;
      opened.writeFrame(
          PeerCodec.encodeHello(
              opened.getAllocator(), settings.databaseId(), handler.getHello(), target));
      opened.flush();
      lastInputNanos = scheduler.getNanos();
      closeIfSilent();
    }

    private void closeIfSilent() {
      if (closed) {
        return;
      }
      long remainingNanos =
          Math.max(settings.electionTimeout().toNanos(), handler.getVoteTimeoutNanos())
                  * SILENT_ELECTION_TIMEOUTS
              - (scheduler.getNanos() - lastInputNanos);
      if (remainingNanos > 0) {
        // The timeout shrinks again once a leader is known.
        long maxDelayNanos = settings.electionTimeout().toNanos() * SILENT_ELECTION_TIMEOUTS;
        scheduler.schedule(Math.min(remainingNanos, maxDelayNanos), this::closeIfSilent);
      } else {
        close();
      }
    }

    @Override
    public void onInput() {
      lastInputNanos = scheduler.getNanos();
      hasPartialFrame = true;
    }

    @Override
    public void onFrame(ByteBuf frame) {
      hasPartialFrame = false;
      if (closed) {
        return;
      }
      try {
        if (peer == null) {
          Hello hello = PeerCodec.decodeHello(frame, settings.databaseId());
          PeerCodec.checkHelloTarget(frame, settings.memberId());
          acceptHello(hello);
        } else {
          deliverMessage(peer, PeerCodec.decodeMessage(frame));
        }
      } catch (CorruptedFrameException | IndexOutOfBoundsException e) {
        onRefusal(Objects.requireNonNull(channel).getRemoteAddress(), e);
        close();
      }
    }

    private void deliverMessage(Hello sender, PeerMessage message) {
      unconfirmedRequest = null;
      if (message instanceof VoteRequest request && !confirmAddress(sender)) {
        unconfirmedRequest = request;
      } else {
        handler.onMessage(sender.sender(), message);
      }
    }

    private void acceptHello(Hello hello) {
      Member member = hello.sender();
      boolean expected =
          target == null ? member.id() != settings.memberId() : member.isSameServer(target);
      if (!expected || !handler.acceptsPeer(hello)) {
        throw new CorruptedFrameException(
            "The membership has no member %s at %s; that server was removed or cloned"
                .formatted(member.id(), member.peerAddress()));
      }
      Link inbound = inboundLinks.get(member.id());
      if (target == null) {
        acceptInbound(hello, inbound);
        return;
      }
      peer = hello;
      Long formerProcessId = processIdsByMember.put(member.id(), hello.processId());
      if (!Objects.equals(formerProcessId, hello.processId())) {
        handler.onNewProcess(member.id());
      }
      if (waitingRequest != null) {
        writeMessage(waitingRequest);
      }
      handler.onConnected(member.id());
      if (inbound != null && !inbound.closed && inbound.unconfirmedRequest != null) {
        inbound.deliverMessage(Objects.requireNonNull(inbound.peer), inbound.unconfirmedRequest);
      }
    }

    private void acceptInbound(Hello hello, @Nullable Link replaced) {
      if (replaced != null
          && Objects.requireNonNull(replaced.peer).processId() != hello.processId()
          && !confirmAddress(hello)) {
        // A restarted member is confirmed by the time that it connects again.
        close();
        return;
      }
      peer = hello;
      inboundLinks.put(hello.sender().id(), this);
      if (replaced != null) {
        replaced.close();
      }
    }

    @Override
    public void onReadComplete() {
      if (hasPartialFrame && !closed && target == null && peer != null) {
        handler.onPartialRequest(peer.sender());
      }
      handler.onReadComplete();
    }

    @Override
    public void onClosed() {
      closed = true;
      if (peer != null && inboundLinks.remove(peer.sender().id(), this)) {
        handler.onRequesterLost(peer.sender().id());
      }
    }

    @Override
    public void onRefusal(Object address, Throwable cause) {
      long nowNanos = scheduler.getNanos();
      if (nowNanos - lastWarningNanos >= WARNING_INTERVAL_NANOS) {
        lastWarningNanos = nowNanos;
        LOG.warn("No replication connection with {}: {}", address, cause.toString());
      }
    }
  }
}
