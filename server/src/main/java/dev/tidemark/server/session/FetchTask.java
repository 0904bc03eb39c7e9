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
import dev.tidemark.server.state.ImportGuard;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.tree.MalformedTreeException;
import dev.tidemark.tree.MapQuery;
import dev.tidemark.tree.NodeCodec;
import dev.tidemark.tree.NodeEnvelopes;
import dev.tidemark.tree.NodeSource;
import dev.tidemark.tree.TreeNode;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers one {@link Fetch}: the nodes or the page of a query, or the named objects, and then the
 * objects that they refer to, nearest first (M6, M8). What does not fit is left to ordinary loads.
 */
final class FetchTask implements ReadTask {
  private static final int MAX_VERSION_BYTES = 192 << 10;
  private static final int MAX_READ_OBJECTS = 1024;

  private final Fetch request;
  private final @Nullable MapQuery query;
  private final SessionContext context;

  private FetchTask(Fetch request, @Nullable MapQuery query, SessionContext context) {
    this.request = request;
    this.query = query;
    this.context = context;
  }

  /** Queues {@code request}, whose snapshot may be at most {@code maxTid}, or returns a refusal. */
  static @Nullable Refused start(
      long requestId, Fetch request, long maxTid, SessionContext context, LoadQueue loads) {
    Refused refusal = LoadQueue.findError(request.snapshotTid(), request.oids(), maxTid);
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
    MapQuery query;
    try {
      query = request.query() == null ? null : MapQuery.decode(request.query());
    } catch (IllegalArgumentException e) {
      return new Refused(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
    int requestBytes =
        request.oids().length * Long.BYTES + (request.query() == null ? 0 : request.query().length);
    loads.addTask(
        requestId,
        request.snapshotTid(),
        maxTid,
        requestBytes,
        new FetchTask(request, query, context));
    return null;
  }

  @Override
  public @Nullable Message run(VersionSource source) {
    try {
      Fetched reply = createReply(source);
      context.counters().loads.add(reply.versions().size() + (reply.page() == null ? 0L : 1L));
      return reply;
    } catch (NodeCachingStore.NotResidentException _) {
      return null;
    }
  }

  private Fetched createReply(VersionSource source) {
    // Read before any object, so that every open range below is true at least up to it (I7).
    long publishedTid = context.tail().getLastTid();
    Reply reply = new Reply(source);
    if (query == null) {
      reply.addObjects(request.oids(), request.referenceDepth());
      return new Fetched(publishedTid, reply.versions, null);
    }
    TreeNode page = readPage(query, reply);
    if (page != null && request.referenceDepth() > 0) {
      reply.addObjects(page.collectReferencedOids(), request.referenceDepth() - 1);
    }
    return new Fetched(
        publishedTid,
        reply.versions,
        page == null || request.maxNodeLevel() != Fetch.PAGE
            ? null
            : Envelope.encode(NodeCodec.encode(page), AddedReferences.NONE));
  }

  /** Returns null unless the objects form a tree. Until a handover, clients may write any bytes. */
  private @Nullable TreeNode readPage(MapQuery mapQuery, Reply reply) {
    long tid = request.snapshotTid();
    NodeCachingStore store = context.environment().store();
    NodeSource nodes =
        reply.source.isBlocking() ? store.viewNodes(tid) : store.viewResidentNodes(tid);
    try {
      return mapQuery.readPage(
          oid -> {
            reply.source.checkDeadline();
            if (oid < 0 || oid > Limits.MAX_OID) {
              throw new MalformedTreeException("a child has the OID " + oid);
            }
            if (reply.source.isBlocking() && isTooLargeForNode(oid)) {
              throw new MalformedTreeException("object " + oid + " is too large for a node");
            }
            TreeNode node = nodes.getNode(oid);
            if (node.level() <= request.maxNodeLevel()) {
              reply.addVersion(oid);
            }
            return node;
          },
          request.oids()[0]);
    } catch (MalformedTreeException | BufferUnderflowException | IllegalArgumentException _) {
      return null;
    }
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

  /** The versions of one run. */
  private final class Reply {
    final VersionSource source;
    final List<Version> versions = new ArrayList<>(4);
    private final LongOpenHashSet readOids = new LongOpenHashSet(4);
    private int sizeBytes;

    Reply(VersionSource source) {
      this.source = source;
    }

    /** Adds {@code oids}, and what {@code referenceDepth} references in a row lead to. */
    void addObjects(long[] oids, int referenceDepth) {
      LongArrayList referencedOids = new LongArrayList(0);
      for (int index = 0; index < oids.length && !isFull(); index++) {
        byte[] envelope = addVersion(oids[index]);
        if (envelope != null && referenceDepth > 0 && referencedOids.size() < MAX_READ_OBJECTS) {
          referencedOids.addElements(
              referencedOids.size(), Compression.findValidReferences(envelope));
        }
      }
      if (!referencedOids.isEmpty()) {
        addObjects(referencedOids.toLongArray(), referenceDepth - 1);
      }
    }

    /** Returns the envelope that it added, if any. */
    byte @Nullable [] addVersion(long oid) {
      if (isFull() || oid < 0 || oid > Limits.MAX_OID || !readOids.add(oid)) {
        return null;
      }
      Version version = loadIfReadable(oid);
      if (version == null || !version.isCacheable()) {
        return null;
      }
      versions.add(version);
      byte[] envelope = version.envelope();
      // The client expands what it caches, so this also bounds its work.
      sizeBytes += envelope == null ? 0 : Compression.getExpandedBytes(envelope);
      return envelope;
    }

    /** Nobody may need this object, so only its own load reports that it is damaged. */
    private @Nullable Version loadIfReadable(long oid) {
      try {
        return source.load(oid, request.snapshotTid());
      } catch (DamagedRecordException | UncheckedIOException _) {
        return null;
      }
    }

    private boolean isFull() {
      return sizeBytes >= MAX_VERSION_BYTES || readOids.size() >= MAX_READ_OBJECTS;
    }
  }
}
