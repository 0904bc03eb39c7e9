package dev.tidemark.server.commit.collection;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * A set of OIDs with one bit for each OID of the pages in use. Unlike a compressed bitmap, it takes
 * OIDs in any order in constant time. Not thread-safe, except that reads change nothing.
 */
final class OidBitmap {
  private static final int PAGE_BITS = 17;
  private static final int PAGE_WORDS = (1 << PAGE_BITS) / Long.SIZE;

  /** The size of a page with its number, as {@link #writePage} encodes it. */
  static final int ENCODED_PAGE_BYTES = Long.BYTES * (1 + PAGE_WORDS);

  private final Long2ObjectOpenHashMap<long[]> pages = new Long2ObjectOpenHashMap<>();
  private final LongSortedSet pageNumbers = new LongAVLTreeSet();

  boolean containsOid(long oid) {
    long[] page = pages.get(oid >>> PAGE_BITS);
    return page != null && (page[getWordIndex(oid)] & 1L << oid) != 0;
  }

  void addOid(long oid) {
    getOrCreatePage(oid >>> PAGE_BITS)[getWordIndex(oid)] |= 1L << oid;
  }

  boolean isEmpty() {
    return pages.isEmpty();
  }

  /** Returns the lowest {@code maxCount} OIDs from {@code firstOid} on. */
  LongArrayList listOids(long firstOid, int maxCount) {
    LongArrayList oids = new LongArrayList();
    for (long number : pageNumbers.tailSet(firstOid >>> PAGE_BITS)) {
      long[] page = getPage(number);
      int firstIndex = number == firstOid >>> PAGE_BITS ? getWordIndex(firstOid) : 0;
      for (int index = firstIndex; index < PAGE_WORDS; index++) {
        for (long word = page[index]; word != 0; word &= word - 1) {
          long oid =
              (number << PAGE_BITS) + (long) index * Long.SIZE + Long.numberOfTrailingZeros(word);
          if (oid >= firstOid && oids.add(oid) && oids.size() == maxCount) {
            return oids;
          }
        }
      }
    }
    return oids;
  }

  /** Removes a result of {@link #listOids}, and frees the pages that become empty. */
  void removeOids(LongArrayList oids) {
    for (int index = 0; index < oids.size(); index++) {
      long oid = oids.getLong(index);
      long number = oid >>> PAGE_BITS;
      long[] page = getPage(number);
      page[getWordIndex(oid)] &= ~(1L << oid);
      boolean isLastOfPage =
          index + 1 == oids.size() || oids.getLong(index + 1) >>> PAGE_BITS != number;
      if (isLastOfPage && hasNoBit(page)) {
        pages.remove(number);
        pageNumbers.remove(number);
      }
    }
  }

  long[] listPageNumbers() {
    return pageNumbers.toLongArray();
  }

  void writePage(long number, ByteBuffer target) {
    target.putLong(number);
    for (long word : getPage(number)) {
      target.putLong(word);
    }
  }

  void readPage(ByteBuffer source) {
    long[] page = getOrCreatePage(source.getLong());
    for (int index = 0; index < PAGE_WORDS; index++) {
      page[index] = source.getLong();
    }
  }

  private long[] getPage(long number) {
    return Objects.requireNonNull(pages.get(number));
  }

  private long[] getOrCreatePage(long number) {
    long[] page = pages.get(number);
    if (page == null) {
      page = new long[PAGE_WORDS];
      pages.put(number, page);
      pageNumbers.add(number);
    }
    return page;
  }

  private static boolean hasNoBit(long[] page) {
    for (long word : page) {
      if (word != 0) {
        return false;
      }
    }
    return true;
  }

  private static int getWordIndex(long oid) {
    return (int) (oid / Long.SIZE) & (PAGE_WORDS - 1);
  }
}
