package dev.tidemark.server.commit.validation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.base.io.Disk;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.server.TestStores;
import dev.tidemark.server.commit.lock.MapFootprint;
import dev.tidemark.server.state.Command;
import dev.tidemark.server.state.Entry;
import dev.tidemark.server.state.EntryCodec;
import dev.tidemark.server.state.FormatGate;
import dev.tidemark.server.state.FormatLevels;
import dev.tidemark.server.state.MapEvaluator;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.server.state.NodeWorkers;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.server.state.ServerCounters;
import dev.tidemark.server.state.StateMachine;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.storage.ChangeSet;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.run.EnvelopeBuffer;
import dev.tidemark.storage.run.RunMapChecker;
import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.NodeEnvelopes;
import dev.tidemark.tree.TreeEntry;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Applies generated commits on a server with warm caches, and on one that restarts before each. The
 * results must be equal, readable, and within the {@link CommitCost}. The format level rises
 * meanwhile. The property {@code tidemark.shapes.seed} selects other commits.
 */
class ApplyCostTest {
  private static final long SEED = Long.getLong("tidemark.shapes.seed", 1);
  private static final int COMMIT_COUNT = 48;
  private static final int BUFFER_HEAP_BYTES = 4096;
  private static final CommitCost NO_COST = new CommitCost(0, 0, 0, 0, 0);

  // What apply keeps for each changed object, whatever its size.
  private static final long NODE_HEAP_BYTES = 192;
  private static final long RUN_OBJECT_HEAP_BYTES = 128;

  /** Above the size of an unused slot, which is encoded on demand. */
  private static final int MAX_SLOT_BYTES = 48;

  record Shape(boolean isRunMap, int mapCount, int nodeBytes, int keyBytes, boolean ascending) {}

  @TempDir private Path directory;
  private SplittableRandom random;
  private long keyCount;

  static List<Shape> listShapes() {
    List<Shape> shapes = new ArrayList<>();
    for (boolean isRunMap : List.of(false, true)) {
      for (int nodeBytes : List.of(256, 1024, 65_536)) {
        for (int keyBytes : List.of(Long.BYTES, nodeBytes / 8)) {
          shapes.add(new Shape(isRunMap, 1, nodeBytes, keyBytes, true));
          shapes.add(new Shape(isRunMap, 1, nodeBytes, keyBytes, false));
        }
        shapes.add(new Shape(isRunMap, 20, nodeBytes, Long.BYTES, false));
      }
    }
    return shapes;
  }

  @ParameterizedTest
  @MethodSource("listShapes")
  void resultsAreEqualReadableAndWithinTheCharge(Shape shape) {
    random = new SplittableRandom(SEED * 31 + shape.toString().hashCode());
    Server warm = new Server(64 << 20);
    Server cold = new Server(0);
    List<Server> servers = List.of(warm, cold);
    servers.forEach(server -> server.applyCommand(new Command.IssueOids(1000)));
    int raiseIndex = random.nextInt(COMMIT_COUNT);
    for (int index = 0; index < COMMIT_COUNT; index++) {
      if (index == raiseIndex) {
        servers.forEach(
            server -> server.applyCommand(new Command.RaiseFormatLevel(FormatLevels.MAX)));
      }
      List<MapFootprint> maps = createWrites(shape, index);
      List<CommitCost> costs = listCosts(maps, warm);
      cold.restart();
      servers.forEach(server -> server.applyCommit(maps));

      ChangeSet changes = cold.lastChanges;
      assertThat(changes.invalidatedOids()).isEqualTo(warm.lastChanges.invalidatedOids());
      long storedBytes = 0;
      for (long oid : cold.changedOids) {
        byte[] envelope = cold.objects.load(oid, changes.tid()).envelope();
        assertThat(Arrays.equals(envelope, warm.objects.load(oid, changes.tid()).envelope()))
            .isTrue();
        if (envelope != null && !shape.isRunMap()) {
          assertThat(NodeEnvelopes.decodeNode(oid, envelope).getSizeBytes())
              .isLessThanOrEqualTo(shape.nodeBytes());
        }
        storedBytes += envelope == null ? 0 : envelope.length;
      }
      long runBytes =
          shape.isRunMap()
              ? EnvelopeBuffer.BYTES_PER_OPERATION_BYTE
                  * maps.stream().mapToLong(map -> map.write().operations().data().length).sum()
              : 0;
      assertThat(computeUnspilledBytes(changes))
          .as("unspilled bytes")
          .isLessThanOrEqualTo(BUFFER_HEAP_BYTES + runBytes);
      for (CommitCost cost : costs) {
        assertThat(
                (shape.isRunMap() ? RUN_OBJECT_HEAP_BYTES : NODE_HEAP_BYTES)
                    * changes.getVersionCount())
            .as("heap of the objects of commit %s", index)
            .isLessThanOrEqualTo(cost.withoutSpillableBytes().heapBytes() - runBytes);
        assertThat(storedBytes)
            .as("disk bytes of commit %s", index)
            .isLessThanOrEqualTo(cost.diskBytes() + cost.mergeDiskBytes());
      }
    }
    for (long rootOid = 1; shape.isRunMap() && rootOid <= shape.mapCount(); rootOid++) {
      RunMapChecker.checkMap(warm.objects, rootOid, warm.objects.getLastTid(), _ -> {});
    }
  }

  /** Returns the counted cost, and the bound if there is one. A vote may be charged either. */
  private static List<CommitCost> listCosts(List<MapFootprint> maps, Server server) {
    ReplicatedState state = server.machine.getState();
    CommitCost counted = NO_COST.addNodes(maps, server.store, state);
    CommitCost bound = NO_COST.addNodeBound(maps, state.getFormatLevel());
    return bound == null ? List.of(counted) : List.of(counted, bound);
  }

  /** The versions that were in the buffer's file are unreadable once their commit is applied. */
  private static long computeUnspilledBytes(ChangeSet changes) {
    long unspilledBytes = 0;
    for (int index = 0; index < changes.versions().size(); index++) {
      int sizeBytes = findReadableBytes(changes.versions(), index);
      unspilledBytes += sizeBytes > MAX_SLOT_BYTES ? sizeBytes : 0;
    }
    return unspilledBytes;
  }

  private static int findReadableBytes(List<WholeVersion> versions, int index) {
    try {
      byte[] envelope = versions.get(index).envelope();
      return envelope == null ? 0 : envelope.length;
    } catch (UncheckedIOException _) {
      return 0;
    }
  }

  /** Clears advance the tick of a run map, so that its next table is a large one. */
  private List<MapFootprint> createWrites(Shape shape, int commitIndex) {
    MapWrite.Action action =
        commitIndex == 0
            ? (shape.isRunMap() ? MapWrite.Action.CREATE_RUN_MAP : MapWrite.Action.CREATE)
            : commitIndex <= 4 ? MapWrite.Action.CLEAR : MapWrite.Action.UPDATE;
    int maxKeyCount = shape.mapCount() > 1 ? 4 : shape.isRunMap() ? 240 : 40;
    return LongStream.rangeClosed(1, shape.mapCount())
        .mapToObj(
            rootOid -> {
              KeyOperations operations = createOperations(shape, random.nextInt(1, maxKeyCount));
              MapWrite write =
                  new MapWrite(action, shape.nodeBytes(), operations, List.of(), List.of());
              return new MapFootprint(rootOid, true, false, shape.isRunMap(), write, new long[0]);
            })
        .toList();
  }

  private KeyOperations createOperations(Shape shape, int count) {
    TreeSet<Long> numbers = new TreeSet<>();
    while (numbers.size() < count) {
      numbers.add(shape.ascending() ? keyCount++ : random.nextLong(4000));
    }
    List<KeyOperations.Operation> operations = new ArrayList<>();
    for (long number : numbers) {
      byte[] key = new byte[shape.keyBytes()];
      new SplittableRandom(number).nextBytes(key);
      ByteBuffer.wrap(key).putLong(number);
      boolean removes = !shape.ascending() && random.nextInt(4) == 0;
      operations.add(
          new KeyOperations.Operation(
              removes ? KeyOperations.Kind.REMOVE : KeyOperations.Kind.PUT, TreeEntry.ofKey(key)));
    }
    return KeyOperations.of(operations);
  }

  private final class Server {
    final ObjectStore objects = TestStores.openStore();
    final ChangeLog changeLog = TestStores.openChangeLog(0);
    final long cacheBytes;
    NodeCachingStore store;
    StateMachine machine;
    ChangeSet lastChanges;
    List<Long> changedOids;
    long entryCount;

    Server(long cacheBytes) {
      this.cacheBytes = cacheBytes;
      startAt(ReplicatedState.createEmpty(new UUID(1, 2)));
    }

    void restart() {
      startAt(machine.getState());
    }

    private void startAt(ReplicatedState state) {
      ObjectStore observed =
          new ForwardingObjectStore(objects) {
            @Override
            public void apply(ChangeSet changes) {
              lastChanges = changes;
              changedOids = changes.versions().stream().map(WholeVersion::oid).toList();
              objects.apply(changes);
            }
          };
      store = new NodeCachingStore(observed, cacheBytes, NodeWorkers.create(Runnable::run, 1));
      MapEvaluator evaluator =
          new MapEvaluator(
              store, new EnvelopeBuffer.Overflow(Disk.SYSTEM, directory, BUFFER_HEAP_BYTES));
      machine =
          new StateMachine(
              state,
              store,
              changeLog,
              evaluator,
              FormatGate.UNMARKED,
              1 << 16,
              new ServerCounters(),
              (_, _) -> {});
    }

    void applyCommit(List<MapFootprint> maps) {
      List<Mutation> mutations = new ArrayList<>();
      for (MapFootprint map : maps) {
        byte[] envelope =
            Envelope.encode(ObjectKind.UNCACHED_MAP_WRITE, map.write().encode(), new long[0], true);
        mutations.add(Mutation.fromEnvelope(map.rootOid(), envelope));
      }
      long tid = machine.getState().getLastTid() + 1;
      applyCommand(new Command.Commit(tid, new CommitId(0, 1, tid), mutations, CommitRecord.EMPTY));
    }

    void applyCommand(Command command) {
      byte[] entry = EntryCodec.encode(new Entry(1, entryCount++, List.of(command)));
      machine.apply(new LogPosition(1, entryCount), entry);
    }
  }
}
