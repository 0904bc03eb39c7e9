package dev.tidemark.server.commit.collection;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A set of OIDs in native memory. Unlike a compressed bitmap, it takes OIDs in any order in
 * constant time. Thread-safe.
 *
 * <p>A leaf of 256 bytes has the bits of 2,048 OIDs, and a page of 131,072 OIDs has a directory of
 * 512 bytes with the addresses of its leaves. So dense OIDs take 1.03 bits each, and an isolated
 * one takes 768 bytes, beside the 4 KiB that the store's index needs for it. The heap holds only
 * the directory's address, for each page.
 */
final class OidBitmap {
  private static final int PAGE_BITS = 17;
  private static final int PAGE_WORDS = (1 << PAGE_BITS) / Long.SIZE;
  private static final int LEAF_WORDS = 32;
  private static final int DIRECTORY_WORDS = PAGE_WORDS / LEAF_WORDS;
  private static final int SLAB_WORDS = 8192;

  /** The size of a page with its number, as {@link #writePage} encodes it. */
  static final int ENCODED_PAGE_BYTES = Long.BYTES * (1 + PAGE_WORDS);

  /** An address is the index of a word in the concatenated slabs. No block has this one. */
  private static final long ABSENT = 0;

  private final BitmapMemory memory;
  private final List<MemorySegment> slabs = new ArrayList<>();
  private final Long2LongOpenHashMap directoriesByPage = new Long2LongOpenHashMap();

  /** The pages that have an OID. An emptied page keeps its blocks for later additions. */
  private final LongSortedSet pageNumbers = new LongAVLTreeSet();

  /** The page of the last addition while it is in {@link #pageNumbers}, and otherwise -1. */
  private long lastAddedPage = -1;

  private long nextAddress = DIRECTORY_WORDS;

  OidBitmap(BitmapMemory memory) {
    this.memory = memory;
  }

  synchronized boolean containsOid(long oid) {
    long directory = directoriesByPage.get(oid >>> PAGE_BITS);
    return directory != ABSENT && (readPageWord(directory, getWordIndex(oid)) & 1L << oid) != 0;
  }

  synchronized void addOid(long oid) {
    addBits(oid >>> PAGE_BITS, getWordIndex(oid), 1L << oid);
  }

  synchronized boolean isEmpty() {
    return pageNumbers.isEmpty();
  }

  /** Returns the lowest {@code maxCount} OIDs from {@code firstOid} on. */
  synchronized LongArrayList listOids(long firstOid, int maxCount) {
    LongArrayList oids = new LongArrayList();
    for (long number : pageNumbers.tailSet(firstOid >>> PAGE_BITS)) {
      long directory = directoriesByPage.get(number);
      int firstIndex = number == firstOid >>> PAGE_BITS ? getWordIndex(firstOid) : 0;
      for (int index = findUsedWord(directory, firstIndex);
          index < PAGE_WORDS;
          index = findUsedWord(directory, index + 1)) {
        for (long word = readPageWord(directory, index); word != 0; word &= word - 1) {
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

  /** Removes a result of {@link #listOids}. */
  synchronized void removeOids(LongArrayList oids) {
    for (int index = 0; index < oids.size(); index++) {
      long oid = oids.getLong(index);
      long number = oid >>> PAGE_BITS;
      long directory = directoriesByPage.get(number);
      int wordIndex = getWordIndex(oid);
      long address = readWord(directory + wordIndex / LEAF_WORDS) + wordIndex % LEAF_WORDS;
      writeWord(address, readWord(address) & ~(1L << oid));
      boolean isLastOfPage =
          index + 1 == oids.size() || oids.getLong(index + 1) >>> PAGE_BITS != number;
      if (isLastOfPage && findUsedWord(directory, 0) == PAGE_WORDS) {
        pageNumbers.remove(number);
        lastAddedPage = -1;
      }
    }
  }

  synchronized long[] listPageNumbers() {
    return pageNumbers.toLongArray();
  }

  synchronized void writePage(long number, ByteBuffer target) {
    long directory = directoriesByPage.get(number);
    target.putLong(number);
    for (int index = 0; index < PAGE_WORDS; index++) {
      target.putLong(readPageWord(directory, index));
    }
  }

  synchronized void readPage(ByteBuffer source) {
    long number = source.getLong();
    for (int index = 0; index < PAGE_WORDS; index++) {
      long word = source.getLong();
      if (word != 0) {
        addBits(number, index, word);
      }
    }
  }

  private void addBits(long pageNumber, int wordIndex, long bits) {
    long directory = directoriesByPage.get(pageNumber);
    if (directory == ABSENT) {
      directory = allocateBlock(DIRECTORY_WORDS);
      directoriesByPage.put(pageNumber, directory);
    }
    if (pageNumber != lastAddedPage) {
      pageNumbers.add(pageNumber);
      lastAddedPage = pageNumber;
    }
    long leaf = readWord(directory + wordIndex / LEAF_WORDS);
    if (leaf == ABSENT) {
      leaf = allocateBlock(LEAF_WORDS);
      writeWord(directory + wordIndex / LEAF_WORDS, leaf);
    }
    long address = leaf + wordIndex % LEAF_WORDS;
    writeWord(address, readWord(address) | bits);
  }

  /** Returns the first index from {@code firstIndex} on whose word is not 0, or the page's end. */
  private int findUsedWord(long directory, int firstIndex) {
    int index = firstIndex;
    while (index < PAGE_WORDS && readPageWord(directory, index) == 0) {
      boolean hasLeaf = readWord(directory + index / LEAF_WORDS) != ABSENT;
      index += hasLeaf ? 1 : LEAF_WORDS - index % LEAF_WORDS;
    }
    return index;
  }

  private long readPageWord(long directory, int wordIndex) {
    long leaf = readWord(directory + wordIndex / LEAF_WORDS);
    return leaf == ABSENT ? 0 : readWord(leaf + wordIndex % LEAF_WORDS);
  }

  /** A block may span two slabs. */
  private long allocateBlock(int wordCount) {
    long address = nextAddress;
    nextAddress += wordCount;
    if (nextAddress > (long) slabs.size() * SLAB_WORDS) {
      slabs.add(memory.allocateZeroed(SLAB_WORDS * Long.BYTES));
    }
    return address;
  }

  private long readWord(long address) {
    return slabs.get((int) (address / SLAB_WORDS)).getAtIndex(JAVA_LONG, address % SLAB_WORDS);
  }

  private void writeWord(long address, long word) {
    slabs.get((int) (address / SLAB_WORDS)).setAtIndex(JAVA_LONG, address % SLAB_WORDS, word);
  }

  private static int getWordIndex(long oid) {
    return (int) (oid / Long.SIZE) & (PAGE_WORDS - 1);
  }
}
