package dev.tidemark.storage.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.base.concurrent.ParallelLoop;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.storage.MemoryObjectStore;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.EntryField;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.MapQuery;
import dev.tidemark.tree.MapView;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.PageSource;
import dev.tidemark.tree.PrefixSet;
import dev.tidemark.tree.QueryMemory;
import dev.tidemark.tree.SelectionCursor;
import dev.tidemark.tree.TermSource;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.TreeNode;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run map in a store on the heap, as one server applies and reads it. */
final class RunMapFixture {
  static final long ROOT_OID = 1;

  final MemoryObjectStore objects = new MemoryObjectStore();

  /** Loads of these OIDs fail. */
  final Set<Long> damagedOids = ConcurrentHashMap.newKeySet();

  final AtomicLong loadCount = new AtomicLong();
  final int maxNodeBytes;
  RunStore runs;
  long lastTid;
  long nextOid = ROOT_OID + 1;
  long writtenBytes;

  /** The most bytes that a commit's envelopes took on the heap, less what its vote reserves. */
  long maxUnreservedBytes;

  EnvelopeBuffer.Overflow overflow = EnvelopeBuffer.Overflow.NONE;
  RunFormat format = RunFormat.LEVEL_4;

  /** The slots that each commit has created before it writes this map. */
  long otherMapsSlotCount;

  /** Whether every load needs the disk. */
  volatile boolean isCold;

  private final long cacheBytes;
  private final Executor executor;
  private final ObjectStore store =
      new ForwardingObjectStore(objects) {
        @Override
        public Version load(long oid, long snapshotTid) {
          loadCount.incrementAndGet();
          if (damagedOids.contains(oid) && objects.getCurrentTid(oid) > 0) {
            throw new DamagedRecordException("Object " + oid + " is damaged");
          }
          return objects.load(oid, snapshotTid);
        }

        @Override
        public @Nullable Version loadIfResident(long oid, long snapshotTid) {
          return isCold || damagedOids.contains(oid) ? null : load(oid, snapshotTid);
        }
      };
  private RunEvaluator evaluator;
  private int viewCount;

  RunMapFixture(int maxNodeBytes, long cacheBytes, Executor executor) {
    this.maxNodeBytes = maxNodeBytes;
    this.cacheBytes = cacheBytes;
    this.executor = executor;
    runs = new RunStore(store, cacheBytes, new ParallelLoop(executor, 4));
    evaluator = new RunEvaluator(runs, false);
    var _ = commit(MapWrite.Action.CREATE_RUN_MAP, List.of());
  }

  /** Forgets everything that is not stored. */
  void restart(boolean skipsDamage) {
    runs = new RunStore(store, cacheBytes, new ParallelLoop(executor, 4));
    evaluator = new RunEvaluator(runs, skipsDamage);
  }

  MapWrite createWrite(MapWrite.Action action, Collection<KeyOperations.Operation> operations) {
    List<KeyOperations.Operation> sorted = new ArrayList<>(operations);
    sorted.sort(
        Comparator.comparing(operation -> operation.entry().key(), Arrays::compareUnsigned));
    return new MapWrite(action, maxNodeBytes, KeyOperations.of(sorted), List.of(), List.of());
  }

  /** Returns the checksum of each written object, and 0 for a deleted one. It may be a replay. */
  @SuppressWarnings("ReferenceEquality")
  Map<Long, Integer> commit(
      MapWrite.Action action, Collection<KeyOperations.Operation> operations) {
    List<WholeVersion> versions = new ArrayList<>();
    Map<Long, Integer> checksums = new TreeMap<>();
    MapWrite write = createWrite(action, operations);
    AtomicLong unreservedBytes =
        new AtomicLong(-EnvelopeBuffer.BYTES_PER_OPERATION_BYTE * write.operations().data().length);
    try (EnvelopeBuffer buffer = new EnvelopeBuffer(overflow)) {
      RunCommit commit = new RunCommit(lastTid + 1, lastTid, format, () -> nextOid++, buffer);
      commit.createdSlotCount = otherMapsSlotCount;
      evaluator
          .applyWrite(commit, ROOT_OID, write)
          .visitObjects(
              new RunChanges.Visitor() {
                @Override
                public void visitObject(
                    long oid, EnvelopeBuffer.BufferedEnvelope buffered, boolean created) {
                  byte[] envelope = buffered.readBytes();
                  // Only an envelope on the heap is the same array at each read.
                  if (buffered.readBytes() == envelope) {
                    unreservedBytes.addAndGet(envelope.length);
                  }
                  addVersion(oid, envelope);
                }

                @Override
                public void visitRange(
                    long firstOid,
                    int count,
                    LongFunction<byte @Nullable []> envelopeSource,
                    boolean created) {
                  LongStream.range(firstOid, firstOid + count)
                      .forEach(oid -> addVersion(oid, envelopeSource.apply(oid)));
                }

                private void addVersion(long oid, byte @Nullable [] envelope) {
                  versions.add(WholeVersion.fromEnvelope(oid, envelope));
                  assertThat(
                          checksums.put(oid, envelope == null ? 0 : Envelope.getChecksum(envelope)))
                      .isNull();
                  writtenBytes += envelope == null ? 0 : envelope.length;
                }
              });
    }
    maxUnreservedBytes = Math.max(maxUnreservedBytes, unreservedBytes.get());
    if (++lastTid > objects.getLastTid()) {
      objects.apply(lastTid, versions);
    }
    return checksums;
  }

  Map<Long, Integer> update(Collection<KeyOperations.Operation> operations) {
    return commit(MapWrite.Action.UPDATE, operations);
  }

  /** Unless the store is cold, half of the views do not block, and so open one run at a time. */
  MapView viewMap(long tid) {
    return Objects.requireNonNull(
        runs.findMap(
            ROOT_OID,
            tid,
            isCold || viewCount++ % 2 == 0,
            () -> {},
            QueryMemory.createUnlimited()));
  }

  long sumTaskBytes() {
    return evaluator.sumTaskBytes();
  }

  RunRoot readRoot() {
    return createReader().readRoot();
  }

  RunReader createReader() {
    return new RunReader(runs, ROOT_OID, lastTid, RunReader.Mode.BLOCKING);
  }

  /** Returns the entries of all pages of a query, as a client collects them. */
  List<TreeEntry> readPages(
      long tid,
      KeyInterval interval,
      boolean descending,
      Function<KeyInterval, MapQuery> queryFactory) {
    List<TreeEntry> entries = new ArrayList<>();
    for (KeyInterval unread = interval; !unread.isEmpty(); ) {
      TreeNode page = queryFactory.apply(unread).readPage(viewMap(tid));
      List<TreeEntry> pageEntries =
          IntStream.range(0, page.getEntryCount()).mapToObj(page::getEntry).toList();
      entries.addAll(descending ? pageEntries.reversed() : pageEntries);
      if (!descending && page.highKey() == null) {
        break;
      }
      unread =
          descending
              ? new KeyInterval(unread.lowKey(), page.lowKey())
              : new KeyInterval(Objects.requireNonNull(page.highKey()), unread.highKey());
    }
    return entries;
  }

  /** Returns the first entries of the union of the string prefixes in {@code keys}. */
  List<TreeEntry> readUnion(long tid, KeyInterval keys, MapQuery.Range suffixes, int maxCount) {
    PageSource pages =
        new PageSource() {
          @Override
          public TreeNode fetchPage(MapQuery query) {
            return query.readPage(viewMap(tid));
          }

          @Override
          public int getPageSize() {
            return suffixes.maxEntries();
          }
        };
    TermSource term =
        new TermSource(ROOT_OID, new PrefixSet.Bounded(keys, EntryField.STRING), null);
    EntryCursor cursor =
        new SelectionCursor(List.of(term), suffixes.interval(), suffixes.descending(), pages);
    return Stream.generate(cursor::readNext).takeWhile(Objects::nonNull).limit(maxCount).toList();
  }

  List<Long> listExistingOids() {
    return LongStream.range(0, nextOid)
        .filter(oid -> objects.getCurrentTid(oid) > 0)
        .boxed()
        .toList();
  }

  static byte[] createTerm(int word) {
    return ("word" + word + "\0").getBytes(StandardCharsets.US_ASCII);
  }

  static byte[] createKey(int word, int member) {
    byte[] term = createTerm(word);
    return ByteBuffer.allocate(term.length + Integer.BYTES).put(term).putInt(member).array();
  }

  static KeyOperations.Operation createPut(byte[] key, byte[] value) {
    return new KeyOperations.Operation(
        KeyOperations.Kind.PUT, new TreeEntry(key, value, new long[0]));
  }

  static KeyOperations.Operation createRemoval(byte[] key) {
    return new KeyOperations.Operation(KeyOperations.Kind.REMOVE, TreeEntry.ofKey(key));
  }
}
