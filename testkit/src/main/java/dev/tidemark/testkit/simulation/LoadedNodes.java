package dev.tidemark.testkit.simulation;

import dev.tidemark.client.MapHandle;
import dev.tidemark.client.core.Snapshot;
import dev.tidemark.protocol.Message.Fetch;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.MapQuery;
import dev.tidemark.tree.NodeEnvelopes;
import dev.tidemark.tree.NodeSource;
import dev.tidemark.tree.TreeCursor;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.TreeNode;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One map at one snapshot, for code that cannot wait: a read that misses runs again after the
 * reply. A miss loads its node, fetches the rest of its path, or asks for a page of entries.
 */
final class LoadedNodes implements NodeSource {
  private static final class MissException extends RuntimeException {
    private static final long serialVersionUID = 1;
    final transient Supplier<CompletableFuture<?>> request;

    MissException(Supplier<CompletableFuture<?>> request) {
      super(null, null, false, false);
      this.request = request;
    }
  }

  private final Simulator simulator;
  private final Snapshot snapshot;
  private final MapHandle handle;
  private final Executor thread;
  private final Map<Long, TreeNode> nodes = new HashMap<>();
  private final Map<ByteBuffer, TreeNode> pagesByQuery = new HashMap<>();
  private final boolean readsPages;
  private final int pageSize;

  LoadedNodes(Simulator simulator, Snapshot snapshot, MapHandle handle, Executor thread) {
    this.simulator = simulator;
    this.snapshot = snapshot;
    this.handle = handle;
    this.thread = thread;
    // Scans and exports also read the nodes of an uncached map.
    readsPages = simulator.random.isHit(handle.uncached() ? 0.7 : 0.2);
    pageSize = simulator.random.choose(2, 8, 100);
  }

  /** Runs {@code read} until it needs no further reply. */
  CompletableFuture<?> runRead(Runnable read) {
    try {
      read.run();
      return CompletableFuture.completedFuture(null);
    } catch (MissException miss) {
      return miss.request.get().thenComposeAsync(_ -> runRead(read), thread);
    }
  }

  @Nullable TreeEntry findEntry(byte[] key) {
    MapQuery query = new MapQuery.Keys(List.of(key));
    NodeSource path = oid -> getQueryNode(oid, query);
    return path.findEntry(handle.rootOid(), key);
  }

  EntryCursor openCursor(KeyInterval interval, boolean descending) {
    NodeSource path =
        new NodeSource() {
          @Override
          public TreeNode getNode(long oid) {
            return LoadedNodes.this.getNode(oid);
          }

          @Override
          public TreeNode getPathNode(long oid, int level, KeyInterval unread) {
            return getQueryNode(oid, new MapQuery.Range(unread, descending, pageSize));
          }
        };
    return new TreeCursor(path, handle.rootOid(), interval, descending);
  }

  @Override
  public TreeNode getNode(long oid) {
    TreeNode node = nodes.get(oid);
    if (node == null) {
      throw new MissException(() -> loadNode(oid));
    }
    return node;
  }

  private TreeNode getQueryNode(long oid, MapQuery query) {
    if (readsPages) {
      TreeNode page = pagesByQuery.get(ByteBuffer.wrap(query.encode()));
      if (page == null) {
        throw new MissException(() -> fetchPage(query));
      }
      return page;
    }
    if (!nodes.containsKey(oid) && !snapshot.isLocal(oid) && simulator.random.isHit(0.7)) {
      throw new MissException(() -> fetchPath(oid, query));
    }
    return getNode(oid);
  }

  private CompletableFuture<?> fetchPage(MapQuery query) {
    return snapshot
        .fetchQuery(handle.rootOid(), query, Fetch.PAGE, 0)
        .thenAccept(
            reply -> {
              simulator.count(Coverage.MAP_PAGE);
              pagesByQuery.put(
                  ByteBuffer.wrap(query.encode()),
                  NodeEnvelopes.decodeNode(handle.rootOid(), reply.page()));
            });
  }

  private CompletableFuture<?> fetchPath(long missingOid, MapQuery query) {
    return snapshot
        .fetchQuery(handle.rootOid(), query, Integer.MAX_VALUE, 0)
        .thenComposeAsync(
            reply -> {
              if (reply.versions().size() > 1) {
                simulator.count(Coverage.FETCHED_PATH);
              }
              return loadNode(missingOid);
            },
            thread);
  }

  private CompletableFuture<?> loadNode(long oid) {
    snapshot.setReadRecording(false);
    return snapshot
        .load(oid)
        .thenAcceptAsync(
            versions -> {
              snapshot.setReadRecording(true);
              if (!versions[0].isCacheable()) {
                simulator.count(Coverage.LOADED_UNCACHED_NODE);
              }
              nodes.put(oid, NodeEnvelopes.decodeNode(oid, versions[0].envelope()));
            },
            thread);
  }
}
