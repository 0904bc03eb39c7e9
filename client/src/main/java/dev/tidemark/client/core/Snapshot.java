package dev.tidemark.client.core;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.TransactionStatistics;
import dev.tidemark.client.cache.ObjectCache;
import dev.tidemark.client.cache.PinnedVersion;
import dev.tidemark.client.read.ByteLimit;
import dev.tidemark.client.read.FetchOperation;
import dev.tidemark.client.read.FetchedPages;
import dev.tidemark.client.read.FetchedVersions;
import dev.tidemark.client.read.LoadOperation;
import dev.tidemark.client.read.SnapshotChoice;
import dev.tidemark.client.session.Call;
import dev.tidemark.client.session.LeafBudget;
import dev.tidemark.client.session.Session;
import dev.tidemark.client.session.SnapshotPins;
import dev.tidemark.client.session.SnapshotPoint;
import dev.tidemark.client.session.TransactionCounters;
import dev.tidemark.protocol.AddedReferences;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.Fetch;
import dev.tidemark.protocol.Message.Fetched;
import dev.tidemark.protocol.Message.FindEpoch;
import dev.tidemark.protocol.Message.FoundEpoch;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.Write;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.MapRead;
import dev.tidemark.tree.NodeCodec;
import dev.tidemark.tree.TreeNode;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one transaction, without blocking. One thread uses it at a time, and not while one
 * of its futures is incomplete.
 *
 * <p>Every cache lookup checks the lease first (P5) and the generation afterwards, because the
 * cache may be discarded and refilled from another history in between.
 */
public sealed class Snapshot permits WritableSnapshot {
  /** The result of {@link #findCachedStartTid} for a miss. */
  public static final long MISS = Long.MIN_VALUE;

  /** Prefetches are dropped while this many objects are already on their way. */
  private static final int MAX_PREFETCHED_OIDS = 1 << 16;

  private static final int MAX_PRELOADED_OIDS = 1024;

  public final TransactionCounters counters;
  final Session session;
  final SnapshotPoint point;
  private final SnapshotPins.Pin pin;
  private final ReadSample reads = new ReadSample();
  private @Nullable FetchedVersions fetched;
  private @Nullable FetchedPages fetchedPages;
  private @Nullable ReadGate gate;
  private boolean cacheAdmission = true;
  private boolean recordingReads = true;
  private boolean uncachedMapQueried;
  private boolean closed;

  Snapshot(Session session, SnapshotPoint point) {
    this.session = session;
    this.point = point;
    this.counters = new TransactionCounters(session.getNanos());
    this.pin = session.pins.add(point, counters.getStartNanos());
  }

  public final long getTid() {
    return point.tid();
  }

  public final long getNanos() {
    return session.getNanos();
  }

  public final TransactionStatistics getStatistics() {
    return counters.createStatistics(session.getNanos());
  }

  /** Returns the label of the commit, or an empty string. */
  public String getLabel() {
    return "";
  }

  public final SnapshotPoint getPoint() {
    return point;
  }

  public final UUID getClusterId() {
    return point.generation().getCluster().clusterId();
  }

  public CompletableFuture<FoundEpoch> findEpoch(long tid) {
    if (tid > point.tid()) {
      throw new IllegalArgumentException("TID " + tid + " is above the snapshot " + point.tid());
    }
    return session.submit(
        new Call<>(session, new FindEpoch(tid), FoundEpoch.class, point.generation()));
  }

  public final long getCacheGeneration() {
    return point.generation().getNumber();
  }

  public final void setCacheAdmission(boolean enabled) {
    cacheAdmission = enabled;
  }

  public final void setReadGate(ReadGate newGate) {
    gate = newGate;
  }

  /** Sets whether later loads count as reads, which a serializable transaction checks. */
  public final void setReadRecording(boolean enabled) {
    recordingReads = enabled;
  }

  /** Returns whether the cache may be read now. Throws if this snapshot never can be again. */
  public final boolean isServing() {
    checkOpen();
    pin.checkNotEnded();
    if (session.findLeasedGeneration() == point.generation()) {
      return true;
    }
    point.generation().checkCurrent();
    return false;
  }

  /**
   * Returns the {@code startTid} of an own write or from the cache index, or {@link #MISS} if there
   * is none or the client holds no lease.
   */
  public final long findCachedStartTid(long oid) {
    Limits.checkOid(oid);
    if (!isServing()) {
      return MISS;
    }
    if (findOwnWrite(oid) != null) {
      return ObjectVersion.UNCOMMITTED;
    }
    long startTid = session.cache.getStartTid(oid, point.tid());
    if (startTid == ObjectCache.MISS) {
      Version version = findFetched(oid);
      if (version == null) {
        return MISS;
      }
      startTid = version.startTid();
    }
    recordHit(oid, startTid, false);
    return startTid;
  }

  /** Pins the cached version. Returns null for a miss or an own write, and without a lease. */
  public final @Nullable PinnedVersion pinCached(long oid) {
    Limits.checkOid(oid);
    PinnedVersion pinned =
        isServing() && findOwnWrite(oid) == null ? session.cache.pin(oid, point.tid()) : null;
    if (pinned != null) {
      try {
        recordHit(oid, pinned.getStartTid(), false);
      } catch (TidemarkException e) {
        pinned.close();
        throw e;
      }
    }
    return pinned;
  }

  /**
   * Returns the versions of {@code oids}, from own writes, the cache and the server. Without a
   * lease it waits for one and bypasses the cache. The caller does not modify {@code oids}
   * afterwards.
   */
  public final CompletableFuture<Version[]> load(long... oids) {
    return load(oids, true, ByteLimit.NONE);
  }

  /** Like {@link #load}, but {@linkplain #isOmitted omits} what exceeds {@code maxBytes}. */
  public final CompletableFuture<Version[]> loadWithin(long maxBytes, long... oids) {
    return load(oids, true, new ByteLimit(maxBytes));
  }

  /** No real envelope is empty. */
  public static boolean isOmitted(Version version) {
    byte[] envelope = version.envelope();
    return envelope != null && envelope.length == 0;
  }

  /** Like {@link #load}, after a lookup has missed. A second one would count as another access. */
  public final CompletableFuture<Version[]> loadAfterMiss(long oid) {
    return load(new long[] {oid}, false, ByteLimit.NONE);
  }

  @SuppressWarnings("NullAway") // No element of versions is null when missCount is 0.
  private CompletableFuture<Version[]> load(long[] oids, boolean lookUp, ByteLimit limit) {
    boolean serving = isServing();
    @Nullable Version[] versions = new Version[oids.length];
    int missCount = 0;
    for (int index = 0; index < oids.length; index++) {
      long oid = Limits.checkOid(oids[index]);
      Write write = findOwnWrite(oid);
      Version cached = serving && write == null ? findLocalVersion(oid, lookUp) : null;
      if (write != null) {
        versions[index] =
            new Version(oid, ObjectVersion.UNCOMMITTED, Version.OPEN, write.envelope());
      } else if (cached != null) {
        recordHit(oid, cached.startTid(), oids.length > 1);
        versions[index] = limit.admitVersion(cached);
      } else {
        missCount++;
        sampleRead(oid, true, oids.length > 1);
      }
    }
    if (missCount == 0) {
      return serving
          ? CompletableFuture.completedFuture(versions)
          : session.submit(new SnapshotChoice(session, 0)).thenApply(_ -> versions);
    }
    startRoundTrip();
    session.counters.misses.add(missCount);
    counters.missCount += missCount;
    CompletableFuture<Version[]> loaded =
        session.submit(
            new LoadOperation(session, point, oids, versions, cacheAdmission)
                .limitBytes(limit)
                .countBytes(counters));
    return recordingReads ? recordReads(loaded) : loaded;
  }

  /** See {@code ReadTransaction.preload}. Returns the versions that it fetched. */
  public final CompletableFuture<List<Version>> preload(int referenceDepth, long... oids) {
    return preload(depth -> depth == referenceDepth ? oids : AddedReferences.NONE, List.of());
  }

  /**
   * Preloads the OIDs that {@code oidsByDepth} returns for each {@code referenceDepth}. Also sends
   * {@code ranges}, whose pages {@link #findFetchedPage} then finds.
   */
  public final CompletableFuture<List<Version>> preload(
      IntFunction<long[]> oidsByDepth, List<MapRead> ranges) {
    checkOpen();
    LongSet missingOids = new LongLinkedOpenHashSet(0);
    int missingDepth = 0;
    LongArrayList referencedOids = new LongArrayList(0);
    // The references of an object that is here already are followed here.
    for (int depth = Limits.MAX_REFERENCE_DEPTH; depth >= 0; depth--) {
      referencedOids.addElements(referencedOids.size(), oidsByDepth.apply(depth));
      long[] levelOids = referencedOids.toLongArray();
      referencedOids.clear();
      for (int index = 0;
          index < levelOids.length && missingOids.size() < MAX_PRELOADED_OIDS;
          index++) {
        long oid = Limits.checkOid(levelOids[index]);
        if (!isLocal(oid)) {
          missingOids.add(oid);
          missingDepth = Math.max(missingDepth, depth);
        } else if (depth > 0 && referencedOids.size() < MAX_PRELOADED_OIDS) {
          addLocalReferences(oid, referencedOids);
        }
      }
    }
    // A single object gains nothing over its load, which other transactions can share.
    if (ranges.isEmpty() && missingOids.size() < (missingDepth == 0 ? 2 : 1)) {
      return CompletableFuture.completedFuture(List.of());
    }
    return fetch(missingOids.toLongArray(), missingDepth, ranges, cacheAdmission)
        .thenApply(
            reply -> {
              keepFetched(reply, 0);
              return reply.versions();
            });
  }

  private void addLocalReferences(long oid, LongArrayList referencedOids) {
    Version version = findOwnWrite(oid) == null ? findLocalVersion(oid, true) : null;
    byte[] envelope = version == null ? null : version.envelope();
    if (envelope != null) {
      for (long referencedOid : Compression.findValidReferences(envelope)) {
        if (referencedOids.size() < MAX_PRELOADED_OIDS) {
          referencedOids.add(referencedOid);
        }
      }
    }
  }

  /**
   * Has a server evaluate {@code read}. Later reads find the versions of the reply, which count as
   * read only then, and the pages of its joins. Returns the query's page; that is null if {@code
   * read} asks for nodes, or if the objects do not form a tree.
   *
   * @param isMapCached false if the next such query will bring the same versions again, which
   *     therefore bypass the cache
   */
  public final CompletableFuture<@Nullable TreeNode> fetchQuery(MapRead read, boolean isMapCached) {
    checkOpen();
    uncachedMapQueried |= !isMapCached;
    return fetch(AddedReferences.NONE, 0, List.of(read), cacheAdmission && isMapCached)
        .thenApply(
            reply -> {
              boolean hasPage = read.isAnsweredByPage() && !reply.pages().isEmpty();
              keepFetched(reply, hasPage ? 1 : 0);
              return hasPage ? decodePage(reply.pages().getFirst()) : null;
            });
  }

  /** See {@link FetchedPages#findPage}. The caller checks the lease. */
  public final @Nullable TreeNode findFetchedPage(
      long rootOid, KeyInterval unread, boolean descending) {
    return fetchedPages == null ? null : fetchedPages.findPage(rootOid, unread, descending);
  }

  public final LeafBudget getLeafBudget(long rootOid) {
    return point.generation().getLeafBudget(rootOid, point.tid());
  }

  private CompletableFuture<Fetched> fetch(
      long[] oids, int referenceDepth, List<MapRead> reads, boolean isAdmitted) {
    Fetch request = new Fetch(point.tid(), oids, referenceDepth, MapRead.encodeAll(reads));
    startRoundTrip();
    return session.submit(new FetchOperation(session, point, request, isAdmitted));
  }

  private void startRoundTrip() {
    if (gate != null) {
      gate.admitRoundTrip();
    }
    counters.roundTripCount++;
  }

  /** Keeps the versions of {@code reply}, and its pages from {@code firstPageIndex}. */
  private void keepFetched(Fetched reply, int firstPageIndex) {
    if (!reply.versions().isEmpty()) {
      if (fetched == null) {
        fetched = new FetchedVersions(session.watermark.getTid());
      }
      fetched.addVersions(reply.versions());
      reply.versions().forEach(counters::addReceivedVersion);
    }
    session.counters.misses.add(reply.pages().size());
    counters.missCount += reply.pages().size();
    for (Fetched.Page page : reply.pages()) {
      counters.receivedBytes += page.envelope().length;
    }
    for (int index = firstPageIndex; index < reply.pages().size(); index++) {
      if (fetchedPages == null) {
        fetchedPages = new FetchedPages();
      }
      Fetched.Page page = reply.pages().get(index);
      fetchedPages.addPage(page.rootOid(), decodePage(page));
    }
  }

  private static TreeNode decodePage(Fetched.Page page) {
    return NodeCodec.decode(Envelope.viewData(ByteBuffer.wrap(page.envelope())));
  }

  /** Returns whether reading {@code oid} needs no round trip. It counts as no access. */
  public final boolean isLocal(long oid) {
    return findFetched(oid) != null
        || findOwnWrite(oid) != null
        || session.cache.contains(oid, point.tid());
  }

  private @Nullable Version findLocalVersion(long oid, boolean lookUp) {
    Version version = findFetched(oid);
    // Only the cache learns where an open range ends, but its index tells whether it has.
    long watermark = session.watermark.getTid();
    boolean upToDate =
        version != null
            && fetched != null
            && (fetched.firstWatermark == watermark
                || (version.endTid() == Version.OPEN
                    && session.cache.getStartTid(oid, watermark) == version.startTid()));
    Version cached = lookUp && !upToDate ? session.cache.get(oid, point.tid()) : null;
    return cached != null ? cached : version;
  }

  final @Nullable Version findFetched(long oid) {
    return fetched == null ? null : fetched.findVersion(oid);
  }

  /** Starts to load the uncached {@code oids} into the cache. */
  public final void prefetch(long... oids) {
    if (!isServing() || !cacheAdmission || (gate != null && gate.expectsDelay())) {
      return;
    }
    long[] missingOids =
        Arrays.stream(oids)
            .filter(oid -> !session.cache.contains(Limits.checkOid(oid), point.tid()))
            .limit(MAX_PREFETCHED_OIDS)
            .toArray();
    if (missingOids.length == 0) {
      return;
    }
    LoadOperation operation = LoadOperation.createPrefetch(session, point, missingOids);
    session.execute(
        () -> {
          if (session.getServingLink() != null
              && session.prefetchedOidCount < MAX_PREFETCHED_OIDS) {
            session.prefetchedOidCount += missingOids.length;
            var _ =
                operation.result.whenComplete(
                    (_, _) -> session.prefetchedOidCount -= missingOids.length);
            session.startOperation(operation);
          }
        });
  }

  /** Returns the version's end if the watermark covers it, and otherwise open (I4). */
  public final long getVisibleEndTid(Version version) {
    return version.endTid() <= session.watermark.getTid() ? version.endTid() : Version.OPEN;
  }

  public final boolean isClosed() {
    return closed;
  }

  /** Ends the transaction and releases its pin. */
  public void close() {
    if (!closed) {
      closed = true;
      session.pins.remove(pin);
      if (gate != null) {
        gate.onClosed();
      }
      if (hasWrites()) {
        reads.omitObjects(oid -> findOwnWrite(oid) != null);
      }
      reads.reportReads(session.readReporter);
    }
  }

  boolean hasWrites() {
    return false;
  }

  @Nullable Write findOwnWrite(long oid) {
    return null;
  }

  void recordRead(long oid, long startTid) {}

  CompletableFuture<Version[]> recordReads(CompletableFuture<Version[]> versions) {
    return versions;
  }

  public final boolean isAdmittedToCache() {
    return cacheAdmission;
  }

  final void checkOpen() {
    if (closed) {
      throw new IllegalStateException("The transaction has ended");
    }
  }

  private void sampleRead(long oid, boolean missed, boolean inBatch) {
    // No cache would save the transfer of an object that comes with each query of an uncached map.
    if (cacheAdmission && !(uncachedMapQueried && findFetched(oid) != null)) {
      reads.addRead(oid, missed, inBatch);
    }
  }

  private void recordHit(long oid, long startTid, boolean inBatch) {
    point.generation().checkCurrent();
    sampleRead(oid, false, inBatch);
    if (fetched != null && fetched.markRead(oid)) {
      session.counters.misses.increment();
      counters.missCount++;
    } else {
      session.counters.hits.increment();
      counters.hitCount++;
    }
    if (recordingReads) {
      recordRead(oid, startTid);
    }
  }
}
