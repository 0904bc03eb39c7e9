package dev.tidemark.testkit.simulation;

import dev.tidemark.client.MapHandle;
import dev.tidemark.client.core.Snapshot;
import dev.tidemark.tree.DependentReads;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.EntryField;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.MapQuery;
import dev.tidemark.tree.MapRead;
import dev.tidemark.tree.NodeEnvelopes;
import dev.tidemark.tree.NodeSource;
import dev.tidemark.tree.TreeCursor;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.TreeNode;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  private final DependentReads joins;

  LoadedNodes(
      Simulator simulator, Snapshot snapshot, MapHandle handle, boolean isRunMap, Executor thread) {
    this.simulator = simulator;
    this.snapshot = snapshot;
    this.handle = handle;
    this.thread = thread;
    // Scans and exports also read the nodes of an uncached map.
    readsPages = isRunMap || simulator.random.isHit(handle.uncached() ? 0.7 : 0.2);
    pageSize = simulator.random.choose(2, 8, 100);
    joins = simulator.random.isHit(0.3) ? createJoin() : DependentReads.NONE;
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
    TreeNode joinedPage = oid == handle.rootOid() ? findJoinedPage(query) : null;
    if (joinedPage != null) {
      simulator.count(Coverage.JOINED_PAGE);
      return joinedPage;
    }
    if (readsPages) {
      TreeNode page = pagesByQuery.get(encodeQuery(query));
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

  private @Nullable TreeNode findJoinedPage(MapQuery query) {
    if (!snapshot.isServing()) {
      return null;
    }
    return query instanceof MapQuery.Range range
        ? snapshot.findFetchedPage(handle.rootOid(), range.interval(), range.descending())
        : snapshot.findFetchedPage(
            handle.rootOid(), KeyInterval.ofKey(((MapQuery.Keys) query).keys().getFirst()), false);
  }

  /**
   * Returns a join from each entry to the map's first or last entries. Values start with a zero
   * byte, which is an empty string and the prefix of every key.
   */
  private DependentReads createJoin() {
    MapQuery.Range suffixes =
        new MapQuery.Range(
            KeyInterval.ALL, simulator.random.isHit(0.3), simulator.random.choose(2, 8, 100));
    EntryField prefix = new EntryField(EntryField.Part.VALUE, "", EntryField.STRING);
    return new DependentReads(
        0,
        null,
        List.of(new DependentReads.Join(prefix, handle.rootOid(), suffixes, DependentReads.NONE)));
  }

  private ByteBuffer encodeQuery(MapQuery query) {
    return ByteBuffer.wrap(
        MapRead.encodeAll(List.of(new MapRead(0, query, 0, DependentReads.NONE))));
  }

  private MapRead createRead(MapQuery query, int maxNodeLevel) {
    return new MapRead(handle.rootOid(), query, maxNodeLevel, joins);
  }

  private CompletableFuture<?> fetchPage(MapQuery query) {
    return snapshot
        .fetchQuery(createRead(query, MapRead.PAGE), !handle.uncached())
        .thenAccept(
            page -> {
              simulator.count(Coverage.MAP_PAGE);
              pagesByQuery.put(encodeQuery(query), Objects.requireNonNull(page));
            });
  }

  private CompletableFuture<?> fetchPath(long missingOid, MapQuery query) {
    return snapshot
        .fetchQuery(createRead(query, Integer.MAX_VALUE), true)
        .thenComposeAsync(
            _ -> {
              if (missingOid != handle.rootOid() && snapshot.isLocal(missingOid)) {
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
