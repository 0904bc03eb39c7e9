package dev.tidemark.objects;

import dev.tidemark.client.MapWriter;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.RefusedException;
import dev.tidemark.objects.StoredCollection.StoredIndex;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Corrects the entries of unverified indexes that differ from their members' values. Servers of
 * version 0.2 saved a byte-level write of a member's earlier data, which left the newer entries.
 *
 * <p>A comparison of digests in one snapshot only selects the candidates. Each change is decided in
 * its own transaction, from a read-checked member whose checksum the index's functions reproduce.
 */
final class EntryRepair {
  static final int BUCKET_COUNT = 1 << 16;

  private static final Logger LOG = LoggerFactory.getLogger(EntryRepair.class);

  /** By bucket of OIDs, the hashes of the expected entries minus those of the stored entries. */
  private static final class IndexDigest {
    final StoredIndex index;

    /** The members whose expected entries are unknown. */
    final LongSet skippedOids = new LongOpenHashSet();

    private final long[] hashSums = new long[BUCKET_COUNT];

    IndexDigest(StoredIndex index) {
      this.index = index;
    }

    void addEntry(long oid, TreeEntry entry, int sign) {
      if (!skippedOids.contains(oid)) {
        hashSums[Math.floorMod(oid, BUCKET_COUNT)] += sign * IndexChecker.hashEntry(entry);
      }
    }

    boolean isCandidate(long oid) {
      return hashSums[Math.floorMod(oid, BUCKET_COUNT)] != 0 && !skippedOids.contains(oid);
    }

    boolean hasDifference() {
      return Arrays.stream(hashSums).anyMatch(sum -> sum != 0);
    }
  }

  private final ObjectDatabase database;
  private final Ref<StoredCollection> definitions;
  private final Declarations<?> declarations;

  EntryRepair(
      ObjectDatabase database, Ref<StoredCollection> definitions, Declarations<?> declarations) {
    this.database = database;
    this.definitions = definitions;
    this.declarations = declarations;
  }

  /** Repairs each declared index that needs a verification, unless it has a damaged node. */
  void repairEntries() {
    for (IndexDigest digest : database.read(this::listDifferingDigests)) {
      LOG.warn(
          "Repairing the entries that byte-level writes left in the index {} of the collection {}",
          digest.index.name(),
          declarations.collectionName);
      // A surplus entry may hold the unique key of another member's absent entry.
      removeSurplusEntries(digest);
      addAbsentEntries(digest);
    }
  }

  private List<IndexDigest> listDifferingDigests(ObjectSnapshot snapshot) {
    snapshot.unwrap().setCacheAdmission(false);
    StoredCollection collection = snapshot.get(definitions);
    List<IndexDigest> digests =
        collection.indexes().stream()
            .filter(collection::needsVerification)
            .filter(index -> declarations.declaresName(index.name()))
            .map(IndexDigest::new)
            .toList();
    if (digests.isEmpty()) {
      return digests;
    }
    visitBatches(
        firstOid -> listBatch(snapshot, firstOid),
        batch -> {
          List<Long> damagedOids =
              batch.visitMembers(
                  snapshot,
                  definitions.oid(),
                  declarations.memberType,
                  member -> addMember(digests, member));
          digests.forEach(digest -> digest.skippedOids.addAll(damagedOids));
        });
    return digests.stream()
        .flatMap(digest -> readUnlessDamaged(() -> subtractEntries(snapshot, digest)).stream())
        .filter(IndexDigest::hasDifference)
        .toList();
  }

  private void addMember(List<IndexDigest> digests, ObjectVersion version) {
    long oid = version.oid();
    Optional<Decoded> member = decodeMember(version);
    for (IndexDigest digest : digests) {
      member
          .flatMap(decoded -> computeEntries(digest.index, oid, decoded))
          .ifPresentOrElse(
              entries -> entries.visitEntries(entry -> digest.addEntry(oid, entry, 1)),
              () -> digest.skippedOids.add(oid));
    }
  }

  private IndexDigest subtractEntries(ObjectSnapshot snapshot, IndexDigest digest) {
    Index<?, ?, ?> index = declarations.getDeclaration(digest.index);
    EntryStreams.streamCursor(
            snapshot.openMap(digest.index.getHandle()).openCursor(KeyInterval.ALL, false))
        .forEach(entry -> digest.addEntry(MemberEntries.readMemberOid(index, entry), entry, -1));
    return digest;
  }

  private void removeSurplusEntries(IndexDigest digest) {
    Index<?, ?, ?> index = declarations.getDeclaration(digest.index);
    FormerMembers.removeStaleEntries(
        database,
        definitions,
        digest.index,
        (transaction, entry) -> {
          long oid = MemberEntries.readMemberOid(index, entry);
          boolean isSurplus =
              digest.isCandidate(oid)
                  && loadIntactVersion(transaction, oid)
                      .filter(version -> lacksEntry(digest.index, version, entry))
                      .isPresent();
          if (isSurplus) {
            transaction.unwrap().checkCurrent(oid);
          }
          return isSurplus;
        });
  }

  private boolean lacksEntry(StoredIndex index, ObjectVersion version, TreeEntry entry) {
    return FormerMembers.isFormerMember(version, definitions.oid())
        || computeEntries(index, version)
            .filter(entries -> !entries.containsEntryKey(entry.key()))
            .isPresent();
  }

  private void addAbsentEntries(IndexDigest digest) {
    visitBatches(
        firstOid -> database.read(snapshot -> listBatch(snapshot, firstOid)),
        batch -> {
          for (long oid : batch.oids()) {
            if (digest.isCandidate(oid)) {
              database.execute(transaction -> addMemberEntries(transaction, digest.index, oid));
            }
          }
        });
  }

  private void addMemberEntries(ObjectTransaction transaction, StoredIndex index, long oid) {
    if (!transaction.get(definitions).maintainsIndex(index)) {
      return;
    }
    List<TreeEntry> expectedEntries = new ArrayList<>();
    loadIntactVersion(transaction, oid)
        .flatMap(version -> computeEntries(index, version))
        .ifPresent(entries -> entries.visitEntries(expectedEntries::add));
    MapWriter map = transaction.openMap(index.getHandle());
    map.loadPaths(expectedEntries.stream().map(TreeEntry::key).toList());
    for (TreeEntry expected : expectedEntries) {
      TreeEntry actual = map.findEntry(expected.key());
      long ownerOid =
          actual == null
              ? oid
              : MemberEntries.readMemberOid(declarations.getDeclaration(index), actual);
      if (ownerOid != oid) {
        LOG.warn(
            "Objects {} and {} have the same key in the unique index {} of the collection {}. Drop the index, change one of them, and build it again",
            ownerOid,
            oid,
            index.name(),
            declarations.collectionName);
      } else if (actual == null || !Arrays.equals(actual.value(), expected.value())) {
        transaction.checkCurrent(definitions).unwrap().checkCurrent(oid);
        map.put(expected);
      }
    }
  }

  /** Returns empty for a non-member, and for a member that this code version cannot decode. */
  private Optional<Decoded> decodeMember(ObjectVersion version) {
    try {
      return Optional.ofNullable(version.data())
          .filter(_ -> MemberBatch.hasMembership(version, definitions.oid()))
          .map(data -> database.codec.decodeObject(version.oid(), data));
    } catch (RuntimeException _) {
      return Optional.empty(); // A record's constructor may throw any exception.
    }
  }

  private Optional<MemberEntries> computeEntries(StoredIndex index, ObjectVersion version) {
    return decodeMember(version).flatMap(member -> computeEntries(index, version.oid(), member));
  }

  /** Returns empty if the functions throw, or do not reproduce the checksum of {@code member}. */
  private Optional<MemberEntries> computeEntries(StoredIndex index, long oid, Decoded member) {
    try {
      return Optional.of(declarations.computeStoredEntries(index, oid, member));
    } catch (RuntimeException _) {
      return Optional.empty();
    }
  }

  private MemberBatch listBatch(ObjectSnapshot snapshot, long firstOid) {
    return MemberBatch.listBatch(
        snapshot, snapshot.get(definitions), firstOid, IndexVerifier.BATCH_MEMBERS);
  }

  private static void visitBatches(
      LongFunction<MemberBatch> batchByFirstOid, Consumer<MemberBatch> visitor) {
    MemberBatch batch = batchByFirstOid.apply(0);
    visitor.accept(batch);
    while (!batch.isLast()) {
      batch = batchByFirstOid.apply(batch.getNextOid());
      visitor.accept(batch);
    }
  }

  private static Optional<ObjectVersion> loadIntactVersion(ObjectSnapshot snapshot, long oid) {
    return readUnlessDamaged(() -> snapshot.unwrap().loadVersions(oid).getFirst());
  }

  private static <R> Optional<R> readUnlessDamaged(Supplier<R> reader) {
    try {
      return Optional.of(reader.get());
    } catch (RefusedException refusal) {
      if (refusal.getCode() != ErrorCode.DAMAGED_RECORD) {
        throw refusal;
      }
      return Optional.empty();
    }
  }
}
