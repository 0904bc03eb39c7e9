package dev.tidemark.client.core;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.client.cache.PinnedVersion;
import dev.tidemark.client.commit.CommitAttempts;
import dev.tidemark.client.commit.CommitOperation;
import dev.tidemark.client.commit.CommitOperation.Repetition;
import dev.tidemark.client.commit.CommitRequest;
import dev.tidemark.client.commit.HeldVote;
import dev.tidemark.client.commit.MapWrites;
import dev.tidemark.client.commit.ProtectedWrites;
import dev.tidemark.client.commit.VoteOperation;
import dev.tidemark.client.read.SnapshotChoice;
import dev.tidemark.client.session.ReplyFuture;
import dev.tidemark.client.session.Session;
import dev.tidemark.client.session.SnapshotPoint;
import dev.tidemark.protocol.AddedReferences;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ImportMarker;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.Write;
import dev.tidemark.tree.MapChanges;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot with buffered writes and the two commit phases, without blocking. It remembers the
 * {@code startTid} of everything that it reads, so that the primary can check what was really read
 * instead of trusting the cache.
 */
public final class WritableSnapshot extends Snapshot {
  /** The {@code readTid} that stands for whatever this transaction read, if anything. */
  public static final long AS_READ = Write.BLIND;

  private record GrantedVote(CommitRequest request, HeldVote held) {}

  private final Long2LongOpenHashMap readTids = new Long2LongOpenHashMap(4);
  private final Long2ObjectOpenHashMap<Write> writes = new Long2ObjectOpenHashMap<>(4);
  private final Long2LongOpenHashMap checkedTids = new Long2LongOpenHashMap(0);

  /** The objects that must also be unchanged since the snapshot, whatever TID they name. */
  private final LongOpenHashSet snapshotCheckedOids = new LongOpenHashSet(0);

  private final MapWrites maps = new MapWrites();
  private final ProtectedWrites protectedWrites = new ProtectedWrites();
  private long writtenBytes;
  private boolean serializable;
  private boolean batch;
  private boolean danglingAllowed;
  private String label = "";
  private byte[] metadata = new byte[0];
  private long[] undoneTids = {};
  private Consumer<CommitId> commitIdObserver = _ -> {};
  private final CommitAttempts attempts = new CommitAttempts();
  private long reservationId;
  private long loggedLocksId;
  private boolean isContended;
  private @Nullable LongConsumer accessObserver;
  private @Nullable CommitRequest votedRequest;
  private @Nullable GrantedVote grantedVote;

  WritableSnapshot(Session session, SnapshotPoint point) {
    super(session, point);
  }

  /**
   * Buffers a write. The last write of an object wins, under the condition of the first that states
   * one.
   *
   * @param readTid {@link #AS_READ}, {@link Write#CREATE}, or the {@code startTid} that must be
   *     current
   * @param envelope the new bytes, or null to delete
   */
  public void write(long oid, long readTid, byte @Nullable [] envelope) {
    checkWritable();
    Write previous = writes.get(Limits.checkOid(oid));
    if (previous != null && readTid == Write.CREATE) {
      throw new IllegalArgumentException(
          "Object " + oid + " is already written; it cannot be created");
    }
    long condition = previous == null ? readTid : mergeConditions(oid, previous.readTid(), readTid);
    long newBytes =
        writtenBytes + getSize(envelope) - (previous == null ? 0 : getSize(previous.envelope()));
    checkCommitBytes(newBytes);
    if (previous == null) {
      checkObjectCount(writes.size() + 1L);
    }
    protectedWrites.recordWrite(oid, previous != null);
    if (accessObserver != null && previous == null && readTid != Write.CREATE) {
      accessObserver.accept(oid);
    }
    if (envelope == null && (condition == Write.CREATE || checkedTids.get(oid) == Write.CREATE)) {
      // Nothing remains to be written, but the object must still never have existed.
      checkCurrent(oid, mergeConditions(oid, Write.CREATE, condition));
      writes.remove(oid);
    } else {
      writes.put(oid, new Write(oid, condition, envelope));
    }
    writtenBytes = newBytes;
    if (previous != null && previous.readTid() == AS_READ && condition != AS_READ) {
      snapshotCheckedOids.add(oid);
    }
  }

  public ProtectedWrites getProtectedWrites() {
    return protectedWrites;
  }

  /** Returns the operations on a map. */
  public MapChanges getMapChanges(MapHandle handle) {
    if (accessObserver != null && !maps.getRootOids().contains(handle.rootOid())) {
      accessObserver.accept(handle.rootOid());
    }
    return maps.getChanges(handle);
  }

  /** Throws unless {@code changes} may get another operation. */
  public void checkMapWritable(MapChanges changes) {
    checkWritable();
    checkCommitBytes(writtenBytes + changes.getSizeBytes());
  }

  /**
   * Makes an object the root of an empty map.
   *
   * @param readTid {@link Write#CREATE}, or {@link #AS_READ} to replace a plain object
   */
  public void createMap(MapHandle handle, long readTid) {
    checkWritable();
    protectedWrites.recordWrite(handle.rootOid(), getMapChanges(handle).hasWrites());
    maps.createMap(handle, readTid);
  }

  /** Adds a read check against {@code readTid}, which may be {@link #AS_READ}. */
  public void checkCurrent(long oid, long readTid) {
    checkWritable();
    if (!checkedTids.containsKey(Limits.checkOid(oid))) {
      checkObjectCount(checkedTids.size() + 1L);
    }
    checkedTids.put(oid, mergeConditions(oid, checkedTids.get(oid), readTid));
    if (readTid == AS_READ) {
      snapshotCheckedOids.add(oid);
    }
  }

  public void setSerializable(boolean enabled) {
    checkWritable();
    serializable = enabled;
  }

  public void setBatch(boolean enabled) {
    checkWritable();
    batch = enabled;
  }

  public void allowDanglingReferences() {
    checkWritable();
    danglingAllowed = true;
  }

  public void setLabel(String newLabel) {
    checkWritable();
    if (newLabel.length() > Limits.MAX_LABEL_CHARS) {
      throw new IllegalArgumentException(
          "The label has "
              + newLabel.length()
              + " characters; the limit is "
              + Limits.MAX_LABEL_CHARS);
    }
    label = newLabel;
  }

  public void setMetadata(byte[] newMetadata) {
    checkWritable();
    if (newMetadata.length > Limits.MAX_METADATA_BYTES) {
      throw new IllegalArgumentException(
          "The metadata has %s bytes; the limit is %s"
              .formatted(newMetadata.length, Limits.MAX_METADATA_BYTES));
    }
    metadata = newMetadata.clone();
  }

  /** Adds to the commits that this one undoes. With any, it may write deleted objects (U1). */
  public void addUndoneTids(long[] tids) {
    checkWritable();
    long[] merged =
        LongStream.concat(LongStream.of(undoneTids), LongStream.of(tids))
            .sorted()
            .distinct()
            .toArray();
    if (tids.length == 0 || merged.length > Limits.MAX_COMMIT_OBJECTS) {
      throw new IllegalArgumentException(
          "tids must name 1 to %s commits, but has %s"
              .formatted(Limits.MAX_COMMIT_OBJECTS, tids.length));
    }
    if (merged[0] <= 0 || merged[merged.length - 1] > point.tid()) {
      throw new IllegalArgumentException(
          "TID %s is not a commit up to the snapshot %s"
              .formatted(merged[merged[0] <= 0 ? 0 : merged.length - 1], point.tid()));
    }
    undoneTids = merged;
  }

  public void setCommitIdObserver(Consumer<CommitId> observer) {
    checkWritable();
    commitIdObserver = observer;
  }

  /** Names the reservation that this transaction's vote consumes. */
  public void setReservationId(long newReservationId) {
    reservationId = newReservationId;
  }

  /** Sets {@code Vote.loggedLocksId}. */
  public void setLoggedLocksId(long newLoggedLocksId) {
    checkWritable();
    loggedLocksId = newLoggedLocksId;
  }

  /** Returns whether its vote has conflicted on an object that another transaction reserves. */
  public boolean isContended() {
    return isContended;
  }

  public boolean hasReservation() {
    return reservationId != 0;
  }

  /** Reports the first read and the first write of each existing object, and each opened map. */
  public void setAccessObserver(LongConsumer observer) {
    accessObserver = observer;
  }

  /** Returns the objects and maps that it has read, written or opened. */
  public LongSet listAccessedOids() {
    LongSet oids = new LongOpenHashSet(readTids.keySet());
    oids.addAll(writes.keySet());
    oids.addAll(maps.getRootOids());
    return oids;
  }

  /**
   * Returns the OIDs by which a retry of it can be recognized: the existing objects that it writes
   * or, without any, the maps that it has opened and the objects that it checks.
   */
  public LongSet listTargetOids() {
    LongSet oids = new LongOpenHashSet(writes.size());
    for (Write write : writes.values()) {
      if (write.readTid() != Write.CREATE) {
        oids.add(write.oid());
      }
    }
    if (oids.isEmpty() && hasWrites()) {
      oids.addAll(maps.getRootOids());
      oids.addAll(checkedTids.keySet());
    }
    return oids;
  }

  /** Returns whether a vote with writes has been submitted. */
  public boolean hasSubmittedVote() {
    return votedRequest != null && hasWrites();
  }

  /** Returns what the vote asked for, or null before the vote. */
  @Nullable CommitRequest findVotedRequest() {
    return votedRequest;
  }

  /** Returns those of {@code oids} that this transaction has read into the cache. */
  public long[] selectCachedReads(long[] oids) {
    return Arrays.stream(oids)
        .filter(oid -> isAdmittedToCache() && readTids.containsKey(oid))
        .toArray();
  }

  /** Votes and finishes in one round trip, and ends the transaction. */
  public CompletableFuture<Long> commit() {
    // The snapshot itself satisfies every check except one against an explicit TID.
    CommitRequest request =
        startVote(
            !hasWrites() && checkedTids.values().longStream().anyMatch(tid -> tid != AS_READ));
    return closeAfter(
        request.isEmpty()
            ? confirmServing()
            : session.submit(new CommitOperation(session, request, null, Repetition.ANY_ID)));
  }

  /** Votes. A failure ends the transaction. */
  public CompletableFuture<?> vote() {
    CommitRequest request = startVote(!checkedTids.isEmpty() || maps.hasChecks());
    CompletableFuture<?> voted = request.isEmpty() ? confirmServing() : submitVote(request);
    return voted.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            close();
          }
        });
  }

  /** Finishes a successful vote under its commit ID, and ends the transaction. */
  public CompletableFuture<Long> finish() {
    return finishVote(Repetition.SAME_ID);
  }

  /** Like {@link #finish}, but votes again under a new ID if the vote's ID is fenced. */
  public CompletableFuture<Long> finishWithRetry() {
    return finishVote(Repetition.ANY_ID);
  }

  /** Like {@link #finish}, but fails if the vote is lost, and so never waits for locks. */
  public CompletableFuture<Long> finishIfHeld() {
    return finishVote(Repetition.NEVER);
  }

  /** See {@link CommitAttempts#abandonCommit}. */
  public @Nullable CommitId abandonCommit() {
    return attempts.abandonCommit();
  }

  /** Also releases the locks of an unfinished vote. */
  @Override
  public void close() {
    super.close();
    GrantedVote granted = grantedVote;
    grantedVote = null;
    if (granted != null) {
      session.execute(granted.held()::abort);
    }
  }

  /** Throws unless the transaction is open and has not voted. */
  public void checkWritable() {
    checkOpen();
    if (votedRequest != null) {
      throw new IllegalStateException("The transaction has voted; call finish() or abort()");
    }
  }

  @Override
  @Nullable Write findOwnWrite(long oid) {
    return writes.isEmpty() ? null : writes.get(oid);
  }

  /** Keeps the first TID, so that a faulty cache cannot replace it with the right one unnoticed. */
  @Override
  void recordRead(long oid, long startTid) {
    if (accessObserver != null && !readTids.containsKey(oid)) {
      accessObserver.accept(oid);
    }
    readTids.putIfAbsent(oid, startTid);
  }

  @Override
  CompletableFuture<Version[]> recordReads(CompletableFuture<Version[]> versions) {
    return versions.thenApply(
        loaded -> {
          for (Version version : loaded) {
            if (version.startTid() != ObjectVersion.UNCOMMITTED) {
              recordRead(version.oid(), version.startTid());
            }
          }
          return loaded;
        });
  }

  private CompletableFuture<?> submitVote(CommitRequest request) {
    VoteOperation operation = new VoteOperation(session, request, null);
    // Chained before submission, so that the renewals start on the scheduler.
    CompletableFuture<?> voted =
        operation.result.thenAccept(
            grant ->
                grantedVote =
                    new GrantedVote(request, HeldVote.startRenewing(session, request, grant)));
    var _ = session.submit(operation);
    return voted;
  }

  private CompletableFuture<Long> finishVote(Repetition repetition) {
    checkOpen();
    if (votedRequest == null) {
      throw new IllegalStateException("finish() needs an earlier vote()");
    }
    GrantedVote granted = grantedVote;
    grantedVote = null;
    if (granted == null) {
      return closeAfter(confirmServing());
    }
    CommitOperation operation =
        new CommitOperation(session, granted.request(), granted.held().commitId, repetition);
    session.execute(
        () -> {
          if (repetition == Repetition.NEVER && granted.held().isRepeating()) {
            if (loggedLocksId == 0) {
              granted.held().abort();
            } else {
              granted.held().stopRenewing(() -> {}); // The caller's next vote takes over the locks.
            }
            operation.fail(new UnavailableException("The vote was lost; nothing was saved"));
          } else {
            granted.held().stopRenewing(() -> session.startOperation(operation));
          }
        });
    return closeAfter(operation.result);
  }

  /** Without a write, the read checks are sent only if {@code checksRequired}. */
  private CommitRequest startVote(boolean checksRequired) {
    checkWritable();
    long[] addedReferences =
        isImportBatch()
            ? AddedReferences.NONE
            : maps.mergeAddedReferences(
                AddedReferences.computeTargets(writes.values(), this::findPreviousReferences),
                this::storesObject);
    if (addedReferences.length > Limits.MAX_ADDED_REFERENCES) {
      throw new IllegalArgumentException(
          "The commit adds references to %s objects; the limit is %s. Use several commits"
              .formatted(addedReferences.length, Limits.MAX_ADDED_REFERENCES));
    }
    List<Write> sortedWrites = new ArrayList<>(writes.size());
    for (Write write : writes.values()) {
      sortedWrites.add(
          new Write(write.oid(), resolveCondition(write.oid(), write.readTid()), write.envelope()));
    }
    sortedWrites.sort(Comparator.comparingLong(Write::oid));
    boolean sendsChecks = checksRequired || hasWrites();
    List<Write> mapWrites =
        sendsChecks ? maps.createWrites(serializable, this::resolveCondition) : List.of();
    long[] checkedOids = sendsChecks ? collectCheckedOids(mapWrites) : new long[0];
    checkObjectCount((long) writes.size() + checkedOids.length);
    long[] resolvedTids = new long[checkedOids.length];
    Arrays.setAll(
        resolvedTids,
        index -> resolveCondition(checkedOids[index], checkedTids.get(checkedOids[index])));
    votedRequest =
        new CommitRequest(
            point,
            sortedWrites,
            mergeWrites(sortedWrites, mapWrites),
            checkedOids,
            resolvedTids,
            addedReferences,
            danglingAllowed,
            protectedWrites.listOids(writes::containsKey, mapWrites),
            commitIdObserver.andThen(attempts::recordAttempt),
            () -> isContended = true,
            session.options.name(),
            label,
            metadata,
            undoneTids,
            reservationId,
            loggedLocksId,
            batch,
            isAdmittedToCache());
    for (Write write : votedRequest.compressedWrites()) {
      byte[] envelope = write.envelope();
      counters.sentBytes += envelope == null ? 0 : envelope.length;
    }
    return votedRequest;
  }

  @Override
  public String getLabel() {
    return label;
  }

  /** The marker excludes every delete that could conflict with such a commit's references. */
  private boolean isImportBatch() {
    return danglingAllowed
        && ImportMarker.isImportLabel(label)
        && (checkedTids.containsKey(ImportMarker.OID) || writes.containsKey(ImportMarker.OID));
  }

  /**
   * Returns the references of the version that {@code write} replaces, if it is local. The vote
   * names that version's TID, so a stale cache causes a conflict and never hides a new reference.
   */
  private long[] findPreviousReferences(Write write) {
    long oid = write.oid();
    if (session.findLeasedGeneration() != point.generation()) {
      return AddedReferences.NONE;
    }
    Version fetched = findFetched(oid);
    if (fetched != null && fetched.envelope() != null) {
      return isReplacedVersion(write, fetched.startTid())
          ? AddedReferences.readReferences(fetched.envelope())
          : AddedReferences.NONE;
    }
    try (PinnedVersion cached = session.cache.pin(oid, point.tid())) {
      return cached != null
              && cached.getEnvelope() != null
              && isReplacedVersion(write, cached.getStartTid())
          ? AddedReferences.readReferences(cached.getEnvelope())
          : AddedReferences.NONE;
    }
  }

  /** Makes a write of an unread object name {@code startTid}, and returns whether it does. */
  private boolean isReplacedVersion(Write write, long startTid) {
    long readTid = mergeConditions(write.oid(), write.readTid(), checkedTids.get(write.oid()));
    if (readTid == AS_READ) {
      recordRead(write.oid(), startTid);
      readTid = readTids.get(write.oid());
    }
    return readTid == startTid;
  }

  private static Write compress(Write write) {
    byte[] envelope = write.envelope();
    return envelope == null
        ? write
        : new Write(write.oid(), write.readTid(), Compression.compress(envelope));
  }

  @Override
  boolean hasWrites() {
    return !writes.isEmpty() || maps.hasWrites();
  }

  private boolean storesObject(long oid) {
    Write write = writes.get(oid);
    return write != null && write.envelope() != null;
  }

  /** Returns all writes as they are sent. */
  private List<Write> mergeWrites(List<Write> objectWrites, List<Write> mapWrites) {
    long sizeBytes = writtenBytes;
    for (Write write : mapWrites) {
      sizeBytes += getSize(write.envelope());
      if (writes.containsKey(write.oid())) {
        throw new IllegalArgumentException(
            "Object " + write.oid() + " is written both as an object and as a map");
      }
    }
    checkCommitBytes(sizeBytes);
    List<Write> merged = new ArrayList<>(objectWrites);
    merged.addAll(mapWrites);
    merged.sort(Comparator.comparingLong(Write::oid));
    merged.replaceAll(WritableSnapshot::compress);
    return merged;
  }

  private long[] collectCheckedOids(List<Write> mapWrites) {
    if (checkedTids.isEmpty() && !serializable) {
      return new long[0];
    }
    LongOpenHashSet oids = new LongOpenHashSet(checkedTids.keySet());
    if (serializable) {
      oids.addAll(readTids.keySet());
    }
    // Only a write that replaces an object carries its check. Operations on keys do not.
    for (Write write : mapWrites) {
      if (maps.replacesObject(write.oid())) {
        oids.remove(write.oid());
      }
    }
    oids.removeIf((long oid) -> writes.containsKey(oid));
    long[] sortedOids = oids.toLongArray();
    Arrays.sort(sortedOids);
    return sortedOids;
  }

  /**
   * Returns the one TID that expresses {@code writeCondition} and the checks of {@code oid}. An
   * object that was not read gives {@link Write#BLIND}.
   */
  private long resolveCondition(long oid, long writeCondition) {
    long condition = mergeConditions(oid, writeCondition, checkedTids.get(oid));
    if (condition > point.tid()
        && (writeCondition == AS_READ
            || snapshotCheckedOids.contains(oid)
            || (serializable && readTids.containsKey(oid)))) {
      // No version both starts after the snapshot and is the snapshot's.
      throw new ConflictException(point.tid(), new long[] {oid}, new long[] {condition});
    }
    if (condition == AS_READ) {
      return readTids.getOrDefault(oid, Write.BLIND);
    }
    return condition == Write.CREATE ? condition : Write.toExplicit(condition);
  }

  /** Completes with the snapshot's TID once the client holds a lease (P5). */
  private CompletableFuture<Long> confirmServing() {
    CompletableFuture<?> leased =
        session.findLeasedGeneration() != null
            ? CompletableFuture.completedFuture(point)
            : session.submit(new SnapshotChoice(session, 0));
    return leased.thenApply(
        _ -> {
          point.generation().checkCurrent();
          return point.tid();
        });
  }

  private CompletableFuture<Long> closeAfter(CompletableFuture<Long> tid) {
    CompletableFuture<Long> result =
        (!hasWrites() ? tid.thenApply(_ -> point.tid()) : tid).whenComplete((_, _) -> close());
    if (result instanceof ReplyFuture<Long> reply) {
      reply.setCommitIdSource(attempts::abandonCommit);
    }
    return result;
  }

  private static long mergeConditions(long oid, long first, long second) {
    if (first != AS_READ && second != AS_READ && first != second) {
      throw new IllegalArgumentException(
          "Object " + oid + " was given the read TIDs " + first + " and " + second);
    }
    return first == AS_READ ? second : first;
  }

  private static void checkObjectCount(long objectCount) {
    if (objectCount > Limits.MAX_COMMIT_OBJECTS) {
      throw new IllegalArgumentException(
          "The commit would write or check "
              + objectCount
              + " objects; the limit is "
              + Limits.MAX_COMMIT_OBJECTS);
    }
  }

  private static int getSize(byte @Nullable [] envelope) {
    return envelope == null ? 0 : Envelope.viewData(ByteBuffer.wrap(envelope)).remaining();
  }

  private static void checkCommitBytes(long sizeBytes) {
    if (sizeBytes > Limits.MAX_COMMIT_BYTES) {
      throw new IllegalArgumentException(
          "The commit would have "
              + sizeBytes
              + " bytes; the limit is "
              + Limits.MAX_COMMIT_BYTES
              + " (256 MiB)");
    }
  }
}
