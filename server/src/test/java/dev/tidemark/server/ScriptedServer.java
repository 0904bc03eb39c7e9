package dev.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.base.HeapShare;
import dev.tidemark.base.Invariant;
import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Changes;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Message.Welcome;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.Write;
import dev.tidemark.protocol.stream.OutgoingTransfer;
import dev.tidemark.protocol.stream.TransferSink;
import dev.tidemark.protocol.stream.WindowPool;
import dev.tidemark.protocol.wire.Lane;
import dev.tidemark.protocol.wire.MessageCodec;
import dev.tidemark.replication.LogListener;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.ReplicatedLog;
import dev.tidemark.server.commit.spool.Spool;
import dev.tidemark.server.context.DiskSpace;
import dev.tidemark.server.context.ServerEnvironment;
import dev.tidemark.server.context.ServerSettings;
import dev.tidemark.server.state.CheckpointCodec;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.testing.MemoryDisk;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.tls.Role;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A real {@link ServerCore} on one thread, whose log commits only while the test allows it. */
final class ScriptedServer {
  private static final int MAX_FRAME_BYTES = 64 << 10;
  private static final Member SELF = new Member(0, "client", "peer", true);

  final ManualScheduler scheduler = new ManualScheduler();
  final NodeCachingStore store;
  final ChangeLog changeLog;
  final ServerCore core;
  final List<ReplicatedState> checkpoints = new ArrayList<>();
  List<Member> members;
  long freeBytes = 1L << 40;
  double cpuLoad;
  Instant wallTime = Instant.parse("2027-01-01T00:00:00Z");
  private final ObjectStore objects;
  private final long heapBytes;
  private final Queue<byte[]> uncommittedEntries = new ArrayDeque<>();
  private long term;
  private long lastIndex;
  private long commitCount;
  private long clientCount;
  private boolean committing;

  /** While it is not null, it receives the reads of the change log instead of the scheduler. */
  Queue<Runnable> heldCatchUpTasks;

  ScriptedServer() {
    this(ServerSettings.DEFAULTS.heapBytes(), ServerSettings.DEFAULTS.changeTailBytes());
  }

  ScriptedServer(long heapBytes, int changeTailBytes) {
    this(heapBytes, changeTailBytes, TestStores.openStore());
  }

  ScriptedServer(long heapBytes, int changeTailBytes, ObjectStore objects) {
    this(
        heapBytes,
        changeTailBytes,
        ReplicatedState.createEmpty(new UUID(1, 2)),
        1,
        new ArrayList<>(List.of(SELF)),
        objects,
        TestStores.openChangeLog(0),
        /* committing= */ true);
  }

  private ScriptedServer(
      long heapBytes,
      int changeTailBytes,
      ReplicatedState checkpoint,
      long term,
      List<Member> members,
      ObjectStore objects,
      ChangeLog changeLog,
      boolean committing) {
    this.committing = committing;
    this.objects = objects;
    this.heapBytes = heapBytes;
    store = new NodeCachingStore(objects);
    this.members = members;
    this.term = term;
    this.changeLog = changeLog;
    ServerEnvironment environment =
        new ServerEnvironment(
            0,
            List.of(),
            store,
            changeLog,
            new Log(),
            checkpoints::add,
            () -> new DiskSpace(freeBytes, 1L << 41),
            () -> cpuLoad,
            new Spool.Directory(new MemoryDisk(0), Path.of("/")),
            null,
            scheduler,
            scheduler,
            task -> {
              if (heldCatchUpTasks == null) {
                scheduler.execute(task);
              } else {
                heldCatchUpTasks.add(task);
              }
            },
            scheduler,
            () -> wallTime,
            new SplittableRandom(1),
            null,
            error -> {
              throw new AssertionError(error);
            });
    core =
        new ServerCore(
            createSettings(heapBytes, changeTailBytes).withHistoryRetention(Duration.ofHours(1)),
            environment,
            checkpoint);
    core.start();
    core.onLeaderChanged(term, SELF);
    runDueTasks();
  }

  private static ServerSettings createSettings(long heapBytes, int changeTailBytes) {
    ServerSettings defaults = ServerSettings.DEFAULTS;
    return new ServerSettings(
        defaults.historyRetention(),
        defaults.maxSnapshotAge(),
        defaults.pinGrace(),
        defaults.exactChangeRetention(),
        defaults.summaryRetention(),
        defaults.commitIdLifetime(),
        defaults.voteTimeout(),
        defaults.reservationTimeout(),
        defaults.maxFanOutDelay(),
        defaults.checkpointInterval(),
        defaults.checkpointBytes(),
        defaults.minFreeBytes(),
        changeTailBytes,
        defaults.maxInlineCommitBytes(),
        heapBytes,
        "");
  }

  /** Returns a server whose log commits nothing until {@link #setCommitting}. */
  static ScriptedServer createWithoutQuorum() {
    return new ScriptedServer(
        ServerSettings.DEFAULTS.heapBytes(),
        ServerSettings.DEFAULTS.changeTailBytes(),
        ReplicatedState.createEmpty(new UUID(1, 2)),
        1,
        new ArrayList<>(List.of(SELF)),
        TestStores.openStore(),
        TestStores.openChangeLog(0),
        /* committing= */ false);
  }

  /** Returns another server that starts from this one's state, which must have no commits. */
  ScriptedServer createNextPrimary() {
    return createFromCheckpoint(
        TestStores.openStore(), TestStores.openChangeLog(core.getState().getLastTid()));
  }

  /** Returns this server after a restart with its files. This object must not be used again. */
  ScriptedServer createRestarted() {
    return createFromCheckpoint(objects, changeLog);
  }

  /** Like {@link #createRestarted}, after the loss of the change log. */
  ScriptedServer createRestartedWithoutChangeLog() {
    return createFromCheckpoint(objects, TestStores.openChangeLog(core.getState().getLastTid()));
  }

  private ScriptedServer createFromCheckpoint(
      ObjectStore initialObjects, ChangeLog initialChangeLog) {
    return new ScriptedServer(
        ServerSettings.DEFAULTS.heapBytes(),
        ServerSettings.DEFAULTS.changeTailBytes(),
        CheckpointCodec.decode(CheckpointCodec.encode(core.getState())),
        term + 1,
        members,
        initialObjects,
        initialChangeLog,
        /* committing= */ true);
  }

  void submitBarrier(Message.Barrier barrier) {
    connectStandby().submit(barrier);
  }

  /** Connects like a standby, which forwards votes with any snapshot and gets no invalidations. */
  Client connectStandby() {
    Client standby = new Client(new Message.ControlHello("standby", null), Role.SERVER);
    standby.watermark = Long.MAX_VALUE;
    return standby;
  }

  void runDueTasks() {
    scheduler.runFor(Duration.ZERO);
  }

  void setCommitting(boolean committing) {
    this.committing = committing;
    commitEntries();
    runDueTasks();
  }

  /** While the log does not commit by itself, commits entries until {@code condition} holds. */
  void commitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      runDueTasks();
      if (!condition.getAsBoolean()) {
        core.apply(new LogPosition(term, ++lastIndex), uncommittedEntries.remove());
      }
    }
  }

  /** Wins the next term; the uncommitted entries are then logged in it. */
  void startNextTerm() {
    core.onLeaderChanged(++term, SELF);
    runDueTasks();
  }

  /** Lets all requests end, and checks that they stayed within their shares and left nothing. */
  void checkCommitMemory() {
    setCommitting(true);
    scheduler.runFor(Duration.ofSeconds(30));
    assertThat(core.getCounters().admission.peakPoolBytes)
        .hasValueLessThanOrEqualTo(HeapShare.COMMITS.getBytes(heapBytes));
    assertThat(core.getSpool().getPeakHeapBytes())
        .isLessThanOrEqualTo(HeapShare.SPOOL.getBytes(heapBytes));
    assertThat(
            List.of(
                core.getCounters().admission.poolBytes.get(),
                core.getCounters().admission.queuedCount.get(),
                core.getSpool().getHeapBytes(),
                core.getSpool().getFileBytes(),
                core.getSpool().getWaiterBudget().getUsedBytes()))
        .as("pool, queues, spool in the heap, spool in files, waiters")
        .containsOnly(0L);
  }

  int getUncommittedEntryCount() {
    return uncommittedEntries.size();
  }

  Client connect() {
    return connectAt(null);
  }

  /** Connects a client whose cache is valid up to {@code position}. */
  Client connectAt(HistoryPosition position) {
    return new Client(new Hello("test", position), Role.WRITE);
  }

  private void commitEntries() {
    while (committing && !uncommittedEntries.isEmpty()) {
      core.apply(new LogPosition(term, ++lastIndex), uncommittedEntries.remove());
    }
  }

  static Write write(long oid, long readTid) {
    return new Write(oid, readTid, Envelope.encode(new byte[] {1}, new long[0]));
  }

  /** A connection that records what the server sends. */
  final WindowPool windowPool = WindowPool.createForHeap(256 << 20);

  final class Client implements Connection {
    final List<Message> received = new ArrayList<>();
    private final Map<Long, Message> replies = new HashMap<>();
    private final ConnectionHandler handler = core.accept(this);
    private final Role role;
    private final String name;
    private final String keyId;
    private final long clientId = ++clientCount;
    private long lastRequestId;
    private final WindowPool.Account account = windowPool.openAccount(this::close);

    /** The ordered messages that wait behind a transfer; null without one. */
    private List<Runnable> heldMessages;

    int maxPartBytes;
    int cancelledTransferCount;
    private boolean writable = true;
    private boolean closed;
    long watermark;

    /** The socket is full after this many more parts of a summary. */
    int writablePartCount = Integer.MAX_VALUE;

    Runnable onPong = () -> {};

    Client(Message hello, Role role) {
      this(hello, role, "", "");
    }

    Client(Message hello, Role role, String name, String keyId) {
      this.name = name;
      this.keyId = keyId;
      this.role = role;
      submit(hello);
    }

    long submit(Message request) {
      long requestId = deliver(request);
      runDueTasks();
      return requestId;
    }

    long deliver(Message request) {
      byte[] encoded = MessageCodec.encode(request);
      if (encoded.length > MAX_FRAME_BYTES && request instanceof Message.PrimaryRequest) {
        TransferSink sink = handler.openSink(++lastRequestId, request.getClass(), encoded.length);
        sink.writeChunk(encoded, () -> {});
        sink.complete();
      } else {
        handler.onMessage(++lastRequestId, request);
      }
      handler.onReadComplete();
      return lastRequestId;
    }

    Message call(Message request) {
      return getReply(submit(request));
    }

    Message getReply(long requestId) {
      return replies.get(requestId);
    }

    Vote createVote(boolean finish, long reservationId, long[] checkedOids, Write... writes) {
      return createVote(finish, reservationId, checkedOids, new long[0], List.of(writes));
    }

    Vote createLink(boolean finish, long sourceOid, long targetOid) {
      long[] targets = {targetOid};
      Write write = new Write(sourceOid, Write.BLIND, Envelope.encode(new byte[1], targets));
      return createVote(finish, 0, new long[0], targets, List.of(write));
    }

    Vote createVote(
        boolean finish,
        long reservationId,
        long[] checkedOids,
        long[] addedReferences,
        List<Write> writes) {
      return new Vote(
          new CommitId(watermark, clientId, ++commitCount),
          watermark,
          writes,
          checkedOids,
          new long[checkedOids.length],
          addedReferences,
          false,
          "test",
          "",
          new byte[0],
          reservationId,
          finish,
          0);
    }

    Vote createCommit(Write... writes) {
      return createVote(true, 0, new long[0], writes);
    }

    long commit(Write... writes) {
      return ((Saved) call(createCommit(writes))).tid();
    }

    void setWritable(boolean writable) {
      this.writable = writable;
      if (writable) {
        handler.onWritable();
        runDueTasks();
      }
    }

    @Override
    public void send(long requestId, Message message) {
      if (closed) {
        return;
      }
      if (heldMessages != null && Lane.findLane(message) == Lane.ORDERED) {
        heldMessages.add(() -> send(requestId, message));
        return;
      }
      switch (message) {
        case Welcome welcome -> watermark = welcome.position().tid();
        case Invalidations batch -> {
          Invariant.check(batch.previousTid() == watermark, "the stream has no gap");
          watermark = batch.lastTid();
        }
        case Message.ChangeSummary part -> {
          Invariant.check(part.previousTid() == watermark, "the stream has no gap");
          watermark = part.last() ? part.lastTid() : watermark;
          writable &= --writablePartCount > 0;
        }
        case PrimaryReply reply ->
            Invariant.check(reply.requiredTid() <= watermark, "a reply follows its invalidation");
        case Message.Pong _ -> onPong.run();
        default -> {}
      }
      received.add(message);
      replies.put(requestId, message);
    }

    @Override
    public Scheduler getScheduler() {
      return scheduler;
    }

    @Override
    public String getRemoteAddress() {
      return "test";
    }

    @Override
    public Role getRemoteRole() {
      return role;
    }

    @Override
    public String getRemoteName() {
      return name;
    }

    @Override
    public String getRemoteKeyId() {
      return keyId;
    }

    @Override
    public boolean isWritable(Lane lane) {
      return writable;
    }

    @Override
    public int getCredit(Lane lane) {
      return writable ? 2 * getFrameBytes() : 0;
    }

    @Override
    public WindowPool getWindowPool() {
      return windowPool;
    }

    @Override
    public void setHandlerBytes(long byteCount) {
      account.setCharge(byteCount, 0);
    }

    @Override
    public void sendEncoded(long requestId, ByteBuffer encoding, Runnable onReleased) {
      throw new AssertionError("A session forwards nothing");
    }

    @Override
    public OutgoingTransfer openTransfer(long requestId, Message header, int arrayBytes) {
      ByteBuffer array = ByteBuffer.allocate(arrayBytes);
      boolean ordered = Lane.findLane(header) == Lane.ORDERED;
      heldMessages = ordered ? new ArrayList<>() : heldMessages;
      return new OutgoingTransfer() {
        @Override
        public boolean needsPart() {
          return writable;
        }

        @Override
        public void writePart(ByteBuffer part) {
          maxPartBytes = Math.max(maxPartBytes, part.remaining());
          if (!array.put(part).hasRemaining()) {
            List<Runnable> later = ordered ? heldMessages : List.of();
            heldMessages = ordered ? null : heldMessages;
            send(requestId, fillHeader(header, array.array()));
            later.forEach(Runnable::run);
          }
        }

        @Override
        public void cancel() {
          cancelledTransferCount++;
        }
      };
    }

    private static Message fillHeader(Message header, byte[] array) {
      return switch (header) {
        case Invalidations batch -> new Invalidations(batch.previousTid(), batch.lastTid(), array);
        case Changes(Invalidations batch) -> new Changes((Invalidations) fillHeader(batch, array));
        default -> {
          Version version = ((Loaded) header).versions().getFirst();
          yield new Loaded(
              List.of(new Version(version.oid(), version.startTid(), version.endTid(), array)));
        }
      };
    }

    @Override
    public void flush() {}

    @Override
    public void setReading(boolean reading) {}

    @Override
    public void close() {
      closed = true;
      account.setCharge(0, 0);
      scheduler.execute(() -> handler.onClosed("closed"));
    }
  }

  private final class Log implements ReplicatedLog {
    @Override
    public void append(long entryTerm, byte[] entry) {
      Invariant.check(entry.length <= MAX_ENTRY_BYTES, "an entry fits the log");
      uncommittedEntries.add(entry);
      scheduler.execute(ScriptedServer.this::commitEntries);
    }

    @Override
    public boolean isVerified() {
      return true;
    }

    @Override
    public List<Member> getMembers() {
      return members;
    }

    @Override
    public void start(LogListener listener, LogPosition checkpoint) {}

    @Override
    public void onCheckpoint(LogPosition checkpoint) {}

    @Override
    public Runnable retainFrom(long index) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> changeMembers(List<Member> members) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> transferLeadership(int memberId) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
  }
}
