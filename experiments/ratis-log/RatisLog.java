package dev.tidemark.replication.ratis;

import dev.tidemark.protocol.Invariant;
import dev.tidemark.protocol.io.DurableFiles;
import dev.tidemark.replication.LogListener;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.ReplicatedLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link ReplicatedLog} on Apache Ratis over gRPC. It trusts its directory: it does not detect a
 * disk that was wiped or restored from an old copy.
 *
 * <p>Thread-safe. The thread of {@code events} owns the reported leader.
 */
public final class RatisLog implements ReplicatedLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(RatisLog.class);
  private static final long LEADER_POLL_MILLIS = 50;
  private static final long TRANSFER_TIMEOUT_MILLIS = 5_000;

  /** Shows that this directory founded the cluster, so the initial members may elect a leader. */
  private static final String FOUNDER_FILE = "founder";

  private record Leadership(long term, @Nullable Member leader) {}

  private final LogSettings settings;
  private final RaftGroupId groupId;
  private final RaftPeerId peerId;
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong nextCallId = new AtomicLong();
  private final AtomicLong abandonedTerm = new AtomicLong(-1);
  private final Retention retention;
  private final ScheduledExecutorService events =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("ratis-events").daemon().factory());

  private volatile RaftServer.@Nullable Division division;
  private volatile @Nullable ListenerStateMachine stateMachine;
  private Leadership reportedLeadership = new Leadership(0, null);

  public RatisLog(LogSettings settings) {
    this.settings = settings;
    this.groupId = RaftGroupId.valueOf(settings.databaseId());
    this.peerId = toPeerId(settings.memberId());
    this.retention = new Retention(settings.retainedBytes());
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The periodic task ends with the executor.
  public void start(LogListener listener, LogPosition checkpoint) {
    RatisConfiguration.forbidDeserialization();
    Runnable leaderReport = () -> reportLeader(listener);
    ListenerStateMachine machine =
        new ListenerStateMachine(listener, checkpoint, retention, () -> submitEvent(leaderReport));
    stateMachine = machine;
    try {
      Path founderFile = settings.directory().resolve(FOUNDER_FILE);
      DurableFiles.createDirectories(settings.directory());
      if (settings.bootstrap()) {
        DurableFiles.replaceFile(founderFile, new byte[0]);
      }
      List<Member> founders = Files.exists(founderFile) ? settings.initialMembers() : List.of();
      RaftServer server =
          RaftServer.newBuilder()
              .setServerId(peerId)
              .setGroup(
                  RaftGroup.valueOf(groupId, founders.stream().map(RatisLog::toPeer).toList()))
              .setOption(RaftStorage.StartupOption.RECOVER)
              .setProperties(RatisConfiguration.createProperties(settings))
              .setParameters(RatisConfiguration.createParameters(settings, machine::syncDirectory))
              .setStateMachine(machine)
              .build();
      division = server.getDivision(groupId);
      server.start();
      discardEntriesBehind(checkpoint);
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "Cannot start the replicated log in %s on %s"
              .formatted(settings.directory(), settings.listenAddress()),
          exception);
    }
    // Ratis has no event for a follower that loses its leader.
    events.scheduleWithFixedDelay(leaderReport, 0, LEADER_POLL_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public void append(long term, byte[] entry) {
    Invariant.check(entry.length <= MAX_ENTRY_BYTES, "entry size", entry.length, MAX_ENTRY_BYTES);
    RaftServer.Division started = getDivision();
    if (term <= abandonedTerm.get() || term != started.getInfo().getCurrentTerm()) {
      return;
    }
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(peerId)
            .setGroupId(groupId)
            .setCallId(nextCallId.incrementAndGet())
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
            .build();
    // RaftServer would pass the request to another thread and wait for it; the division does not.
    submitRequest(
            () -> ((RaftClientAsynchronousProtocol) started).submitClientRequestAsync(request))
        .exceptionally(
            cause -> {
              abandonTerm(term, cause);
              return null;
            });
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Ratis logs a failed purge; the next one retries.
  public void onCheckpoint(LogPosition checkpoint) {
    Objects.requireNonNull(stateMachine).setCheckpoint(checkpoint);
    getDivision().getRaftLog().purge(retention.getPurgeIndex(checkpoint.index()));
  }

  @Override
  public Runnable retainFrom(long index) {
    return retention.retainFrom(index);
  }

  @Override
  public boolean isVerified() {
    return division != null;
  }

  @Override
  public List<Member> getMembers() {
    RaftServer.Division started = division;
    if (started == null || started.getRaftConf().getCurrentPeers().isEmpty()) {
      return settings.initialMembers();
    }
    RaftConfiguration configuration = started.getRaftConf();
    return Stream.concat(
            configuration.getCurrentPeers().stream().map(peer -> toMember(peer, true)),
            configuration.getCurrentPeers(RaftPeerRole.LISTENER).stream()
                .map(peer -> toMember(peer, false)))
        .sorted(Comparator.comparingInt(Member::id))
        .toList();
  }

  @Override
  public CompletableFuture<Void> changeMembers(List<Member> members) {
    SetConfigurationRequest request =
        new SetConfigurationRequest(
            clientId,
            peerId,
            groupId,
            nextCallId.incrementAndGet(),
            members.stream().filter(Member::voter).map(RatisLog::toPeer).toList(),
            members.stream().filter(member -> !member.voter()).map(RatisLog::toPeer).toList());
    return submitRequest(() -> getDivision().getRaftServer().setConfigurationAsync(request));
  }

  @Override
  public CompletableFuture<Void> transferLeadership(int memberId) {
    return requestTransfer(toPeerId(memberId));
  }

  @Override
  public void close() {
    events.shutdownNow();
    RaftServer.Division started = division;
    if (started == null) {
      return;
    }
    Objects.requireNonNull(stateMachine).expectShutdown();
    try {
      started.getRaftServer().close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Completes a snapshot installation that a stop interrupted; Ratis would stall on the gap. */
  private void discardEntriesBehind(LogPosition checkpoint) {
    RaftServer.Division started = getDivision();
    synchronized (started) {
      TermIndex lastEntry = started.getRaftLog().getLastEntryTermIndex();
      if (lastEntry != null && lastEntry.getIndex() < checkpoint.index()) {
        started.getRaftLog().onSnapshotInstalled(checkpoint.index()).join();
      }
    }
  }

  /** Ends the leadership of {@code term}, so that no entry is logged after a dropped one. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void abandonTerm(long term, Throwable cause) {
    if (abandonedTerm.getAndAccumulate(term, Math::max) >= term) {
      return;
    }
    LOGGER.info("An entry of term {} was dropped: {}", term, cause.toString());
    submitEvent(() -> stepDown(term));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Repeated until the term has ended.
  private void stepDown(long term) {
    DivisionInfo info = getDivision().getInfo();
    if (info.isLeader() && info.getCurrentTerm() == term) {
      events.schedule(
          () -> {
            if (info.isLeader() && info.getCurrentTerm() == term) {
              requestTransfer(null);
              stepDown(term);
            }
          },
          LEADER_POLL_MILLIS,
          TimeUnit.MILLISECONDS);
    }
  }

  /** Asks for a transfer to {@code target}, or for a step-down if that is null. */
  private CompletableFuture<Void> requestTransfer(@Nullable RaftPeerId target) {
    TransferLeadershipRequest request =
        new TransferLeadershipRequest(
            clientId,
            peerId,
            groupId,
            nextCallId.incrementAndGet(),
            target,
            TRANSFER_TIMEOUT_MILLIS);
    return submitRequest(() -> getDivision().getRaftServer().transferLeadershipAsync(request));
  }

  private void reportLeader(LogListener listener) {
    DivisionInfo info = getDivision().getInfo();
    long term = info.getCurrentTerm();
    RaftPeerId leaderId = info.getLeaderId();
    boolean usable = !peerId.equals(leaderId) || info.isLeaderReady();
    if (term != info.getCurrentTerm()) {
      return;
    }
    Member leader =
        getMembers().stream()
            .filter(member -> usable && toPeerId(member.id()).equals(leaderId))
            .findFirst()
            .orElse(null);
    Leadership leadership = new Leadership(term, leader);
    if (!leadership.equals(reportedLeadership)) {
      reportedLeadership = leadership;
      listener.onLeaderChanged(term, leader);
    }
  }

  private void submitEvent(Runnable event) {
    try {
      events.execute(event);
    } catch (RejectedExecutionException exception) {
      LOGGER.debug("The log is closed and ignores an event", exception);
    }
  }

  private RaftServer.Division getDivision() {
    return Objects.requireNonNull(division, "The log has not been started");
  }

  private static CompletableFuture<Void> submitRequest(
      Callable<CompletableFuture<RaftClientReply>> request) {
    try {
      return request
          .call()
          .thenAccept(
              reply -> {
                if (!reply.isSuccess()) {
                  throw new CompletionException(reply.getException());
                }
              });
    } catch (Exception exception) {
      return CompletableFuture.failedFuture(exception);
    }
  }

  private static RaftPeerId toPeerId(int memberId) {
    return RaftPeerId.valueOf(Integer.toString(memberId));
  }

  private static RaftPeer toPeer(Member member) {
    return RaftPeer.newBuilder()
        .setId(toPeerId(member.id()))
        .setAddress(member.peerAddress())
        .setClientAddress(member.clientAddress())
        .setStartupRole(member.voter() ? RaftPeerRole.FOLLOWER : RaftPeerRole.LISTENER)
        .build();
  }

  static Member toMember(RaftPeer peer, boolean voter) {
    return new Member(
        Integer.parseInt(peer.getId().toString()),
        peer.getClientAddress(),
        peer.getAddress(),
        voter);
  }
}
