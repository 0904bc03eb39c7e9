package dev.tidemark.objects;

import dev.tidemark.client.MapReader;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.objects.expression.KeyEvaluator;
import dev.tidemark.objects.index.KeySample;
import dev.tidemark.objects.index.MemberEntries;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import dev.tidemark.objects.query.CountMap;
import dev.tidemark.objects.query.CountMap.KeyCount;
import dev.tidemark.objects.value.Membership;
import dev.tidemark.objects.value.ObjectHeader;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One comparison of a collection's complete indexes with its members, in one snapshot. It uses only
 * the stored definitions. A whole check of a large collection runs on {@link BatchWorkers}.
 */
final class IndexChecker {
  private static final int BATCH_MEMBERS = 256;
  private static final int BATCH_BYTES = 4 << 20;
  private static final int MAX_VIOLATIONS = 100;
  private static final int BUCKET_COUNT = 1 << 16;

  /** An index is divided into ranges of at least about this many entries. */
  private static final int ENTRIES_PER_SAMPLE = 1 << 14;

  private interface EntriesVisitor {
    void visitEntries(StoredIndex index, long oid, MemberEntries expected);
  }

  private final ObjectSnapshot snapshot;
  private final CollectionVersion collection;
  private final List<StoredIndex> indexes;
  private final long snapshotTid;
  private final Set<String> violations = new LinkedHashSet<>();
  private final LongAdder memberCount = new LongAdder();
  private final LongAdder entryCount = new LongAdder();
  private BatchWorkers workers = new BatchWorkers(1);

  IndexChecker(ObjectSnapshot snapshot, long collectionOid) {
    this.snapshot = snapshot;
    snapshotTid = snapshot.getSnapshotTid();
    collection = CollectionVersion.getVersion(snapshot, collectionOid);
    collection.checkWritable();
    indexes = collection.indexes.stream().filter(collection::isComplete).toList();
  }

  IndexReport checkAll() {
    if (!hasOwnWrites() && listMembers(0).length == BATCH_MEMBERS) {
      workers = BatchWorkers.createForThisProcess();
    }
    for (StoredIndex counts : collection.stored.counts()) {
      if (collection.findCompleteCounts(counts.name()) != null) {
        runRead(reader -> checkCounts(reader, counts));
      }
    }
    return compareSums();
  }

  private void checkCounts(ObjectSnapshot reader, StoredIndex counts) {
    StoredIndex index = collection.stored.findIndex(counts.name());
    Iterator<KeyCount> corrections = collection.computeCountCorrections(reader, counts);
    // A wrong count often follows from a wrong entry, whose violation must fit too.
    for (int count = 0; count < MAX_VIOLATIONS / 10 && corrections.hasNext(); count++) {
      KeyCount correction = corrections.next();
      byte[] key = CountMap.toIndexKey(correction.key());
      addViolation(
          "%s: the count of %s differs from its entries by %s"
              .formatted(
                  index == null ? collection.stored.name() : index.name(),
                  index == null
                      ? "the members"
                      : key == null
                          ? "the index"
                          : "the key "
                              + index.getDefinition().key().getKeyLayout().formatValue(key),
                  -correction.count()));
    }
  }

  /** The other threads' snapshots would lack them. */
  private boolean hasOwnWrites() {
    return Stream.concat(
            Stream.of(new MemberMap(collection.stored).getHandle()),
            indexes.stream().map(StoredIndex::getHandle))
        .anyMatch(
            handle -> snapshot.openMap(handle) instanceof MapWriter map && map.getWriteCount() > 0);
  }

  /** Looks up each expected entry of the members {@code oids}. */
  IndexReport checkMembers(long[] oids) {
    visitExpectedEntries(
        snapshot,
        oids,
        (index, oid, entries) -> {
          List<TreeEntry> expected = new ArrayList<>();
          entries.visitEntries(expected::add);
          MapReader map = snapshot.openMap(index.getHandle());
          map.loadPaths(expected.stream().map(TreeEntry::key).toList());
          for (TreeEntry entry : expected) {
            TreeEntry actual = map.findEntry(entry.key());
            entryCount.increment();
            if (actual == null || hashEntry(actual) != hashEntry(entry)) {
              String key = index.getDefinition().key().getKeyLayout().formatValue(entry.key());
              addViolation(
                  "%s: the entry of object %s under %s is absent or wrong"
                      .formatted(index.name(), oid, key));
            }
          }
        });
    return new IndexReport(memberCount.sum(), entryCount.sum(), List.copyOf(violations));
  }

  /**
   * Compares buckets of members, so that memory does not follow their number. Only if one differs,
   * a second pass compares its members.
   */
  private IndexReport compareSums() {
    Set<Long> differingBuckets =
        computeDifferences(_ -> true, IndexChecker::getBucket).values().stream()
            .flatMap(sums -> sums.keySet().longStream().boxed())
            .limit(MAX_VIOLATIONS)
            .collect(Collectors.toSet());
    IndexReport counts = new IndexReport(memberCount.sum(), entryCount.sum(), List.of());
    if (!differingBuckets.isEmpty()) {
      computeDifferences(oid -> differingBuckets.contains(getBucket(oid)), oid -> oid)
          .forEach(
              (name, sums) ->
                  sums.keySet()
                      .forEach(
                          (long oid) ->
                              addViolation(
                                  "%s: the entries of object %s differ from its value"
                                      .formatted(name, oid))));
    }
    return new IndexReport(counts.memberCount(), counts.entryCount(), List.copyOf(violations));
  }

  /**
   * Adds the hashes of the expected entries of each group of members, and subtracts those of its
   * stored ones. So every index is read in key order. Returns the sums that are not 0, by index.
   */
  private Map<String, Long2LongOpenHashMap> computeDifferences(
      LongPredicate isSelected, LongUnaryOperator groupOfMember) {
    Map<String, Long2LongOpenHashMap> sumsByIndex = new HashMap<>();
    Map<String, KeySample> samplesByIndex = new HashMap<>();
    for (StoredIndex index : indexes) {
      sumsByIndex.put(index.name(), new Long2LongOpenHashMap());
      samplesByIndex.put(index.name(), new KeySample());
    }
    EntriesVisitor adder =
        (index, oid, entries) -> {
          long[] sum = {0};
          entries.visitEntries(
              entry -> {
                long hash = hashEntry(entry);
                sum[0] += hash;
                if (hash % ENTRIES_PER_SAMPLE == 0) {
                  getValue(samplesByIndex, index).offerKey(entry.key());
                }
              });
          Long2LongOpenHashMap sums = getValue(sumsByIndex, index);
          synchronized (sums) {
            sums.addTo(groupOfMember.applyAsLong(oid), sum[0]);
          }
        };
    long[] nextOid = {0};
    workers.<long[]>processBatches(
        () -> {
          long[] oids = listMembers(nextOid[0]);
          nextOid[0] = oids.length == 0 ? nextOid[0] : oids[oids.length - 1] + 1;
          return oids.length == 0 ? null : Arrays.stream(oids).filter(isSelected).toArray();
        },
        oids -> runRead(reader -> visitExpectedEntries(reader, oids, adder)));
    for (StoredIndex index : indexes) {
      Long2LongOpenHashMap sums = getValue(sumsByIndex, index);
      Queue<KeyInterval> ranges = new ArrayDeque<>(getValue(samplesByIndex, index).listRanges());
      workers.<KeyInterval>processBatches(
          ranges::poll,
          range ->
              runRead(
                  reader -> {
                    Long2LongMap stored =
                        sumStoredEntries(reader, index, range, isSelected, groupOfMember);
                    synchronized (sums) {
                      stored.forEach((group, sum) -> sums.addTo(group, -sum));
                    }
                  }));
      sums.values().removeIf((long sum) -> sum == 0);
    }
    return sumsByIndex;
  }

  private Long2LongMap sumStoredEntries(
      ObjectSnapshot reader,
      StoredIndex index,
      KeyInterval range,
      LongPredicate isSelected,
      LongUnaryOperator groupOfMember) {
    Long2LongOpenHashMap sums = new Long2LongOpenHashMap();
    EntryCursor cursor = reader.openMap(index.getHandle()).openCursor(range, false);
    for (TreeEntry entry = cursor.readNext(); entry != null; entry = cursor.readNext()) {
      long oid = MemberEntries.readMemberOid(index.getDefinition(), entry);
      if (isSelected.test(oid)) {
        sums.addTo(groupOfMember.applyAsLong(oid), hashEntry(entry));
      }
      entryCount.increment();
    }
    return sums;
  }

  private long[] listMembers(long firstOid) {
    return snapshot.readWithoutCacheAdmission(
        () -> new MemberMap(collection.stored).listOids(snapshot, firstOid, BATCH_MEMBERS));
  }

  /** Passes {@code read} a view of the snapshot that no other thread uses. */
  private void runRead(Consumer<ObjectSnapshot> read) {
    if (workers.threadCount() == 1) {
      var _ =
          snapshot.readWithoutCacheAdmission(
              () -> {
                read.accept(snapshot);
                return true;
              });
      return;
    }
    try (ObjectSnapshot separate = snapshot.database.beginAt(snapshotTid)) {
      separate.unwrap().setCacheAdmission(false);
      read.accept(separate);
    }
  }

  private void visitExpectedEntries(ObjectSnapshot reader, long[] oids, EntriesVisitor visitor) {
    for (int position = 0; position < oids.length; ) {
      long[] remainingOids =
          Arrays.copyOfRange(oids, position, Math.min(oids.length, position + BATCH_MEMBERS));
      for (ObjectVersion member : reader.unwrap().loadVersionPrefix(BATCH_BYTES, remainingOids)) {
        visitMember(member, visitor);
        position++;
      }
    }
  }

  private void visitMember(ObjectVersion member, EntriesVisitor visitor) {
    long oid = member.oid();
    byte[] data = member.data();
    if (data == null
        || !collection.hasMember(member)
        || !new Membership(collection.oid).equals(ObjectHeader.findMembership(member))) {
      addViolation("object %s is absent, or is no member".formatted(oid));
      return;
    }
    memberCount.increment();
    KeyEvaluator evaluator = collection.createEvaluator(oid, data);
    for (StoredIndex index : indexes) {
      visitor.visitEntries(index, oid, MemberEntries.computeEntries(index, oid, evaluator));
    }
  }

  private synchronized void addViolation(String violation) {
    if (violations.size() < MAX_VIOLATIONS) {
      violations.add(violation);
    }
  }

  private static <V> V getValue(Map<String, V> valuesByIndex, StoredIndex index) {
    return Objects.requireNonNull(valuesByIndex.get(index.name()));
  }

  private static long getBucket(long oid) {
    return oid % BUCKET_COUNT;
  }

  private static long hashEntry(TreeEntry entry) {
    long hash = addBytes(addBytes(1, entry.key()), entry.value());
    for (long oid : entry.referencedOids()) {
      hash = HashCommon.murmurHash3(hash + oid);
    }
    return hash;
  }

  private static long addBytes(long initialHash, byte[] bytes) {
    long hash = initialHash;
    for (byte value : bytes) {
      hash = HashCommon.mix(hash + value);
    }
    return HashCommon.murmurHash3(hash + bytes.length);
  }
}
