package dev.tidemark.client.blocking;

import dev.tidemark.client.FetchHint;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapReader;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.ObjectNotFoundException;
import dev.tidemark.client.ObjectReader;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.TransactionStatistics;
import dev.tidemark.client.WaitListener;
import dev.tidemark.client.cache.PinnedVersion;
import dev.tidemark.client.core.ClientCore;
import dev.tidemark.client.core.Snapshot;
import dev.tidemark.client.internal.CallScope;
import dev.tidemark.client.internal.InternalReadTransaction;
import dev.tidemark.client.session.OverloadLimiter;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.DescribeObjects;
import dev.tidemark.protocol.ObjectDescription;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import dev.tidemark.tree.MapRead;
import dev.tidemark.tree.TreeNode;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Adds waiting to a {@link Snapshot}. Cache hits stay on the calling thread. */
class BlockingReadTransaction implements InternalReadTransaction {
  private static final long[] NO_OIDS = {};

  final ClientCore core;
  final CallGuard callGuard = new CallGuard();
  private final Snapshot snapshot;
  private @Nullable ReadAhead readAhead;
  private @Nullable PrefixLoader prefixLoader;
  private @Nullable TransactionAdmission admission;

  private final TransactionMonitor monitor;

  /** False once it is logged, and for an attempt of a {@link TransactionRunner}. */
  private boolean logsAtEnd = true;

  BlockingReadTransaction(ClientCore core, Snapshot snapshot, TransactionMonitor monitor) {
    this.core = core;
    this.snapshot = snapshot;
    this.monitor = monitor;
  }

  @Override
  public TransactionStatistics getStatistics() {
    try (var _ = enterCall()) {
      return snapshot.getStatistics();
    }
  }

  /** Lets an overloaded client delay the first miss of this transaction. */
  final void requireAdmission(@Nullable OverloadLimiter cpuLimiter) {
    admission = new TransactionAdmission(this, snapshot, cpuLimiter);
    snapshot.setReadGate(admission);
  }

  /** Adds the counters of the {@code earlier} attempts, which ended at {@code failureNanos}. */
  final void addEarlierAttempt(Snapshot earlier, long failureNanos) {
    snapshot.counters.addEarlierAttempt(earlier.counters, failureNanos);
    if (admission != null) {
      admission.excludeEarlierWork();
    }
  }

  /** Leaves the log to the caller, which learns the snapshot. */
  final Snapshot startAttempt() {
    logsAtEnd = false;
    return snapshot;
  }

  final void logIfSlow(@Nullable RuntimeException failure) {
    if (logsAtEnd) {
      logsAtEnd = false;
      monitor.logIfSlow(snapshot, failure);
    }
  }

  final void recordWait(WaitListener.Cause cause, long nanos) {
    snapshot.counters.addWait(cause, nanos);
    monitor.reportWait(cause, nanos);
  }

  @Override
  public long getSnapshotTid() {
    return snapshot.getTid();
  }

  @Override
  public UUID getClusterId() {
    return snapshot.getClusterId();
  }

  @Override
  public Optional<UUID> findEpochId(long tid) {
    try (var _ = enterCall()) {
      return Optional.ofNullable(Futures.await(snapshot.findEpoch(tid)).epochId());
    }
  }

  @Override
  public long getCacheGeneration() {
    return snapshot.getCacheGeneration();
  }

  @Override
  public byte[] load(long oid) {
    return read(oid, (_, data) -> copyRemaining(data));
  }

  @Override
  public <R extends @Nullable Object> R read(long oid, ObjectReader<R> reader) {
    try (var _ = enterCall()) {
      try (PinnedVersion pinned = snapshot.pinCached(oid)) {
        if (pinned != null) {
          ByteBuffer envelope = requireExisting(oid, pinned.getEnvelope());
          return readPinned(
              pinned.getStartTid(), noteEnvelope(oid, Compression.expand(envelope)), reader);
        }
      }
      Version version = fetchAfterMiss(oid);
      ByteBuffer envelope =
          ByteBuffer.wrap(Compression.expand(requireExisting(oid, version.envelope())));
      return reader.read(
          version.startTid(), Envelope.viewData(noteEnvelope(oid, envelope).asReadOnlyBuffer()));
    }
  }

  @Override
  public List<byte[]> loadAll(long... oids) {
    try (var _ = enterCall()) {
      return Arrays.stream(fetch(oids.clone()))
          .map(
              version ->
                  Envelope.getData(
                      Compression.expand(requireExisting(version.oid(), version.envelope()))))
          .toList();
    }
  }

  @Override
  public ObjectVersion loadVersion(long oid) {
    try (var _ = enterCall()) {
      awaitLease();
      if (!snapshot.isLocal(Limits.checkOid(oid))) {
        getReadAhead().handleMiss(oid);
      }
      ObjectVersion version = toObjectVersion(fetch(oid)[0]);
      noteReferences(oid, version.referencedOids());
      return version;
    }
  }

  @Override
  public List<ObjectVersion> loadVersions(long... oids) {
    try (var _ = enterCall()) {
      return Arrays.stream(fetch(oids.clone())).map(this::toObjectVersion).toList();
    }
  }

  @Override
  public List<ObjectVersion> loadVersionsWithin(long maxBytes, long... oids) {
    try (var _ = enterCall()) {
      awaitLease();
      return Arrays.stream(await(snapshot.loadWithin(maxBytes, oids.clone())))
          .filter(version -> !Snapshot.isOmitted(version))
          .map(this::toObjectVersion)
          .toList();
    }
  }

  @Override
  public List<ObjectVersion> loadVersionPrefix(long maxBytes, long... oids) {
    try (var _ = enterCall()) {
      awaitLease();
      return getPrefixLoader().loadPrefix(maxBytes, oids).stream()
          .map(this::toObjectVersion)
          .toList();
    }
  }

  @Override
  public long getStartTid(long oid) {
    try (var _ = enterCall()) {
      long startTid = snapshot.findCachedStartTid(oid);
      return startTid != Snapshot.MISS ? startTid : fetchAfterMiss(oid).startTid();
    }
  }

  @Override
  public long findCachedStartTid(long oid) {
    try (var _ = enterCall()) {
      long startTid = snapshot.findCachedStartTid(oid);
      if (startTid == Snapshot.MISS && awaitLease()) {
        startTid = snapshot.findCachedStartTid(oid);
      }
      return startTid == Snapshot.MISS ? 0 : startTid;
    }
  }

  @Override
  public InputStream openBlob(long oid, long offset, long maxBytes) {
    ObjectVersion version = loadVersions(oid).getFirst();
    return BlobInputStream.openRange(core, snapshot.getPoint(), version, offset, maxBytes);
  }

  @Override
  public long getBlobSize(long oid) {
    return BlobInputStream.decodeManifest(loadVersions(oid).getFirst(), getSnapshotTid())
        .sizeBytes();
  }

  @Override
  public List<ObjectDescription> describeObjects(long... oids) {
    try (var _ = enterCall()) {
      awaitLease();
      List<ObjectDescription> objects = new ArrayList<>(oids.length);
      for (int index = 0; index < oids.length; index += DescribeObjects.MAX_OIDS) {
        long[] batch =
            Arrays.copyOfRange(
                oids, index, Math.min(oids.length, index + DescribeObjects.MAX_OIDS));
        objects.addAll(await(core.describeObjects(snapshot.getPoint(), batch)).objects());
      }
      getPrefixLoader().recordSizes(objects);
      return objects;
    }
  }

  @Override
  public boolean exists(long oid) {
    try (var _ = enterCall()) {
      return fetch(oid)[0].envelope() != null;
    }
  }

  @Override
  public void prefetch(long... oids) {
    try (var _ = enterCall()) {
      snapshot.prefetch(oids);
    }
  }

  @Override
  public void preload(int referenceDepth, long... oids) {
    try (var _ = enterCall()) {
      if (FetchHint.checkReferenceDepth(referenceDepth) > 0 || oids.length > 1) {
        awaitLease();
        await(snapshot.preload(referenceDepth, oids));
      }
    }
  }

  @Override
  public void noteReferences(long oid, long[] referencedOids) {
    try (var _ = enterCall()) {
      if (referencedOids.length >= getMinNotedReferences()) {
        getReadAhead().addObject(oid, referencedOids.clone());
      }
    }
  }

  /** A transaction that has met neither a miss nor a list pays nothing. */
  private int getMinNotedReferences() {
    return readAhead == null ? ReadAhead.MIN_SEQUENCE_LENGTH : 1;
  }

  @Override
  public MapReader openMap(MapHandle handle, NodeCache cache) {
    try (var _ = enterCall()) {
      return new SnapshotMapReader(handle, createNodes(handle, cache), this);
    }
  }

  final SnapshotNodes createNodes(MapHandle handle, NodeCache cache) {
    return new SnapshotNodes(this, snapshot, handle.uncached() ? NodeCache.NONE : cache);
  }

  /** See {@link Snapshot#fetchQuery}. */
  final @Nullable TreeNode fetchQuery(MapRead read, boolean isMapCached) {
    return await(snapshot.fetchQuery(read, isMapCached));
  }

  /** See {@link Snapshot#preload(IntFunction, List)}. */
  final void preload(IntFunction<long[]> oidsByDepth, List<MapRead> ranges) {
    awaitLease();
    await(snapshot.preload(oidsByDepth, ranges));
  }

  @Override
  public void setCacheAdmission(boolean enabled) {
    try (var _ = enterCall()) {
      snapshot.setCacheAdmission(enabled);
    }
  }

  @Override
  public boolean isCacheAdmissionEnabled() {
    try (var _ = enterCall()) {
      return snapshot.isAdmittedToCache();
    }
  }

  @Override
  public final CallScope enterCall() {
    return callGuard.enterCall();
  }

  @Override
  public void close() {
    var _ = callGuard.closeSnapshot(snapshot);
    logIfSlow(null);
  }

  /**
   * The cache reuses its memory once the pin ends. So the reader gets a view that fails after the
   * call, instead of showing another object's bytes.
   */
  @SuppressWarnings("restricted")
  private static <R extends @Nullable Object> R readPinned(
      long startTid, ByteBuffer envelope, ObjectReader<R> reader) {
    ByteBuffer data = Envelope.viewData(envelope);
    if (!data.isDirect()) {
      return reader.read(startTid, data);
    }
    try (Arena call = Arena.ofConfined()) {
      MemorySegment view = MemorySegment.ofBuffer(data).reinterpret(call, null);
      return reader.read(startTid, view.asReadOnly().asByteBuffer());
    }
  }

  private Version[] fetch(long... oids) {
    awaitLease();
    return await(snapshot.load(oids));
  }

  /** A lookup also misses without a lease; only then is it worth repeating. */
  private Version fetchAfterMiss(long oid) {
    if (awaitLease()) {
      return await(snapshot.load(oid))[0];
    }
    if (!snapshot.isLocal(oid)) {
      getReadAhead().handleMiss(oid);
    }
    return await(snapshot.loadAfterMiss(oid))[0];
  }

  /** Returns the expanded {@code envelope}, after noting its references. */
  private ByteBuffer noteEnvelope(long oid, ByteBuffer envelope) {
    if (Envelope.hasReferences(envelope, getMinNotedReferences())) {
      noteReferences(oid, Envelope.getReferencedOids(envelope.duplicate()));
    }
    return envelope;
  }

  final ReadAhead getReadAhead() {
    if (readAhead == null) {
      readAhead =
          new ReadAhead(
              new ReadAhead.Source() {
                @Override
                public boolean isLocal(long oid) {
                  return snapshot.isLocal(oid);
                }

                @Override
                public List<Version> fetchObjects(long[] oids, int referenceDepth) {
                  return await(snapshot.preload(referenceDepth, oids));
                }
              });
    }
    return readAhead;
  }

  private PrefixLoader getPrefixLoader() {
    if (prefixLoader == null) {
      prefixLoader =
          new PrefixLoader(
              new PrefixLoader.Source() {
                @Override
                public boolean isLocal(long oid) {
                  return snapshot.isLocal(Limits.checkOid(oid));
                }

                @Override
                public void preloadObjects(long[] oids) {
                  preload(/* referenceDepth= */ 0, oids);
                }

                @Override
                public List<ObjectDescription> describeObjects(long[] oids) {
                  Arrays.stream(oids).forEach(Limits::checkOid);
                  return BlockingReadTransaction.this.describeObjects(oids);
                }

                @Override
                public Version[] loadStoredVersions(long[] oids) {
                  return await(snapshot.loadWithin(Long.MAX_VALUE, oids));
                }
              });
    }
    return prefixLoader;
  }

  private <T extends @Nullable Object> T await(CompletableFuture<T> reply) {
    return await(reply, WaitListener.Cause.LOAD);
  }

  private <T extends @Nullable Object> T await(
      CompletableFuture<T> reply, WaitListener.Cause cause) {
    if (reply.isDone()) {
      return Futures.await(reply);
    }
    long startNanos = snapshot.getNanos();
    core.getLoadQueue().startWait(startNanos);
    try {
      return Futures.await(reply);
    } catch (TidemarkException e) {
      if (e.getCause() instanceof InterruptedException) {
        // The abandoned load may still record its reads, from another thread.
        close();
      }
      throw e;
    } finally {
      long waitNanos = snapshot.getNanos() - startNanos;
      boolean loaded = cause == WaitListener.Cause.LOAD && reply.state() == Future.State.SUCCESS;
      core.getLoadQueue().endWait(loaded, waitNanos);
      recordWait(cause, waitNanos);
    }
  }

  /** Waits for a lease, so that the cache can answer afterwards. Returns whether it waited. */
  final boolean awaitLease() {
    if (snapshot.isServing()) {
      return false;
    }
    await(core.chooseSnapshot(), WaitListener.Cause.SNAPSHOT);
    var _ = snapshot.isServing(); // Throws if the cache was discarded meanwhile.
    return true;
  }

  private ObjectVersion toObjectVersion(Version version) {
    byte[] stored = version.envelope();
    byte[] envelope = stored == null ? null : Compression.expand(stored);
    return new ObjectVersion(
        version.oid(),
        version.startTid(),
        snapshot.getVisibleEndTid(version),
        envelope == null ? null : Envelope.getData(envelope),
        envelope == null ? NO_OIDS : Envelope.getReferencedOids(envelope),
        envelope == null || Envelope.hasCompleteReferences(envelope),
        envelope == null ? ObjectKind.PLAIN : Envelope.getKind(envelope));
  }

  private <T> T requireExisting(long oid, @Nullable T envelope) {
    if (envelope == null) {
      throw new ObjectNotFoundException(oid, snapshot.getTid());
    }
    return envelope;
  }

  private static byte[] copyRemaining(ByteBuffer data) {
    byte[] copy = new byte[data.remaining()];
    data.get(copy);
    return copy;
  }
}
