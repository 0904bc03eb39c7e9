package dev.tidemark.objects;

import dev.tidemark.client.MapReader;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.objects.StoredCollection.StoredIndex;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;

/**
 * One comparison of a collection's complete indexes with its members, in one snapshot. It uses only
 * the stored definitions.
 */
final class IndexChecker {
  private static final int BATCH_MEMBERS = 256;
  private static final int BATCH_BYTES = 4 << 20;
  private static final int MAX_VIOLATIONS = 100;
  private static final int BUCKET_COUNT = 1 << 16;

  private interface EntriesVisitor {
    void visitEntries(StoredIndex index, long oid, MemberEntries expected);
  }

  private final ObjectSnapshot snapshot;
  private final CollectionVersion collection;
  private final List<StoredIndex> indexes;
  private final Set<String> violations = new LinkedHashSet<>();
  private long memberCount;
  private long entryCount;

  IndexChecker(ObjectSnapshot snapshot, long collectionOid) {
    this.snapshot = snapshot;
    collection = CollectionVersion.getVersion(snapshot, collectionOid);
    collection.checkWritable();
    indexes = collection.indexes.stream().filter(collection::isComplete).toList();
  }

  IndexReport checkAll() {
    return snapshot.readWithoutCacheAdmission(this::compareSums);
  }

  /** Looks up each expected entry of the members {@code oids}. */
  IndexReport checkMembers(long[] oids) {
    visitExpectedEntries(
        oids,
        (index, oid, entries) -> {
          List<TreeEntry> expected = new ArrayList<>();
          entries.visitEntries(expected::add);
          MapReader map = snapshot.openMap(index.getHandle());
          map.loadPaths(expected.stream().map(TreeEntry::key).toList());
          for (TreeEntry entry : expected) {
            TreeEntry actual = map.findEntry(entry.key());
            entryCount++;
            if (actual == null || hashEntry(actual) != hashEntry(entry)) {
              String key = index.getDefinition().key().getKeyLayout().formatValue(entry.key());
              addViolation(
                  "%s: the entry of object %s under %s is absent or wrong"
                      .formatted(index.name(), oid, key));
            }
          }
        });
    return new IndexReport(memberCount, entryCount, List.copyOf(violations));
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
    IndexReport counts = new IndexReport(memberCount, entryCount, List.of());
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
    MemberMap members = collection.stored.getMemberMap();
    for (long[] oids = members.listOids(snapshot, 0, BATCH_MEMBERS);
        oids.length > 0;
        oids = members.listOids(snapshot, oids[oids.length - 1] + 1, BATCH_MEMBERS)) {
      visitExpectedEntries(
          Arrays.stream(oids).filter(isSelected).toArray(),
          (index, oid, entries) -> {
            Long2LongOpenHashMap sums = getSums(sumsByIndex, index);
            entries.visitEntries(
                entry -> sums.addTo(groupOfMember.applyAsLong(oid), hashEntry(entry)));
          });
    }
    for (StoredIndex index : indexes) {
      Long2LongOpenHashMap sums = getSums(sumsByIndex, index);
      EntryCursor cursor = snapshot.openMap(index.getHandle()).openCursor(KeyInterval.ALL, false);
      for (TreeEntry entry = cursor.readNext(); entry != null; entry = cursor.readNext()) {
        long oid = MemberEntries.readMemberOid(index.getDefinition(), entry);
        if (isSelected.test(oid)) {
          sums.addTo(groupOfMember.applyAsLong(oid), -hashEntry(entry));
        }
        entryCount++;
      }
      sums.values().removeIf((long sum) -> sum == 0);
    }
    return sumsByIndex;
  }

  private void visitExpectedEntries(long[] oids, EntriesVisitor visitor) {
    for (int position = 0; position < oids.length; ) {
      long[] remainingOids =
          Arrays.copyOfRange(oids, position, Math.min(oids.length, position + BATCH_MEMBERS));
      for (ObjectVersion member : snapshot.unwrap().loadVersionPrefix(BATCH_BYTES, remainingOids)) {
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
    memberCount++;
    KeyEvaluator evaluator = collection.createEvaluator(oid, data);
    for (StoredIndex index : indexes) {
      visitor.visitEntries(index, oid, MemberEntries.computeEntries(index, oid, evaluator));
    }
  }

  private void addViolation(String violation) {
    if (violations.size() < MAX_VIOLATIONS) {
      violations.add(violation);
    }
  }

  private static Long2LongOpenHashMap getSums(
      Map<String, Long2LongOpenHashMap> sumsByIndex, StoredIndex index) {
    return sumsByIndex.computeIfAbsent(index.name(), _ -> new Long2LongOpenHashMap());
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
