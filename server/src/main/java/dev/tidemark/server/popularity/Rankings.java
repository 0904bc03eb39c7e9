package dev.tidemark.server.popularity;

import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.ReadReport;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns reports into one {@link Ranking} for each group of similar clients, and a selection of its
 * tiers for each client. Confined to the tracker's rounds.
 */
final class Rankings {
  static final int MAX_GROUP_COUNT = 8;

  private static final float MIN_KEPT_READ_COUNT = 1;
  private static final int ROUNDS_PER_CLUSTERING = 4;

  private final LastReaders lastReaders;
  private final long maxEntryCount;
  private final Int2ObjectMap<Reader> readersById = new Int2ObjectLinkedOpenHashMap<>();
  private final List<ReaderGroup> groups = new ArrayList<>();
  private int lastReaderId;
  private int entryCount;
  private long round;

  /** Rises while the counted objects fill their memory. */
  private float minReadCount = MIN_KEPT_READ_COUNT;

  Rankings(long maxBytes) {
    lastReaders = new LastReaders(maxBytes / 4);
    maxEntryCount = maxBytes * 3 / 4 / ReaderGroup.ENTRY_BYTES;
  }

  int getEntryCount() {
    return entryCount;
  }

  long getSizeBytes() {
    return lastReaders.getSizeBytes() + (long) entryCount * ReaderGroup.ENTRY_BYTES;
  }

  void addReport(Subscription subscription, ReadReport report) {
    Reader reader = getReader(subscription, report);
    reader.retentionBytes = report.retentionBytes();
    int sampledCount = 0;
    for (long read : report.oids()) {
      long oid = ReadReport.getOid(read);
      if (oid >= 0 && oid <= Limits.MAX_OID) {
        recordRead(reader, oid);
        sampledCount++;
      }
    }
    int totalCount = Math.max(sampledCount, report.readCount());
    reader.addReads(sampledCount, totalCount);
    reader.group.addReads(sampledCount, totalCount);
  }

  void recordWrite(long oid) {
    for (ReaderGroup group : groups) {
      group.recordWrite(oid);
    }
  }

  /**
   * Ends a round, and gives each subscription its selection.
   *
   * @param sizes see {@link ReaderGroup#rankObjects}
   * @return the selections of the groups, each with the tiers that any of its clients takes
   */
  List<Selection> completeRound(long nowMillis, double elapsedSeconds, LongToIntFunction sizes) {
    readersById.values().removeIf(reader -> reader.subscription.isClosed());
    if (++round % ROUNDS_PER_CLUSTERING == 0 && entryCount > 0) {
      regroupReaders();
    }
    minReadCount =
        entryCount > maxEntryCount * 0.9
            ? minReadCount * 1.25f
            : Math.max(MIN_KEPT_READ_COUNT, minReadCount * 0.95f);
    entryCount = 0;
    List<Selection> selections = new ArrayList<>();
    for (ReaderGroup group : groups) {
      List<Reader> members = listMembers(group);
      group.rankObjects(nowMillis, elapsedSeconds, members.size(), minReadCount, sizes);
      entryCount += group.getEntryCount();
      long tierMask = 0;
      for (Reader member : members) {
        member.selectTiers(group.tiers, elapsedSeconds);
        tierMask |= member.getTierMask();
      }
      Ranking ranking = group.createRanking(tierMask, nowMillis);
      for (Reader member : members) {
        member.subscription.setSelection(
            ranking.getObjectCount() == 0 || member.getTierMask() == 0
                ? null
                : group.createSelection(ranking, member.getTierMask()));
      }
      if (ranking.getObjectCount() > 0) {
        selections.add(group.createSelection(ranking, tierMask));
      }
    }
    return selections;
  }

  private Reader getReader(Subscription subscription, ReadReport report) {
    Reader reader = readersById.get(subscription.readerId);
    if (reader == null || reader.subscription != subscription) {
      do {
        lastReaderId = lastReaderId % LastReaders.MAX_READER_ID + 1;
      } while (readersById.containsKey(lastReaderId));
      subscription.readerId = lastReaderId;
      reader = new Reader(lastReaderId, subscription, findBestGroup(report.oids()));
      readersById.put(lastReaderId, reader);
    }
    return reader;
  }

  private void recordRead(Reader reader, long oid) {
    long previous = lastReaders.replaceRecord(oid, reader.id, round);
    int previousReaderId = LastReaders.getReaderId(previous);
    boolean shared = previousReaderId != LastReaders.NONE && previousReaderId != reader.id;
    // One edge a round for each object, so that the few that every client reads join no groups.
    if (shared && !LastReaders.isFromRound(previous, round)) {
      reader.addNeighbor(previousReaderId);
    }
    ReaderGroup group = reader.group;
    if (!group.recordRead(oid, reader) && shared && entryCount < maxEntryCount) {
      group.addObject(oid, previousReaderId);
      var _ = group.recordRead(oid, reader);
      entryCount++;
    }
  }

  /** A new client starts in the group that counts most of its first reads. */
  private ReaderGroup findBestGroup(long[] oids) {
    return groups.stream()
        .max(
            Comparator.comparingLong(
                group ->
                    Arrays.stream(oids)
                        .map(ReadReport::getOid)
                        .filter(group::containsObject)
                        .count()))
        .orElseGet(() -> addGroup(0));
  }

  /** Each cluster keeps the group that most of its clients have, unless a larger one took that. */
  private void regroupReaders() {
    List<ReaderGroup> takenGroups = new ArrayList<>();
    List<List<Reader>> newClusters = new ArrayList<>();
    for (List<Reader> cluster :
        ReaderClusters.findClusters(List.copyOf(readersById.values()), MAX_GROUP_COUNT)) {
      ReaderGroup group =
          groups.stream()
              .filter(other -> !takenGroups.contains(other) && countMembers(cluster, other) > 0)
              .max(Comparator.comparingLong(other -> countMembers(cluster, other)))
              .orElse(null);
      if (group == null) {
        newClusters.add(cluster);
      } else {
        takenGroups.add(group);
        cluster.forEach(reader -> reader.assignGroup(group));
      }
    }
    for (List<Reader> cluster : newClusters) {
      ReaderGroup group = createGroup();
      if (group != null) {
        cluster.forEach(reader -> reader.assignGroup(group));
      }
    }
  }

  /**
   * Returns null if all groups have clients. A group outlives its clients, for their successors.
   */
  private @Nullable ReaderGroup createGroup() {
    if (groups.size() == MAX_GROUP_COUNT) {
      groups.stream()
          .filter(group -> listMembers(group).isEmpty())
          .min(Comparator.comparingInt(ReaderGroup::getEntryCount))
          .ifPresent(groups::remove);
    }
    return IntStream.range(0, MAX_GROUP_COUNT)
        .filter(index -> groups.stream().noneMatch(group -> group.index == index))
        .boxed()
        .findFirst()
        .map(this::addGroup)
        .orElse(null);
  }

  private ReaderGroup addGroup(int index) {
    ReaderGroup group = new ReaderGroup(index);
    groups.add(group);
    return group;
  }

  private List<Reader> listMembers(ReaderGroup group) {
    return readersById.values().stream().filter(reader -> reader.group == group).toList();
  }

  private static long countMembers(List<Reader> cluster, ReaderGroup group) {
    return cluster.stream().filter(reader -> reader.group == group).count();
  }
}
