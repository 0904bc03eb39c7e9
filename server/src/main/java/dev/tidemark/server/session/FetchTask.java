package dev.tidemark.server.session;

import dev.tidemark.protocol.AddedReferences;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Fetch;
import dev.tidemark.protocol.Message.Fetched;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Version;
import dev.tidemark.server.session.read.RecentVersions;
import dev.tidemark.server.state.ImportGuard;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.run.NotResidentException;
import dev.tidemark.tree.DependentReads;
import dev.tidemark.tree.MalformedTreeException;
import dev.tidemark.tree.MapQuery;
import dev.tidemark.tree.MapRead;
import dev.tidemark.tree.MapView;
import dev.tidemark.tree.NodeCodec;
import dev.tidemark.tree.NodeEnvelopes;
import dev.tidemark.tree.NodeSource;
import dev.tidemark.tree.QueryMemory;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.TreeNode;
import it.unimi.dsi.fastutil.longs.Long2ObjectArrayMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Answers one {@link Fetch}: the nodes or the pages of its queries, and its objects, and then what
 * depends on them, nearest first (M6, M8, M11). What does not fit is left to later requests.
 */
final class FetchTask implements ReadTask {
  private static final int MAX_REPLY_BYTES = 192 << 10;
  private static final int MAX_READ_OBJECTS = 1024;
  private static final int MAX_READ_NODES = 2048;

  /** The entries of one page, whose dependents have not been read. */
  private record QueryResult(MapQuery query, TreeNode page, DependentReads dependents) {}

  private final Fetch request;
  private final List<MapRead> mapReads;
  private final SessionContext context;

  private FetchTask(Fetch request, List<MapRead> mapReads, SessionContext context) {
    this.request = request;
    this.mapReads = mapReads;
    this.context = context;
  }

  /** Queues {@code request}, whose snapshot may be at most {@code maxTid}, or returns a refusal. */
  static @Nullable Refused start(
      long requestId, Fetch request, long maxTid, SessionContext context, LoadQueue loads) {
    boolean hasOnlyQueries = request.oids().length == 0 && request.mapReads().length > 0;
    Refused refusal =
        hasOnlyQueries ? null : LoadQueue.findError(request.snapshotTid(), request.oids(), maxTid);
    if (refusal == null) {
      refusal =
          ImportGuard.findSnapshotRefusal(
              request.snapshotTid(), context.environment().store(), context.state().get());
    }
    if (refusal != null) {
      return refusal;
    }
    if (request.referenceDepth() < 0 || request.referenceDepth() > Limits.MAX_REFERENCE_DEPTH) {
      return new Refused(
          ErrorCode.INVALID_REQUEST,
          "referenceDepth is %s; it must be from 0 to %s"
              .formatted(request.referenceDepth(), Limits.MAX_REFERENCE_DEPTH));
    }
    List<MapRead> mapReads;
    try {
      mapReads = MapRead.decodeAll(request.mapReads());
    } catch (IllegalArgumentException e) {
      return new Refused(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
    int requestBytes = request.oids().length * Long.BYTES + request.mapReads().length;
    loads.addTask(
        requestId,
        request.snapshotTid(),
        maxTid,
        requestBytes,
        new FetchTask(request, mapReads, context));
    return null;
  }

  @Override
  public @Nullable Message run(VersionSource source) {
    try {
      Fetched reply = createReply(source);
      context.counters().loads.add(reply.versions().size() + (long) reply.pages().size());
      return reply;
    } catch (NotResidentException _) {
      return null;
    }
  }

  private Fetched createReply(VersionSource source) {
    // Read before any object, so that every open range below is true at least up to it (I7).
    long publishedTid = context.tail().getLastTid();
    Reply reply = new Reply(source);
    for (MapRead read : mapReads) {
      if (!reply.isFull()) {
        reply.addQuery(read);
      }
    }
    reply.addObjects(request.oids(), request.referenceDepth());
    while (!reply.results.isEmpty() && !reply.isFull()) {
      reply.addDependents(reply.results.remove());
    }
    return new Fetched(publishedTid, reply.versions, reply.pages);
  }

  /** Returns null unless the objects form a tree. Until a handover, clients may write any bytes. */
  private @Nullable TreeNode readPage(MapRead read, Reply reply) {
    QueryMemory memory = reply.source.createQueryMemory();
    Long2ObjectMap<MapView> viewsByRootOid = new Long2ObjectArrayMap<>();
    LongFunction<MapView> opener = rootOid -> openMap(rootOid, read.maxNodeLevel(), reply, memory);
    try {
      return read.query()
          .readPage(
              read.rootOid(), rootOid -> viewsByRootOid.computeIfAbsent(rootOid, opener), memory);
    } catch (MalformedTreeException
        | BufferUnderflowException
        | IllegalArgumentException
        | IndexOutOfBoundsException _) {
      return null;
    }
  }

  /** Returns a view that adds the nodes that it reads, up to {@code maxNodeLevel}, to the reply. */
  private MapView openMap(long rootOid, int maxNodeLevel, Reply reply, QueryMemory memory) {
    MapView runs = findRunMap(rootOid, reply, memory);
    if (runs != null) {
      return runs;
    }
    long tid = request.snapshotTid();
    NodeCachingStore store = context.environment().store();
    NodeSource nodes =
        reply.source.isBlocking() ? store.viewNodes(tid) : store.viewResidentNodes(tid);
    return MapView.viewTree(
        oid -> {
          reply.source.checkDeadline();
          reply.readNodeCount++;
          if (oid < 0 || oid > Limits.MAX_OID) {
            throw new MalformedTreeException("a child has the OID " + oid);
          }
          if (reply.source.isBlocking() && isTooLargeForNode(oid)) {
            throw new MalformedTreeException("object " + oid + " is too large for a node");
          }
          TreeNode node = nodes.getNode(oid);
          if (node.level() <= maxNodeLevel) {
            reply.addVersion(oid, null);
          }
          return node;
        },
        rootOid);
  }

  private @Nullable MapView findRunMap(long rootOid, Reply reply, QueryMemory memory) {
    NodeCachingStore store = context.environment().store();
    boolean blocking = reply.source.isBlocking();
    if (rootOid < 0
        || rootOid > Limits.MAX_OID
        || (blocking && !store.getCurrentKind(rootOid).isRoot() && isTooLargeForNode(rootOid))) {
      return null;
    }
    return store
        .getRuns()
        .findMap(
            rootOid,
            request.snapshotTid(),
            blocking,
            () -> {
              reply.source.checkDeadline();
              reply.readNodeCount++;
            },
            memory);
  }

  private boolean isTooLargeForNode(long oid) {
    try {
      long sizeBytes = context.environment().store().estimateLoadBytes(oid, request.snapshotTid());
      // The estimate for a damaged record is the limit, and only its load repairs it.
      return sizeBytes > NodeEnvelopes.MAX_ENVELOPE_BYTES && sizeBytes != Limits.MAX_OBJECT_BYTES;
    } catch (DamagedRecordException | UncheckedIOException _) {
      return false; // The load repairs or reports it.
    }
  }

  /** The versions and pages of one run. */
  private final class Reply {
    final VersionSource source;
    final List<Version> versions = new ArrayList<>(4);
    final List<Fetched.Page> pages = new ArrayList<>(2);
    final Queue<QueryResult> results = new ArrayDeque<>(2);
    int readNodeCount;
    private final LongOpenHashSet readOids = new LongOpenHashSet(4);
    private int sizeBytes;

    Reply(VersionSource source) {
      this.source = source;
    }

    void addQuery(MapRead read) {
      TreeNode page;
      try {
        page = readPage(read, this);
      } catch (DamagedRecordException | UncheckedIOException e) {
        if (!read.isOptional()) {
          throw e;
        }
        return;
      }
      // A required query bounds its own work, which must not displace its dependents.
      if (!read.isOptional()) {
        readNodeCount = 0;
      }
      if (page != null && read.isAnsweredByPage()) {
        byte[] envelope = Envelope.encode(NodeCodec.encode(page), AddedReferences.NONE);
        pages.add(new Fetched.Page(read.rootOid(), envelope));
        sizeBytes += envelope.length;
      }
      if (page != null && !read.dependents().isEmpty()) {
        results.add(new QueryResult(read.query(), page, read.dependents()));
      }
    }

    void addDependents(QueryResult result) {
      DependentReads dependents = result.dependents();
      List<TreeEntry> entries = result.query().listEntries(result.page());
      LongArrayList oids = new LongArrayList();
      for (TreeEntry entry : entries) {
        dependents.collectOids(entry, oids);
      }
      addObjects(oids.toLongArray(), dependents.referenceDepth() - 1);
      for (DependentReads.Join join : dependents.joins()) {
        addJoin(join, entries);
      }
    }

    /** Reads one page for each distinct key of {@code entries}. */
    private void addJoin(DependentReads.Join join, List<TreeEntry> entries) {
      Set<ByteBuffer> lowKeys = new HashSet<>(2);
      for (int index = 0; index < entries.size() && !isFull(); index++) {
        MapQuery.Range range = join.createQuery(entries.get(index));
        if (range != null && lowKeys.add(ByteBuffer.wrap(range.interval().lowKey()))) {
          addQuery(
              new MapRead(
                  join.rootOid(), range, MapRead.PAGE, /* isOptional= */ true, join.dependents()));
        }
      }
    }

    /** Adds {@code oids}, and what {@code referenceDepth} references in a row lead to. */
    void addObjects(long[] oids, int referenceDepth) {
      LongArrayList referencedOids = new LongArrayList(0);
      for (int index = 0; index < oids.length && !isFull(); index++) {
        boolean followsReferences = referenceDepth > 0 && referencedOids.size() < MAX_READ_OBJECTS;
        addVersion(oids[index], followsReferences ? referencedOids : null);
      }
      if (!referencedOids.isEmpty()) {
        addObjects(referencedOids.toLongArray(), referenceDepth - 1);
      }
    }

    /** Also adds the version's references to {@code referencedOids}, unless that is null. */
    void addVersion(long oid, @Nullable LongArrayList referencedOids) {
      if (isFull() || oid < 0 || oid > Limits.MAX_OID || !readOids.add(oid)) {
        return;
      }
      RecentVersions.Entry recent = context.recentVersions().findEntry(oid, request.snapshotTid());
      Version version = recent != null ? recent.version() : loadIfReadable(oid);
      if (version == null || !version.isCacheable()) {
        return;
      }
      if (recent == null) {
        context.recentVersions().offerVersion(version);
      }
      versions.add(version);
      byte[] envelope = version.envelope();
      // The client expands what it reads, so this also bounds its work.
      sizeBytes += envelope == null ? 0 : Compression.getExpandedBytes(envelope);
      if (envelope != null && referencedOids != null) {
        referencedOids.addElements(
            referencedOids.size(),
            recent != null ? recent.referencedOids() : Compression.findValidReferences(envelope));
      }
    }

    /** Nobody may need this object, so only its own load reports that it is damaged. */
    private @Nullable Version loadIfReadable(long oid) {
      try {
        return source.load(oid, request.snapshotTid());
      } catch (DamagedRecordException | UncheckedIOException _) {
        return null;
      }
    }

    boolean isFull() {
      return sizeBytes >= MAX_REPLY_BYTES
          || readOids.size() >= MAX_READ_OBJECTS
          || readNodeCount >= MAX_READ_NODES
          || pages.size() >= MapRead.MAX_COUNT;
    }
  }
}
