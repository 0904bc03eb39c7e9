package dev.tidemark.agent;

import static dev.tidemark.agent.WorkerChannel.createReply;
import static dev.tidemark.agent.WorkerChannel.putUuid;

import dev.tidemark.agent.WorkerChannel.Status;
import dev.tidemark.client.CommitDetails;
import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.ConflictException;
import dev.tidemark.client.DatabaseSize;
import dev.tidemark.client.HistoryDivergedException;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.ObjectDescription;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Executes one worker's requests in order, on that worker's thread. */
final class WorkerSession implements AutoCloseable {
  private static final long GREETING = 0x544d_4147_0000_0004L; // "TMAG", version 4

  /** Rises with additions that a worker of the same version may ignore. */
  private static final int REVISION = 1;

  /** The first byte of a request. The wire carries the ordinal: append only. */
  private enum Opcode {
    BEGIN,
    RELEASE,
    LOAD,
    PREFETCH,
    ALLOCATE,
    OID_LIMIT,
    VOTE,
    FINISH,
    ABORT,
    RESOLVE,
    LAST_TID,
    LOAD_AT,
    LIST_OIDS,
    FINISH_IF_HELD,
    FIND_COMMIT,
    CLAIM,
    UPLOAD_BLOB,
    LOAD_BLOB,
    LIST_COMMITS,
    HORIZON,
    SIZES,
    PACK,
    LOAD_REFERENCES,
    PIN,
    PACK_BLOBS,
    LOAD_DETAILS,
    TID_BEFORE,
    LOGGED_VOTE,
    ATTEMPT_AGE
  }

  /** The requests that a restore makes repeatable, with a new snapshot. */
  private static final Set<Opcode> SNAPSHOT_OPCODES =
      EnumSet.of(
          Opcode.LOAD,
          Opcode.LOAD_AT,
          Opcode.FIND_COMMIT,
          Opcode.VOTE,
          Opcode.LOGGED_VOTE,
          Opcode.LOAD_BLOB,
          Opcode.LOAD_DETAILS,
          Opcode.LIST_COMMITS);

  /** A download or pack that takes longer is answered as incomplete, and goes on. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(2);

  /** Stands for a commit that is not retained. A storage that does not know it ignores it. */
  private static final byte[] EXPIRED_METADATA = {0, 'T', 'M', 'E'};

  private static final Opcode[] OPCODES = Opcode.values();

  private final TidemarkClient client;
  private final WorkerChannel channel;
  private final WorkerSnapshot snapshot;
  private final IssuedOids issuedOids;
  private final PackRuns packRuns;
  private final SharedRecords sharedRecords;
  private final WorkerBlobs blobs;
  private final WorkerVote vote;
  private volatile boolean isCommitting;
  private volatile boolean isStopping;

  WorkerSession(
      TidemarkClient client,
      WorkerChannel channel,
      WorkerSnapshot snapshot,
      IssuedOids issuedOids,
      BlobCache blobCache,
      PackRuns packRuns,
      SharedRecords sharedRecords,
      VoteMemory.Charge charge) {
    this.client = client;
    this.channel = channel;
    this.snapshot = snapshot;
    this.issuedOids = issuedOids;
    this.packRuns = packRuns;
    this.sharedRecords = sharedRecords;
    this.blobs = new WorkerBlobs(client, blobCache, charge);
    this.vote = new WorkerVote(client, snapshot, issuedOids, blobs, charge);
  }

  /** Serves requests until the worker disconnects or breaks the protocol, or the agent stops. */
  void run() throws IOException, InterruptedException {
    ClusterIdentity identity = client.getClusterIdentity();
    ByteBuffer greeting = createReply(Status.OK, 6 * Long.BYTES + Integer.BYTES).putLong(GREETING);
    putUuid(putUuid(greeting, identity.databaseId()), identity.clusterId());
    channel.send(greeting.putLong(snapshot.getAgentId()).putInt(REVISION));
    try {
      for (int code; (isCommitting || !isStopping) && (code = channel.readOpcode()) >= 0; ) {
        if (code >= OPCODES.length) {
          throw new ProtocolException("Unknown opcode " + code);
        }
        isCommitting =
            vote.isHeld() || OPCODES[code] == Opcode.VOTE || OPCODES[code] == Opcode.LOGGED_VOTE;
        ByteBuffer reply = executeAndReport(OPCODES[code]);
        isCommitting = vote.isHeld();
        if (reply != null) {
          sharedRecords.publishWatermark();
          sharedRecords.publishLease();
          channel.send(reply);
        }
      }
    } catch (ProtocolException e) {
      channel.send(createReply(Status.ERROR, e));
    }
  }

  /** Makes {@link #run} return after the current request or commit. Any thread may call it. */
  void stopAfterCommit() throws IOException {
    isStopping = true;
    if (!isCommitting) {
      channel.shutdownInput();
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
    } catch (HistoryDivergedException e) {
      // A restore has ended the snapshot. If the client has failed for good, the next BEGIN says
      // so.
      return createReply(SNAPSHOT_OPCODES.contains(opcode) ? Status.UNAVAILABLE : Status.ERROR, e);
    } catch (RefusedException e) {
      return createReply(
          switch (e.getCode()) {
            case DANGLING_REFERENCE -> Status.DANGLING_REFERENCE;
            case OBJECT_DELETED -> Status.OBJECT_DELETED;
            default -> Status.ERROR;
          },
          e);
    } catch (TidemarkException
        | IllegalArgumentException
        | IllegalStateException
        | UncheckedIOException e) {
      return createReply(Status.ERROR, e);
    }
  }

  /** Reads the whole request before anything can fail, so that the stream stays aligned. */
  private @Nullable ByteBuffer execute(Opcode opcode) throws IOException, InterruptedException {
    return switch (opcode) {
      case BEGIN ->
          begin(
              channel.in.readBoolean(),
              SnapshotToken.read(channel.in),
              channel.in.readLong(),
              channel.in.readLong());
      case RELEASE -> {
        snapshot.close();
        yield null;
      }
      case PIN -> {
        pinSnapshot(SnapshotToken.read(channel.in));
        yield null;
      }
      case LOAD -> loadAndShare(channel.in.readLong(), resume(SnapshotToken.read(channel.in)));
      case LOAD_AT ->
          loadAt(
              channel.in.readLong(),
              channel.in.readLong(),
              SnapshotToken.read(channel.in),
              channel.in.readLong());
      case FIND_COMMIT ->
          findCommit(channel.in.readLong(), SnapshotToken.read(channel.in), channel.in.readLong());
      case PREFETCH -> {
        prefetch(
            channel.in.readLong(), channel.readLongs(channel.readCount(Limits.MAX_COMMIT_OBJECTS)));
        yield null;
      }
      case ALLOCATE -> createReply(issuedOids.allocateOids(channel.in.readInt()));
      case OID_LIMIT -> createReply(client.claimOids(0));
      case LIST_OIDS -> listOids(channel.in.readLong(), SnapshotToken.read(channel.in));
      case ATTEMPT_AGE -> {
        vote.setAttemptAge(channel.readCount(Integer.MAX_VALUE));
        yield null;
      }
      case VOTE -> createReply(Status.OK, vote.receiveVote(0, false, channel));
      case LOGGED_VOTE ->
          createReply(
              Status.OK,
              vote.receiveVote(channel.in.readLong(), channel.in.readBoolean(), channel));
      case FINISH -> createReply(vote.finish(Transaction::finish));
      case FINISH_IF_HELD -> createReply(vote.finish(Transaction::finishIfHeld));
      case ABORT -> {
        vote.close();
        yield null;
      }
      case RESOLVE -> {
        long[] id = channel.readLongs(3);
        yield createReply(client.resolveCommit(new CommitId(id[0], id[1], id[2])).orElse(0));
      }
      case CLAIM -> {
        issuedOids.claimOids(LongStream.of(channel.in.readLong()));
        yield createReply(Status.OK, 0);
      }
      case UPLOAD_BLOB -> createReply(blobs.receiveUpload(channel, channel.in.readLong()));
      case LOAD_BLOB ->
          loadBlob(channel.in.readLong(), SnapshotToken.read(channel.in), channel.in.readLong());
      case LIST_COMMITS ->
          listCommits(
              channel.in.readLong(),
              channel.in.readLong(),
              channel.in.readBoolean(),
              SnapshotToken.read(channel.in));
      case HORIZON -> createReply(client.getHistory().getHorizonTid());
      case SIZES -> {
        awaitTid(channel.in.readLong());
        DatabaseSize size = client.measureSize();
        yield createReply(Status.OK, 2 * Long.BYTES)
            .putLong(size.objectCount())
            .putLong(size.sizeBytes());
      }
      case PACK, PACK_BLOBS -> {
        // For PACK, the worker has checked the database's state and verified the reference lists.
        GarbageOptions options =
            GarbageOptions.createForPack(channel.in.readLong(), opcode == Opcode.PACK_BLOBS);
        boolean hasEnded = packRuns.awaitRun(options, MAX_WAIT);
        try (ReadTransaction latest = client.beginLatest()) {
          yield createReply(hasEnded ? latest.getSnapshotTid() : 0);
        }
      }
      case LOAD_REFERENCES ->
          loadReferences(channel.in.readLong(), resume(SnapshotToken.read(channel.in)));
      case LOAD_DETAILS ->
          loadDetails(
              channel.in.readLong(),
              channel.in.readLong(),
              channel.in.readLong(),
              SnapshotToken.read(channel.in));
      case TID_BEFORE -> {
        OptionalLong tid = packRuns.findTidBefore(Duration.ofMillis(channel.in.readLong()));
        yield tid.isPresent() ? createReply(tid.getAsLong()) : createReply(Status.OK, 0);
      }
      case LAST_TID -> {
        awaitTid(channel.in.readLong());
        try (ReadTransaction verified = client.beginRead()) {
          yield createReply(verified.getSnapshotTid());
        }
      }
    };
  }

  private ByteBuffer begin(
      boolean latest, @Nullable SnapshotToken previous, long ownCommitTid, long floorTid)
      throws InterruptedException {
    awaitTid(floorTid);
    SnapshotToken token = snapshot.advance(latest);
    long[] changedOids = snapshot.findChangedOids(previous, token, ownCommitTid);
    int count = changedOids == null ? 0 : changedOids.length;
    ByteBuffer reply = createReply(Status.OK, SnapshotToken.BYTES + 1 + Long.BYTES * count);
    token.writeTo(reply);
    reply.put((byte) (changedOids == null ? 1 : 0));
    for (int index = 0; changedOids != null && index < count; index++) {
      reply.putLong(changedOids[index]);
    }
    return reply;
  }

  /** Brings the watermark to {@code tid}, which another agent may have seen, or to the last TID. */
  private void awaitTid(long tid) {
    if (tid > client.getLastTid()) {
      client.beginLatest().close();
    }
  }

  private ReadTransaction resume(@Nullable SnapshotToken token) {
    if (token == null) {
      throw new IllegalArgumentException("The request needs a snapshot; send BEGIN first");
    }
    return snapshot.resume(token);
  }

  private ByteBuffer listOids(long firstOid, @Nullable SnapshotToken token) {
    ReadTransaction transaction = resume(token);
    // The list for TID 0 has every object that was created later, deleted ones included.
    PrimitiveIterator.OfLong listed =
        client.listOids(0, firstOid, Limits.END_CLIENT_OID).iterator();
    long[] oids = {};
    while (oids.length == 0 && listed.hasNext()) {
      LongStream.Builder page = LongStream.builder();
      for (int count = 0; count < Limits.MAX_REQUEST_OIDS && listed.hasNext(); count++) {
        page.add(listed.nextLong());
      }
      oids = omitBlobParts(transaction, page.build().toArray());
    }
    return putLongs(createReply(Status.OK, Long.BYTES * oids.length), oids);
  }

  private static long[] omitBlobParts(ReadTransaction transaction, long[] oids) {
    return transaction.describeObjects(oids).stream()
        .filter(object -> !object.kind().isBlobPart())
        .mapToLong(ObjectDescription::oid)
        .toArray();
  }

  private ByteBuffer listCommits(
      long afterTid, long lastTid, boolean newestFirst, @Nullable SnapshotToken token) {
    ReadTransaction pinned = resume(token);
    ByteBuffer reply = CommitPages.createPage(client.getHistory(), afterTid, lastTid, newestFirst);
    checkGeneration(pinned, client.getCacheGeneration());
    return reply;
  }

  private static void checkGeneration(@Nullable ReadTransaction pinned, long generation) {
    if (pinned != null && pinned.getCacheGeneration() != generation) {
      throw WorkerSnapshot.createEndedHistoryError(pinned.getSnapshotTid());
    }
  }

  /** A blob is immutable, so the last snapshot that has it supplies it, even after a pack. */
  private ByteBuffer loadBlob(long oid, @Nullable SnapshotToken token, long floorTid)
      throws InterruptedException {
    awaitTid(floorTid);
    ReadTransaction pinned = token == null ? null : snapshot.resume(token);
    try (ReadTransaction current = client.beginRead()) {
      checkGeneration(pinned, current.getCacheGeneration());
      if (pinned != null && pinned.loadVersion(oid).exists()) {
        return createBlobReply(oid, pinned);
      }
      ObjectVersion blob = current.loadVersion(oid);
      if (blob.exists() || blob.startTid() == 0) {
        return createBlobReply(oid, current);
      }
      try (ReadTransaction beforeDeletion = beginAtOrBefore(findFirstDeletion(blob, current) - 1)) {
        checkGeneration(current, beforeDeletion.getCacheGeneration());
        return createBlobReply(oid, beforeDeletion);
      }
    }
  }

  /** Returns the TID at which a collection deleted the first part of {@code deletedBlob}. */
  private long findFirstDeletion(ObjectVersion deletedBlob, ReadTransaction current) {
    try (ReadTransaction earlier = beginAtOrBefore(deletedBlob.startTid() - 1)) {
      long[] chunkOids = earlier.loadVersion(deletedBlob.oid()).referencedOids();
      return current.describeObjects(chunkOids).stream()
          .filter(chunk -> !chunk.exists())
          .mapToLong(ObjectDescription::startTid)
          .reduce(deletedBlob.startTid(), Math::min);
    }
  }

  private ByteBuffer createBlobReply(long oid, ReadTransaction source) throws InterruptedException {
    ObjectVersion blob = source.loadVersion(oid);
    byte[] path =
        blob.exists()
            ? blobs.awaitFile(source, blob, MAX_WAIT).map(this::encodePath).orElse(new byte[0])
            : new byte[0];
    return createReply(Status.OK, 1 + path.length).put((byte) (blob.exists() ? 1 : 0)).put(path);
  }

  private byte[] encodePath(Path path) {
    return path.toString().getBytes(StandardCharsets.UTF_8);
  }

  private static ByteBuffer loadReferences(long oid, ReadTransaction transaction) {
    ObjectVersion version = transaction.loadVersion(oid);
    ByteBuffer reply = createReply(Status.OK, 1 + Long.BYTES * version.referencedOids().length);
    return putLongs(
        reply.put((byte) (version.referencesComplete() ? 1 : 0)), version.referencedOids());
  }

  private static ByteBuffer putLongs(ByteBuffer reply, long[] values) {
    Arrays.stream(values).forEach(reply::putLong);
    return reply;
  }

  private ByteBuffer loadAt(long oid, long tid, @Nullable SnapshotToken token, long floorTid) {
    awaitTid(floorTid);
    ReadTransaction pinned = token == null ? null : snapshot.resume(token);
    try (ReadTransaction transaction = beginAtOrBefore(tid)) {
      checkGeneration(pinned, transaction.getCacheGeneration());
      return createVersionReply(loadVersion(oid, transaction));
    }
  }

  /** Answers for the version that starts at {@code startTid}, which is at most {@code lastTid}. */
  private ByteBuffer loadDetails(
      long oid, long startTid, long lastTid, @Nullable SnapshotToken token) {
    awaitTid(startTid);
    ReadTransaction pinned = token == null ? null : snapshot.resume(token);
    for (long tid = lastTid; ; ) {
      try (ReadTransaction transaction = beginAtOrBefore(tid)) {
        checkGeneration(pinned, transaction.getCacheGeneration());
        ObjectVersion version = loadVersion(oid, transaction);
        if (version.startTid() <= Math.max(0, startTid)) {
          return version.startTid() == startTid
              ? DetailsBlobs.createReply(version, transaction)
              : createReply(Status.OK, 0);
        }
        tid = version.startTid() - 1;
      }
    }
  }

  private ByteBuffer findCommit(long tid, @Nullable SnapshotToken token, long floorTid) {
    awaitTid(floorTid);
    ReadTransaction pinned = token == null ? null : snapshot.resume(token);
    Optional<CommitDetails> details = client.findCommit(tid);
    checkGeneration(pinned, client.getCacheGeneration());
    byte[] label = details.map(CommitDetails::label).orElse("").getBytes(StandardCharsets.UTF_8);
    byte[] metadata = details.map(CommitDetails::metadata).orElse(EXPIRED_METADATA);
    ByteBuffer reply = createReply(Status.OK, Integer.BYTES + label.length + metadata.length);
    return reply.putInt(label.length).put(label).put(metadata);
  }

  private ByteBuffer loadAndShare(long oid, ReadTransaction transaction) {
    ObjectVersion version = loadVersion(oid, transaction);
    byte[] data = version.data();
    if (data != null) {
      sharedRecords.addRecord(snapshot.createToken(transaction), oid, version.startTid(), data);
    }
    return createVersionReply(version);
  }

  private static ObjectVersion loadVersion(long oid, ReadTransaction transaction) {
    ObjectVersion version = isValidOid(oid) ? transaction.loadVersion(oid) : null;
    // The parts of blobs appear as objects that have never existed.
    return version == null || version.kind().isBlobPart()
        ? new ObjectVersion(oid, 0, ObjectVersion.OPEN, null, new long[0], true)
        : version;
  }

  private static ByteBuffer createVersionReply(ObjectVersion version) {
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
    awaitTid(tid);
    return client.beginAt(client.findEquivalentTid(Math.min(tid, client.getLastTid())));
  }

  private void pinSnapshot(@Nullable SnapshotToken token) {
    runWithoutReply(() -> resume(token));
  }

  private void prefetch(long tid, long[] oids) {
    runWithoutReply(
        () -> {
          try (ReadTransaction transaction = beginAtOrBefore(tid)) {
            transaction.prefetch(Arrays.stream(oids).filter(WorkerSession::isValidOid).toArray());
          }
        });
  }

  private void runWithoutReply(Runnable action) {
    // Without a lease, beginRead would delay the worker's next request by unavailableTimeout.
    if (!client.getStatistics().serving()) {
      return;
    }
    try {
      action.run();
    } catch (TidemarkException | IllegalArgumentException | IllegalStateException _) {
      // The next load reports the error.
    }
  }

  private static boolean isValidOid(long oid) {
    return oid >= 0 && oid <= Limits.MAX_OID;
  }

  @Override
  public void close() {
    if (isStopping) {
      vote.detachLoggedVote();
    }
    vote.close();
    snapshot.close();
  }
}
