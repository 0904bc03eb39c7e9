package dev.tidemark.objects;

import dev.tidemark.client.MapReader;
import dev.tidemark.objects.StoredCollection.State;
import dev.tidemark.objects.StoredCollection.StoredIndex;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One comparison of a collection's indexes with its members, in one snapshot. */
final class IndexChecker<T> {
  private static final int BATCH_SIZE = 256;
  private static final int MAX_VIOLATIONS = 100;

  private final ObjectSnapshot snapshot;
  private final StoredCollection collection;
  private final long collectionOid;
  private final Declarations<T> declarations;
  private final List<StoredIndex> indexes;
  private final List<String> violations = new ArrayList<>();
  private long memberCount;
  private long entryCount;

  IndexChecker(
      ObjectSnapshot snapshot, Ref<StoredCollection> definitions, Declarations<T> declarations) {
    this.snapshot = snapshot;
    collection = snapshot.get(definitions);
    collectionOid = definitions.oid();
    this.declarations = declarations;
    indexes =
        collection.indexes().stream().filter(index -> index.state() != State.DROPPING).toList();
  }

  /**
   * Adds the hashes of each member's expected entries, and subtracts those of its stored ones. So
   * memory follows the number of members, and every index is read in key order.
   */
  IndexReport checkAll() {
    Map<Integer, Long2LongOpenHashMap> sumsByIndex = new HashMap<>();
    long[] oids = collection.listMemberOids(snapshot, 0, BATCH_SIZE);
    while (oids.length > 0) {
      visitExpectedEntries(
          oids,
          (stored, entries) -> {
            Long2LongOpenHashMap sums =
                sumsByIndex.computeIfAbsent(stored.id(), _ -> new Long2LongOpenHashMap());
            entries.entries().visitEntries(entry -> sums.addTo(entries.oid(), hashEntry(entry)));
          });
      oids = collection.listMemberOids(snapshot, oids[oids.length - 1] + 1, BATCH_SIZE);
    }
    for (StoredIndex stored : indexes) {
      subtractEntries(stored, sumsByIndex.getOrDefault(stored.id(), new Long2LongOpenHashMap()));
    }
    return createReport();
  }

  /** Looks up each expected entry of the members {@code oids}. */
  IndexReport checkMembers(long[] oids) {
    visitExpectedEntries(
        oids,
        (stored, entries) -> {
          List<TreeEntry> expected = new ArrayList<>();
          entries.entries().visitEntries(expected::add);
          MapReader map = snapshot.openMap(stored.getHandle());
          map.loadPaths(expected.stream().map(TreeEntry::key).toList());
          for (TreeEntry entry : expected) {
            TreeEntry actual = map.findEntry(entry.key());
            entryCount++;
            if (actual == null || hashEntry(actual) != hashEntry(entry)) {
              Object key = declarations.getDeclaration(stored).keyCodec.decode(entry.key());
              addViolation(
                  "%s: the entry of object %s under %s is absent or wrong"
                      .formatted(stored.name(), entries.oid(), key));
            }
          }
        });
    return createReport();
  }

  private record ExpectedEntries(long oid, MemberEntries entries) {}

  private void visitExpectedEntries(long[] oids, BiConsumer<StoredIndex, ExpectedEntries> visitor) {
    @Nullable Decoded[] members = snapshot.findAllDecoded(oids);
    for (int position = 0; position < oids.length; position++) {
      long oid = oids[position];
      Decoded member = members[position];
      if (member == null
          || member.membership() == null
          || member.membership().collectionOid() != collectionOid) {
        addViolation("object %s is absent, or was written without its membership".formatted(oid));
        continue;
      }
      memberCount++;
      T value = declarations.castMember(member.value());
      for (StoredIndex stored : indexes) {
        if (stored.state() == State.COMPLETE || member.findChecksum(stored.id()).isPresent()) {
          Index<T, ?, ?> index = declarations.getDeclaration(stored);
          MemberEntries entries = MemberEntries.computeEntries(index, oid, value);
          visitor.accept(stored, new ExpectedEntries(oid, entries));
        }
      }
    }
  }

  private void subtractEntries(StoredIndex stored, Long2LongOpenHashMap sums) {
    Index<T, ?, ?> index = declarations.getDeclaration(stored);
    EntryCursor cursor = snapshot.openMap(stored.getHandle()).openCursor(KeyInterval.ALL, false);
    for (TreeEntry entry = cursor.readNext(); entry != null; entry = cursor.readNext()) {
      sums.addTo(MemberEntries.readMemberOid(index, entry), -hashEntry(entry));
      entryCount++;
    }
    sums.long2LongEntrySet()
        .fastForEach(
            sum -> {
              if (sum.getLongValue() != 0) {
                addViolation(
                    "%s: the entries of object %s differ from its value"
                        .formatted(stored.name(), sum.getLongKey()));
              }
            });
  }

  private void addViolation(String violation) {
    if (violations.size() < MAX_VIOLATIONS) {
      violations.add(violation);
    }
  }

  private IndexReport createReport() {
    return new IndexReport(memberCount, entryCount, List.copyOf(violations));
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
