package dev.tidemark.protocol;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Everything that travels on a connection. A frame pairs a message with a request ID, which a reply
 * repeats; stream messages and messages without a reply use ID 0.
 *
 * <p>Messages arrive in the order sent, except that a large {@link Bulk} message travels in chunks
 * and later messages may overtake it. Arrays are shared, and nobody modifies one after sending it.
 *
 * <p>A field that is marked as tagged is optional on the wire, and an earlier release ignores it.
 */
public sealed interface Message {
  /** A message that may be large, and whose position in the stream has no meaning. */
  sealed interface Bulk extends Message {}

  /** A request that the primary decides. A standby forwards it at most once. */
  sealed interface PrimaryRequest extends Message {}

  /** The answer to a {@link PrimaryRequest}. */
  sealed interface PrimaryReply extends Message {
    /** The reply reaches a client only after every invalidation up to this TID (I6). */
    default long requiredTid() {
      return 0;
    }
  }

  // Opening and closing.

  /**
   * May precede a connection's first message. A server of another database then closes the
   * connection. Without TLS, a connection from another host needs it.
   */
  record SelectDatabase(UUID databaseId) implements Message {}

  /**
   * Opens a client session. Only pings may precede the {@link Welcome}.
   *
   * @param position how far the client's cache is valid, or null if it has none
   * @param site the client's {@link SiteNames site}
   * @param productVersion the client's release. Tagged
   * @param requiredPosition a later position that the client has seen, or null. The verdict is
   *     {@code DIVERGED} if the history lacks it. Tagged
   * @param preferredServer whether the client ranks this server first, and so would rather wait for
   *     its start than be refused. Tagged
   */
  record Hello(
      String clientName,
      @Nullable HistoryPosition position,
      String site,
      String productVersion,
      @Nullable HistoryPosition requiredPosition,
      boolean preferredServer)
      implements Message {
    public Hello(String clientName, @Nullable HistoryPosition position) {
      this(clientName, position, "", ProductVersion.CURRENT, null, false);
    }
  }

  /**
   * Opens a connection without an invalidation stream: another server's or an operator's.
   *
   * @param clusterId if not null, a server that is known to belong to another cluster refuses
   */
  record ControlHello(String name, @Nullable UUID clusterId) implements Message {}

  /** Asks for an {@link Identity}, instead of a hello. It needs no quorum, and may be repeated. */
  record Identify() implements Message {}

  /**
   * The cluster to which a server belongs.
   *
   * @param serverAddresses the client addresses of the current members
   * @param retiredServers the servers that forced recoveries have replaced with this cluster
   * @param senderSite the sender's {@link SiteNames site}
   * @param senderIndex the sender's index in {@code serverAddresses}, or {@link #NO_INDEX}. Tagged
   */
  record Identity(
      ClusterIdentity cluster,
      boolean standalone,
      List<String> serverAddresses,
      List<RetiredServer> retiredServers,
      String senderSite,
      int senderIndex)
      implements Message {
    public static final int NO_INDEX = -1;

    public Identity(ClusterIdentity cluster, boolean standalone, List<String> serverAddresses) {
      this(cluster, standalone, serverAddresses, List.of(), "", NO_INDEX);
    }

    public boolean hasRetired(UUID clusterId) {
      return retiredServers.stream().anyMatch(server -> server.clusterId().equals(clusterId));
    }
  }

  /** What a server found when it compared a cache's position with its own history. */
  enum Verdict {
    /** The cache is valid, and the stream continues from its watermark. */
    RESUME,
    /** The client has no cache, or the changes since its watermark are no longer retained. */
    RESET,
    /** The cache belongs to another cluster, or to commits that this history lacks. */
    DIVERGED
  }

  /**
   * Starts the invalidation stream. The client serves only after its first {@link Pong}.
   *
   * @param position where the stream starts; the client's own position for {@code RESUME}
   * @param maxSnapshotAgeMillis how long the servers honour the pin of an open snapshot
   */
  record Welcome(
      Verdict verdict, HistoryPosition position, Identity identity, long maxSnapshotAgeMillis)
      implements Message {}

  /** The last message of a connection that the sender closes. */
  record Goodbye(ErrorCode code, String reason) implements Message {}

  // The ordered stream.

  /** The commits in {@code (previousTid, lastTid]}, as {@link InvalidationRecords}. */
  record Invalidations(long previousTid, long lastTid, byte[] records) implements Message {}

  /**
   * One part of a superset of the OIDs that changed in {@code (previousTid, lastTid]}. The client
   * closes the matching entries at {@code previousTid + 1} and moves its watermark after the last
   * part. Summaries are sent only before a connection's first {@link Pong}.
   *
   * @param epochId the epoch of {@code lastTid}
   * @param oids one part of an {@link OidSet}
   */
  record ChangeSummary(long previousTid, long lastTid, UUID epochId, byte[] oids, boolean last)
      implements Message {}

  /**
   * Asks for a lease renewal.
   *
   * @param sendNanos the client's monotonic time, opaque to the server
   * @param oldestSnapshotTid the oldest open snapshot; without one, the watermark, or {@code
   *     Long.MAX_VALUE} if the client has no lease
   * @param urgent whether a caller waits for the answer, so that the server must not delay it
   */
  record Ping(long sendNanos, long watermark, long oldestSnapshotTid, boolean urgent)
      implements Message {}

  /**
   * Follows every commit that was saved when the ping arrived. It also answers all earlier pings,
   * which may get no pong of their own.
   *
   * @param claimedOid the highest claimed OID that the server knows, or 0. The client must not use
   *     an OID up to it from its pool. Tagged
   * @param serverAddresses the client addresses of the members, or empty if they have not changed
   *     since the welcome or pong that last named them. Tagged
   */
  record Pong(long sendNanos, long claimedOid, List<String> serverAddresses) implements Message {
    public Pong(long sendNanos) {
      this(sendNanos, 0, List.of());
    }
  }

  /** Shows that a server which cannot answer a hello or ping yet is running. Renews no lease. */
  record KeepAlive() implements Message {}

  /** Advises a client to use another server, because this one is much slower than a majority. */
  record Degraded() implements Message {}

  // Reads.

  /** Asks for the versions at {@code snapshotTid}, which is at most the client's watermark. */
  record Load(long snapshotTid, long[] oids) implements Message {}

  /**
   * Answers some OIDs of a {@link Load}. Each OID is answered once, unless a {@link Refused} ends
   * the request.
   */
  record Loaded(List<Version> versions) implements Bulk {}

  /**
   * Reads ahead at {@code snapshotTid}, which is at most the client's watermark (M6, M8, M11).
   *
   * @param oids the objects to read
   * @param referenceDepth how many references in a row to follow from {@code oids}
   * @param mapReads encoded queries of maps, with the reads that depend on their results
   */
  record Fetch(long snapshotTid, long[] oids, int referenceDepth, byte[] mapReads)
      implements Message {}

  /**
   * Answers {@link Fetch}. It may also precede the reply to a {@link Load}, with the objects that
   * the server expects to be loaded next.
   *
   * @param publishedTid the server's last published TID before it read any of {@code versions} (I7)
   * @param versions at the request's snapshot. The server may omit any, to bound the reply
   * @param pages the entries of queries and joins. The page of the first query comes first, unless
   *     it was not requested or the objects do not form a tree. The server may omit any other
   */
  record Fetched(long publishedTid, List<Version> versions, List<Page> pages) implements Bulk {
    /** The envelope of a leaf that is not stored, with entries of the map {@code rootOid}. */
    public record Page(long rootOid, byte[] envelope) {}

    public Fetched(long publishedTid, List<Version> versions) {
      this(publishedTid, versions, List.of());
    }
  }

  /**
   * Tells the server what the client reads (I8). The server may answer with {@link PopularOids},
   * and may precede later {@link Invalidations} with a {@link Fetched} of request ID 0.
   *
   * @param oids a sample of the reads, in order, with {@link #MISS_FLAG} in each that waited for a
   *     load of its own; {@link #SEPARATOR} ends a chain of reads
   * @param readCount the reads since the previous report, from which {@code oids} was sampled
   * @param retentionBytes the cache space for popular objects
   * @param preloadedBytes the size of the objects that were preloaded since the previous report,
   *     with {@link #PRELOAD_OVERHEAD_BYTES} for each
   * @param preloading whether earlier {@link PopularOids} are still being loaded
   */
  record ReadReport(
      long[] oids, int readCount, long retentionBytes, int preloadedBytes, boolean preloading)
      implements Bulk {
    public static final long SEPARATOR = -1;
    public static final int MAX_OIDS = 2048;

    /** A load costs as much as sending this many more bytes. */
    public static final int PRELOAD_OVERHEAD_BYTES = 4096;

    public static final long MISS_FLAG = 1L << 62;

    /** Returns the OID of an element of {@code oids}, which is negative for a separator. */
    public static long getOid(long read) {
      return read & ~MISS_FLAG;
    }

    public static boolean isMiss(long read) {
      return (read & MISS_FLAG) != 0;
    }
  }

  /**
   * Names objects that the client should preload and retain, the most valuable first. The server
   * repeats each one about every {@link #REPEAT_SECONDS} while it stays popular.
   *
   * @param more whether the server has further OIDs for the client's next {@link ReadReport}
   */
  record PopularOids(long[] oids, boolean more) implements Bulk {
    public static final int REPEAT_SECONDS = 64;
  }

  /** A sample of cached versions, each with its envelope's checksum, or 0 for an absence. */
  record Audit(long snapshotTid, long[] oids, long[] startTids, int[] checksums)
      implements Message {}

  record AuditResult(long[] mismatchedOids) implements Message {}

  /** Reads one batch of the change log after {@code afterTid}, apart from the stream. */
  record ReadChanges(long afterTid) implements Message {}

  /** Answers {@link ReadChanges}. The batch is empty at the end of the log. */
  record Changes(Invalidations batch) implements Bulk {}

  /**
   * Asks for the first OIDs in {@code [firstOid, endOid)} that may exist at {@code snapshotTid}.
   */
  record ListOids(long snapshotTid, long firstOid, long endOid) implements Message {}

  /** Answers {@link ListOids} for the OIDs below {@code endOid}, in ascending order. */
  record OidList(long[] oids, long endOid) implements Message {}

  /** Asks for the versions at {@code snapshotTid} without their bytes. */
  record DescribeObjects(long snapshotTid, long[] oids) implements Message {
    /** The reply to that many fits one frame. */
    public static final int MAX_OIDS = 2048;
  }

  /** Answers {@link DescribeObjects}, in its order. */
  record ObjectDescriptions(List<ObjectDescription> objects) implements Message {}

  /** Asks for the lowest TID from {@code minimumTid} on that this history contains. */
  record FindTid(long minimumTid) implements Message {}

  /** Answers {@link FindTid}, with {@code minimumTid} itself if the server no longer knows. */
  record FoundTid(long tid) implements Message {}

  /** Asks for the size of the server's current objects. */
  record MeasureSize() implements Message {}

  /** Answers {@link MeasureSize}. */
  record MeasuredSize(long objectCount, long sizeBytes) implements Message {}

  /** Asks for the epoch that contains {@code tid}, which is at most the client's watermark. */
  record FindEpoch(long tid) implements Message {}

  /** Answers {@link FindEpoch}, with null for a TID before or between this cluster's epochs. */
  record FoundEpoch(@Nullable UUID epochId) implements Message {}

  /** Asks for what the client of the commit {@code tid} recorded with it. */
  record FindCommit(long tid) implements Message {}

  /** Answers {@link FindCommit} with its {@linkplain CommitRecord#selectDetails details}. */
  record FoundCommit(boolean retained, CommitRecord record) implements Bulk {}

  /** Asks for the first {@code maxCount} retained commits in {@code (afterTid, maxTid]}. */
  record ListCommits(long afterTid, long maxTid, int maxCount, CommitFilter filter)
      implements Message {}

  /**
   * Answers {@link ListCommits} for the commits in {@code (floorTid, lastTid]}. The server bounds
   * its work, so {@code commits} may be empty while {@code lastTid} is below {@code maxTid}.
   *
   * @param floorTid above {@code afterTid} if the commits up to it are not retained
   * @param backwardSteps those of the whole history; only in the reply for an empty range
   */
  record CommitList(
      long floorTid, long lastTid, List<LoggedCommit> commits, List<BackwardStep> backwardSteps)
      implements Bulk {
    public CommitList(long floorTid, long lastTid, List<LoggedCommit> commits) {
      this(floorTid, lastTid, commits, List.of());
    }
  }

  // Commits.

  /**
   * Validates and locks. Answered by {@link Voted}, {@link Conflict} or {@link Refused}; with
   * {@code finish} set, a successful vote is finished at once and answered as a {@link Finish}. A
   * vote that was lost before its finish may be repeated under the same ID.
   *
   * @param writes in strictly ascending OID order
   * @param checkedOids read checks, in strictly ascending order and disjoint from {@code writes}
   * @param checkedTids for each read check, the {@code startTid} read or {@link Write#BLIND}
   * @param addedReferences the targets of the references that the writes add, in strictly ascending
   *     order. It may include references that the objects already had, but omits one only if it is
   *     in the version that the write's {@code readTid} names, or if the vote stores its target
   * @param danglingAllowed whether a target may be absent
   * @param protectedOids the objects and maps of {@code writes} that only the code that maintains
   *     indexes has written, in strictly ascending order; see {@link ObjectKind#PROTECTED}
   * @param clientName stored in the {@link CommitRecord}, as are {@code label} and {@code metadata}
   * @param reservationId the reservation that this vote consumes, or 0
   * @param batch whether it yields to other commits, and waits instead of being shed
   * @param undoneTids the commits that it undoes, in strictly ascending order. Only if there is one
   *     may it write deleted objects (U1)
   * @param clientMicros the client's wall clock when it sent the vote, or 0. Tagged
   * @param writer the common name in the client's certificate. The client's server sets it. Tagged
   * @param writerKeyId the ID of that certificate's key, set in the same way. Tagged
   * @param loggedLocksId 0, or a random ID under which the primary logs the locks before it grants
   *     the vote. If the vote is lost, they stay for {@link Limits#LOST_VOTE_TIMEOUT}, and a vote
   *     with the same ID takes them over. Tagged
   */
  record Vote(
      CommitId commitId,
      long snapshotTid,
      List<Write> writes,
      long[] checkedOids,
      long[] checkedTids,
      long[] addedReferences,
      boolean danglingAllowed,
      long[] protectedOids,
      String clientName,
      String label,
      byte[] metadata,
      long reservationId,
      boolean batch,
      boolean finish,
      long[] undoneTids,
      long clientMicros,
      String writer,
      String writerKeyId,
      long loggedLocksId)
      implements PrimaryRequest, Bulk {
    /** Creates a vote without {@code writerKeyId} and {@code loggedLocksId}. */
    public Vote(
        CommitId commitId,
        long snapshotTid,
        List<Write> writes,
        long[] checkedOids,
        long[] checkedTids,
        long[] addedReferences,
        boolean danglingAllowed,
        long[] protectedOids,
        String clientName,
        String label,
        byte[] metadata,
        long reservationId,
        boolean batch,
        boolean finish,
        long[] undoneTids,
        long clientMicros,
        String writer) {
      this(
          commitId,
          snapshotTid,
          writes,
          checkedOids,
          checkedTids,
          addedReferences,
          danglingAllowed,
          protectedOids,
          clientName,
          label,
          metadata,
          reservationId,
          batch,
          finish,
          undoneTids,
          clientMicros,
          writer,
          "",
          0);
    }

    /** Creates a vote without protected writes. */
    public Vote(
        CommitId commitId,
        long snapshotTid,
        List<Write> writes,
        long[] checkedOids,
        long[] checkedTids,
        long[] addedReferences,
        boolean danglingAllowed,
        String clientName,
        String label,
        byte[] metadata,
        long reservationId,
        boolean finish,
        long clientMicros) {
      this(
          commitId,
          snapshotTid,
          writes,
          checkedOids,
          checkedTids,
          addedReferences,
          danglingAllowed,
          AddedReferences.NONE,
          clientName,
          label,
          metadata,
          reservationId,
          false,
          finish,
          new long[0],
          clientMicros,
          "");
    }

    public Vote withWriter(String newWriter, String newKeyId) {
      return new Vote(
          commitId,
          snapshotTid,
          writes,
          checkedOids,
          checkedTids,
          addedReferences,
          danglingAllowed,
          protectedOids,
          clientName,
          label,
          metadata,
          reservationId,
          batch,
          finish,
          undoneTids,
          clientMicros,
          newWriter,
          newKeyId,
          loggedLocksId);
    }
  }

  /**
   * Restarts a vote's timeout. Answered by {@link Voted} if it is granted, or {@link Refused}.
   *
   * @param overdue whether the commit has outlasted its client's {@code unavailableTimeout}, so
   *     that it is refused if it still queues behind large commits. Tagged
   */
  record RenewVote(CommitId commitId, boolean overdue) implements PrimaryRequest {
    public RenewVote(CommitId commitId) {
      this(commitId, false);
    }
  }

  /**
   * Answered by {@link Saved}, {@link Refused} or {@link OutcomeUnknown}. Sent again only after a
   * refusal.
   *
   * @param clientMicros the client's wall clock when it sent the finish, or 0. Tagged
   */
  record Finish(CommitId commitId, long clientMicros) implements PrimaryRequest {}

  /** Releases a granted vote's locks, or withdraws a waiting vote. Answered by {@link Done}. */
  record Abort(CommitId commitId) implements PrimaryRequest {}

  /**
   * Fences the ID and reports its outcome: {@link Saved}, {@link Refused} with {@code NOT_SAVED},
   * or {@link OutcomeUnknown} if it is older than the retained outcomes. Any other refusal says
   * nothing about the commit, and the query may be repeated.
   */
  record QueryOutcome(CommitId commitId) implements PrimaryRequest {}

  /**
   * Reserves locks, until it is released or expires. Answered by {@link Reserved} once it is held.
   * Other writers wait for the locks until a vote consumes them. It replaces an earlier reservation
   * with the same random ID, so an empty one is a release, answered by {@link Done}.
   *
   * @param snapshotTid the snapshot of the attempt that conflicted
   * @param mapWrites in strictly ascending OID order; they lock what they would in a vote
   * @param clientId as in its commit IDs
   * @param batch as in its votes
   */
  record Reserve(
      long reservationId,
      long snapshotTid,
      long[] writtenOids,
      long[] checkedOids,
      long[] deletedOids,
      List<Write> mapWrites,
      long clientId,
      boolean batch)
      implements PrimaryRequest, Bulk {
    private static final long[] NONE = {};

    /** Reserves objects for writing. */
    public Reserve(long reservationId, long[] writtenOids) {
      this(reservationId, 0, writtenOids, NONE, NONE, List.of(), 0, false);
    }

    public static Reserve createRelease(long reservationId) {
      return new Reserve(reservationId, NONE);
    }

    public long getOidCount() {
      return (long) writtenOids.length + checkedOids.length + deletedOids.length;
    }
  }

  /**
   * Restarts a reservation's timeout. Answered by {@link Done} if it is granted, or {@link
   * Refused}.
   */
  record RenewReservation(long reservationId) implements PrimaryRequest {}

  /**
   * Answered by an {@link OidBlock} that starts at or above {@code minimumOid}. A {@code count} of
   * 0 reports the lowest OID not issued yet.
   *
   * @param minimumOid above 0, the highest OID of a claim
   * @param clientId the client that pools the rest of the block, or drops its pool for the claim
   */
  record AllocateOids(int count, long minimumOid, long clientId) implements PrimaryRequest {
    /** The {@code clientId} of a sender that has no pool. */
    public static final long NO_CLIENT_ID = 0;

    /** Asks for the lowest unissued OID, and issues none. */
    public static final AllocateOids QUERY = new AllocateOids(0, 0);

    public AllocateOids(int count, long minimumOid) {
      this(count, minimumOid, NO_CLIENT_ID);
    }
  }

  /**
   * Raises the horizon toward {@code horizonTid}, as far as open snapshots allow. Answered by
   * {@link Done} with the resulting horizon.
   */
  record TrimHistory(long horizonTid) implements PrimaryRequest {}

  /**
   * On a control connection: replaces the object {@link Limits#ACCESS_POLICY_OID}. Answered like a
   * {@link Finish}, or by a {@link Conflict}.
   *
   * @param readTid the TID of the version to replace, 0 if there is none, or {@link #ANY_TID}
   * @param writer the name in the operator's certificate, which the receiving server sets
   */
  record StoreAccessPolicy(long readTid, byte[] policy, String writer) implements PrimaryRequest {
    public static final String LABEL = "tidemark access";
    public static final long ANY_TID = -1;

    /** Holds about 500 grants or revocations, and fits into one frame. */
    public static final int MAX_POLICY_BYTES = 48 << 10;
  }

  /**
   * Between servers: asks the primary to log {@code nonce}. The server that then applies it holds
   * every commit saved before it asked. Answered by {@link BarrierProposed}.
   *
   * @param availableBytes the disk space that commits may still take on the sender; {@code
   *     Long.MAX_VALUE} if it is no voter
   * @param wallMicros the sender's wall clock
   * @param clusterMicros the sender's estimate of the cluster's time, or 0 if it has none
   * @param maxFormatLevel the highest format level that the sender supports, or 0. Tagged
   * @param needsShorterHistory whether the sender is low on disk space, and a higher horizon would
   *     free some. Tagged
   */
  record Barrier(
      int memberId,
      long nonce,
      long oldestSnapshotTid,
      long availableBytes,
      long heapBytes,
      long wallMicros,
      long clusterMicros,
      int maxFormatLevel,
      boolean needsShorterHistory)
      implements PrimaryRequest {}

  /**
   * Between servers: tells the primary how far a member has applied the log. It has no reply.
   *
   * @param entryCount how many of the entries that the primary of {@code term} proposed
   * @param busyNanos the total time that the member has spent applying entries
   * @param serving whether the member can grant leases
   */
  record ApplyProgress(int memberId, long term, long entryCount, long busyNanos, boolean serving)
      implements Message {}

  /** The vote holds its locks for {@code timeoutMillis} more. */
  record Voted(long timeoutMillis) implements PrimaryReply {}

  /**
   * The reservation is held for {@code periodMillis} unless it is renewed.
   *
   * @param changedOids the first reserved objects that changed after the request's snapshot
   */
  record Reserved(long periodMillis, long[] changedOids, long requiredTid)
      implements PrimaryReply {}

  record Saved(long tid) implements PrimaryReply {
    @Override
    public long requiredTid() {
      return tid;
    }
  }

  /**
   * Lists objects whose current TIDs contradict the vote.
   *
   * @param cacheFault whether the vote read a version that was not current at its own snapshot
   * @param keys for the maps among {@code oids}, a key that conflicted, if the primary knows one
   * @param contended whether another transaction reserves one of {@code oids}, so that a retry
   *     without a reservation would conflict too. Tagged
   */
  record Conflict(
      long[] oids,
      long[] currentTids,
      boolean cacheFault,
      long requiredTid,
      List<MapKey> keys,
      boolean contended)
      implements PrimaryReply {
    public Conflict(
        long[] oids, long[] currentTids, boolean cacheFault, long requiredTid, List<MapKey> keys) {
      this(oids, currentTids, cacheFault, requiredTid, keys, false);
    }

    public Conflict(long[] oids, long[] currentTids, boolean cacheFault, long requiredTid) {
      this(oids, currentTids, cacheFault, requiredTid, List.of());
    }

    public Conflict toContended() {
      return new Conflict(oids, currentTids, cacheFault, requiredTid, keys, true);
    }
  }

  /**
   * The request had no effect.
   *
   * @param retryAfterMillis about how long to wait before the request is sent again, or 0
   */
  record Refused(ErrorCode code, String reason, int retryAfterMillis) implements PrimaryReply {
    public Refused(ErrorCode code, String reason) {
      this(code, reason, 0);
    }
  }

  /** The finish may or may not be saved; only a {@link QueryOutcome} can tell. */
  record OutcomeUnknown() implements PrimaryReply {}

  /** A claim is in effect after {@code waitMillis}, when no client's pool holds a claimed OID. */
  record OidBlock(long firstOid, int count, long waitMillis) implements PrimaryReply {
    public OidBlock(long firstOid, int count) {
      this(firstOid, count, 0);
    }
  }

  /**
   * The primary has taken a {@link Barrier}.
   *
   * @param clusterMicros the cluster's time on the primary, or 0 if it is unknown
   * @param horizonTid the horizon that the primary has applied, or 0. Tagged
   */
  record BarrierProposed(long clusterMicros, long horizonTid) implements PrimaryReply {}

  record Done(long requiredTid) implements PrimaryReply {}

  /**
   * Starts a garbage collection, or asks for its progress. The client repeats it with the same
   * random {@code runId} until the {@link GarbageStatus} reports the end.
   */
  record CollectGarbage(long runId, GarbageOptions options) implements PrimaryRequest {}

  record GarbageStatus(GarbageReport report, long requiredTid) implements PrimaryReply {}

  // Administration and store copy, on control connections.

  /** Answered by {@link AdminReply} or {@link Refused}. Each command defines its own body. */
  record AdminRequest(String command, byte[] body) implements Bulk {}

  record AdminReply(byte[] body) implements Bulk {}
}
