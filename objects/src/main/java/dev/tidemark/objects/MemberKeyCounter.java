package dev.tidemark.objects;

import dev.tidemark.client.FetchHint;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.RefusedException;
import dev.tidemark.objects.index.MemberEntries;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import dev.tidemark.objects.query.EntrySelection;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.tree.EntryField;
import dev.tidemark.tree.TreeEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts the keys of a filtered selection from its members' values. That takes time for each match,
 * whereas an index must seek each match under each of its keys. Many or large members would cost
 * more than those seeks, so it gives up on them.
 */
record MemberKeyCounter(ObjectSnapshot snapshot, CollectionVersion collection, StoredIndex index) {
  private static final int MAX_MEMBER_COUNT = 16_384;
  private static final long MAX_TOTAL_BYTES = 16 << 20;
  private static final long MAX_BATCH_BYTES = 1 << 20;

  /** One long member among the first does not decide the plan. */
  private static final long MIN_SAMPLE_BYTES = 192 << 10;

  /** Up to this many members arrive with their entries. */
  private static final int FIRST_PAGE_SIZE = 256;

  /** Returns the number of matches by encoded key, or null if the index must count them. */
  @Nullable NavigableMap<byte[], Long> countKeys(EntrySelection selection) {
    EntrySelection filters = selection.findEquivalentFilters();
    if (filters == null) {
      return null;
    }
    try {
      return snapshot.<@Nullable NavigableMap<byte[], Long>>readWithoutCacheAdmission(
          () -> {
            long[] oids = listOids(filters);
            return oids.length > MAX_MEMBER_COUNT ? null : countKeys(selection, oids);
          });
    } catch (RefusedException refusal) {
      if (refusal.getCode() != ErrorCode.DAMAGED_RECORD) {
        throw refusal;
      }
      return null;
    }
  }

  /** Returns at most one more than {@link #MAX_MEMBER_COUNT}. */
  private long[] listOids(EntrySelection filters) {
    String sortTypes =
        index.getDefinition().order().map(order -> order.getKeyLayout().elementTypes).orElse("");
    EntryField oidField =
        new EntryField(
            EntryField.Part.KEY, filters.condition().keyTypes() + sortTypes, EntryField.INTEGER);
    List<TreeEntry> entries =
        new ArrayList<>(
            readEntries(
                filters, List.of(), new FetchHint(FIRST_PAGE_SIZE, 1, oidField, List.of())));
    if (entries.size() == FIRST_PAGE_SIZE) {
      FetchHint remainder = new FetchHint(MAX_MEMBER_COUNT + 1 - FIRST_PAGE_SIZE, 0);
      entries.addAll(readEntries(filters, List.of(entries.getLast().key()), remainder));
    }
    return entries.stream().mapToLong(oidField::readOid).toArray();
  }

  private List<TreeEntry> readEntries(
      EntrySelection filters, List<byte[]> lastKeys, FetchHint hint) {
    return EntryStreams.streamCursor(
            filters.openCursor(snapshot::openMap, lastKeys, List.of(), false, hint),
            hint.entryCount(),
            entry -> entry)
        .toList();
  }

  private @Nullable NavigableMap<byte[], Long> countKeys(EntrySelection selection, long[] oids) {
    NavigableMap<byte[], Long> countsByKey = new TreeMap<>(Arrays::compareUnsigned);
    long totalBytes = 0;
    for (int start = 0; start < oids.length; ) {
      List<ObjectVersion> members =
          snapshot
              .unwrap()
              .loadVersionPrefix(MAX_BATCH_BYTES, Arrays.copyOfRange(oids, start, oids.length));
      for (ObjectVersion member : members) {
        byte[] data = member.data();
        if (data == null) {
          return null;
        }
        totalBytes += data.length;
        MemberEntries.computeEntries(
                index, member.oid(), collection.createEvaluator(member.oid(), data))
            .visitEntries(
                entry ->
                    countsByKey.merge(selection.condition().readKey(entry.key()), 1L, Long::sum));
      }
      start += members.size();
      boolean isTooLarge = totalBytes / start * oids.length > MAX_TOTAL_BYTES;
      if (isTooLarge && totalBytes > MIN_SAMPLE_BYTES && start < oids.length) {
        return null;
      }
    }
    return countsByKey;
  }
}
