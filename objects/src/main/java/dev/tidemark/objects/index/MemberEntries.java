package dev.tidemark.objects.index;

import dev.tidemark.objects.SchemaException;
import dev.tidemark.objects.codec.Encoded;
import dev.tidemark.objects.codec.KeyReader;
import dev.tidemark.objects.codec.KeyWriter;
import dev.tidemark.objects.expression.IndexDefinition;
import dev.tidemark.objects.expression.IndexDefinition.Kind;
import dev.tidemark.objects.expression.IndexDefinition.Projection;
import dev.tidemark.objects.expression.KeyEvaluator;
import dev.tidemark.objects.expression.KeyEvaluator.AbsentFieldException;
import dev.tidemark.objects.expression.KeyExpression;
import dev.tidemark.objects.expression.KeyLayout;
import dev.tidemark.objects.expression.KeyOperator;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import dev.tidemark.objects.text.TextDifference;
import dev.tidemark.objects.text.TokenizedText;
import dev.tidemark.tree.TreeEntry;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The entries that one member has in one index. The distinct keys share one array, so that an edit
 * of a long text allocates only the entries that it changes. It belongs to the calling thread.
 *
 * <pre>
 * kind           entry key               entry value   references
 * unique         key                     included      member
 * non-unique     key  sortValue  member  included      member
 * multi-valued   key  sortValue  member  included      none
 * </pre>
 *
 * The entries of a multi-valued index are too many to hold references. The collection's member map
 * keeps each member reachable, and a query tells the server where the key has the member.
 */
public final class MemberEntries {
  /** The limit on the encoded size of a key and its sort value. */
  public static final int MAX_KEY_BYTES = 500;

  /** What an entry of 1,024 bytes has left beside the longest key. */
  private static final int MAX_INCLUDED_BYTES = 480;

  private static final int MAX_EXPECTED_COUNT = 1 << 14;
  private static final int EXPECTED_CHANGE_COUNT = 8;
  private static final int ESTIMATED_KEY_BYTES = 8;

  private final Kind kind;
  private final KeyWriter keys;

  /** Where each key starts in {@link #keys}, and then where the last ends. */
  private final IntArrayList offsets;

  private final IntArrayList hashes;

  /** An open-addressing table of key numbers, counted from 1. */
  private int[] slots;

  private byte[] suffix = Encoded.NO_DATA;

  /** The encoded included value, also if it is too long to be stored. */
  private byte[] includedValue = Encoded.NO_DATA;

  private long[] referencedOids = Encoded.NO_OIDS;

  private MemberEntries(Kind kind, int expectedCount) {
    this.kind = kind;
    keys = new KeyWriter(expectedCount * ESTIMATED_KEY_BYTES);
    offsets = new IntArrayList(expectedCount + 1);
    offsets.add(0);
    hashes = new IntArrayList(expectedCount);
    slots = new int[HashCommon.arraySize(expectedCount, 0.5f)];
  }

  /**
   * Returns the entries of the member {@code oid} in {@code index}; none if {@code member} is null.
   *
   * @throws IllegalArgumentException if a key is too long, or a value that an entry needs is null
   * @throws SchemaException if a field is absent, or has another type than the index needs
   */
  public static MemberEntries computeEntries(
      StoredIndex index, long oid, @Nullable KeyEvaluator member) {
    IndexDefinition definition = index.getDefinition();
    try {
      return member == null
          ? new MemberEntries(definition.kind(), 0)
          : computeEntries(definition, oid, member);
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new IllegalArgumentException(describeFailure(index, oid, e.getMessage()), e);
    } catch (AbsentFieldException e) {
      throw new SchemaException(describeFailure(index, oid, e.getMessage()), e);
    } catch (ClassCastException | DateTimeException e) {
      throw new SchemaException(
          describeFailure(index, oid, "a field has another type than in " + definition), e);
    } catch (StackOverflowError e) {
      // A process with a larger stack may have stored entries, so no caller may assume none.
      throw new IllegalStateException(
          describeFailure(
              index,
              oid,
              "the stack overflowed in %s. Drop the index, and declare one whose split repeats no group"
                  .formatted(definition)),
          e);
    }
  }

  /** The entries that differ between two versions of a member. */
  public record Change(MemberEntries previous, MemberEntries current) {}

  /**
   * Returns the entries that an edit removes and adds in an index of words, without splitting the
   * whole texts. Returns null for any other change, and if {@link #computeEntries} may throw.
   */
  public static @Nullable Change findTextChange(
      IndexDefinition definition, long oid, KeyEvaluator before, KeyEvaluator after) {
    KeyExpression expression = definition.key().expression();
    if (definition.kind() != Kind.MULTI_VALUED
        || expression.skipGuard().operator() != KeyOperator.WORDS) {
      return null;
    }
    MemberEntries previous = new MemberEntries(definition.kind(), EXPECTED_CHANGE_COUNT);
    MemberEntries current = new MemberEntries(definition.kind(), EXPECTED_CHANGE_COUNT);
    TextDifference difference;
    try {
      previous.addProjections(definition, oid, before);
      current.addProjections(definition, oid, after);
      difference =
          Arrays.equals(previous.suffix, current.suffix)
                  && Arrays.equals(previous.includedValue, current.includedValue)
                  && current.suffix.length + TokenizedText.MAX_KEY_BYTES <= MAX_KEY_BYTES
                  && before.evaluateExpression(expression) instanceof TokenizedText previousWords
                  && after.evaluateExpression(expression) instanceof TokenizedText currentWords
              ? previousWords.computeDifference(currentWords)
              : null;
    } catch (IllegalArgumentException
        | IndexOutOfBoundsException
        | AbsentFieldException
        | ClassCastException
        | DateTimeException
        | StackOverflowError _) {
      return null;
    }
    if (difference == null) {
      return null;
    }
    previous.addKeys(definition, difference.removedKeys());
    current.addKeys(definition, difference.addedKeys());
    return new Change(previous, current);
  }

  /** Returns the encoded value of {@code included} for {@code member}, or no bytes for null. */
  public static byte[] computeIncludedValue(Projection included, KeyEvaluator member) {
    Object value = member.evaluateExpression(included.expression());
    if (value == null) {
      return Encoded.NO_DATA;
    }
    KeyWriter output = new KeyWriter();
    included.getKeyLayout().writeValue(output, value);
    return output.toEncoded().data();
  }

  /** Returns the OID of the member that a stored entry belongs to. */
  public static long readMemberOid(IndexDefinition definition, TreeEntry entry) {
    if (definition.kind() != Kind.MULTI_VALUED) {
      return entry.referencedOids()[0];
    }
    KeyReader input = new KeyReader(entry.key());
    var _ = definition.key().getKeyLayout().readValue(input);
    definition.order().ifPresent(order -> order.getKeyLayout().readValue(input));
    return input.readLong();
  }

  public int getCount() {
    return hashes.size();
  }

  /** Returns about the size of its operations in a commit. */
  public long estimateSizeBytes() {
    int valueBytes = Math.min(includedValue.length, MAX_INCLUDED_BYTES);
    return keys.getSize() + (long) getCount() * (Long.BYTES + suffix.length + valueBytes);
  }

  /** Returns whether one of the entries has {@code entryKey}. */
  public boolean containsEntryKey(byte[] entryKey) {
    int end = entryKey.length - suffix.length;
    return end >= 0
        && Arrays.equals(entryKey, end, entryKey.length, suffix, 0, suffix.length)
        && slots[findSlot(computeCrc(new CRC32C(), entryKey, 0, end), entryKey, 0, end)] != 0;
  }

  /** Returns whether both have the same entries, with the same included value. */
  public boolean hasEqualEntries(MemberEntries other) {
    return getCount() == other.getCount()
        && Arrays.equals(suffix, other.suffix)
        && Arrays.equals(includedValue, other.includedValue)
        && IntStream.range(0, getCount()).allMatch(keyIndex -> other.containsKey(this, keyIndex));
  }

  /** Visits the entry keys that {@code other} lacks. */
  public void visitKeysNotIn(MemberEntries other, Consumer<byte[]> visitor) {
    boolean isComparable = other.getCount() > 0 && Arrays.equals(suffix, other.suffix);
    for (int keyIndex = 0; keyIndex < getCount(); keyIndex++) {
      if (!isComparable || !other.containsKey(this, keyIndex)) {
        visitor.accept(createEntryKey(keyIndex));
      }
    }
  }

  /**
   * Visits the entries that {@code other} lacks, or has with another included value. That counts
   * even if neither value is stored, so that a check of the entry's key conflicts with the change.
   */
  public void visitEntriesNotIn(MemberEntries other, Consumer<TreeEntry> visitor) {
    byte[] value = includedValue.length <= MAX_INCLUDED_BYTES ? includedValue : Encoded.NO_DATA;
    visitKeysNotIn(
        Arrays.equals(includedValue, other.includedValue) ? other : new MemberEntries(kind, 0),
        key -> visitor.accept(new TreeEntry(key, value, referencedOids)));
  }

  public void visitEntries(Consumer<TreeEntry> visitor) {
    visitEntriesNotIn(new MemberEntries(kind, 0), visitor);
  }

  private static MemberEntries computeEntries(
      IndexDefinition definition, long oid, KeyEvaluator member) {
    KeyExpression expression = definition.key().expression();
    Iterable<? extends @Nullable Object> keys =
        definition.kind() == Kind.MULTI_VALUED
            ? member.evaluateList(expression)
            : Collections.singletonList(member.evaluateExpression(expression));
    int expectedCount =
        keys instanceof TokenizedText words ? words.estimateCount() : ((Collection<?>) keys).size();
    MemberEntries entries =
        new MemberEntries(definition.kind(), Math.min(expectedCount, MAX_EXPECTED_COUNT));
    entries.addKeys(definition, keys);
    if (entries.getCount() > 0) {
      entries.addProjections(definition, oid, member);
    }
    return entries;
  }

  private void addKeys(IndexDefinition definition, Iterable<? extends @Nullable Object> values) {
    CRC32C crc = new CRC32C();
    if (values instanceof TokenizedText words) {
      words.writeKeys(keys, () -> addWrittenKey(crc));
      return;
    }
    KeyLayout layout = definition.key().getKeyLayout();
    for (Object key : values) {
      if (key != null) {
        layout.writeValue(keys, key);
        addWrittenKey(crc);
      }
    }
  }

  private static String describeFailure(StoredIndex index, long oid, @Nullable String reason) {
    return "The index %s cannot hold object %s: %s".formatted(index.name(), oid, reason);
  }

  /** Adds the key at the end of {@link #keys}, or discards it if it is a repetition. */
  private void addWrittenKey(CRC32C crc) {
    int start = offsets.getInt(getCount());
    int end = keys.getSize();
    int hash = computeCrc(crc, keys.getArray(), start, end);
    int slot = findSlot(hash, keys.getArray(), start, end);
    if (slots[slot] != 0) {
      keys.setSize(start);
      return;
    }
    offsets.add(end);
    hashes.add(hash);
    slots[slot] = getCount();

    if (2 * getCount() > slots.length) {
      growTable();
    }
  }

  private void addProjections(IndexDefinition definition, long oid, KeyEvaluator member) {
    KeyWriter output = new KeyWriter();
    definition
        .order()
        .ifPresent(
            order ->
                order
                    .getKeyLayout()
                    .writeValue(output, member.evaluateExpression(order.expression())));
    checkKeySizes(output.getSize());
    if (kind != Kind.UNIQUE) {
      output.writeLong(oid);
    }
    suffix = output.toEncoded().data();
    definition
        .included()
        .ifPresent(included -> includedValue = computeIncludedValue(included, member));
    if (kind != Kind.MULTI_VALUED) {
      referencedOids = new long[] {oid};
    }
  }

  private void checkKeySizes(int sortValueBytes) {
    for (int keyIndex = 0; keyIndex < getCount(); keyIndex++) {
      int sizeBytes = offsets.getInt(keyIndex + 1) - offsets.getInt(keyIndex) + sortValueBytes;
      if (sizeBytes > MAX_KEY_BYTES) {
        throw new IllegalArgumentException(
            "a key and its sort value have %s bytes; the limit is %s. Let the key function shorten or omit such a key"
                .formatted(sizeBytes, MAX_KEY_BYTES));
      }
    }
  }

  private boolean containsKey(MemberEntries source, int keyIndex) {
    int start = source.offsets.getInt(keyIndex);
    int end = source.offsets.getInt(keyIndex + 1);
    return slots[findSlot(source.hashes.getInt(keyIndex), source.keys.getArray(), start, end)] != 0;
  }

  /**
   * Returns the slot of the key in {@code [start, end)} of {@code data}, or the free one for it.
   */
  private int findSlot(int hash, byte[] data, int start, int end) {
    int mask = slots.length - 1;
    for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
      int number = slots[slot];
      if (number == 0
          || (hashes.getInt(number - 1) == hash
              && Arrays.equals(
                  keys.getArray(),
                  offsets.getInt(number - 1),
                  offsets.getInt(number),
                  data,
                  start,
                  end))) {
        return slot;
      }
    }
  }

  private void growTable() {
    slots = new int[2 * slots.length];
    for (int number = 1; number <= getCount(); number++) {
      int start = offsets.getInt(number - 1);
      int end = offsets.getInt(number);
      slots[findSlot(hashes.getInt(number - 1), keys.getArray(), start, end)] = number;
    }
  }

  private byte[] createEntryKey(int keyIndex) {
    int start = offsets.getInt(keyIndex);
    int length = offsets.getInt(keyIndex + 1) - start;
    byte[] key = new byte[length + suffix.length];
    System.arraycopy(keys.getArray(), start, key, 0, length);
    System.arraycopy(suffix, 0, key, length, suffix.length);
    return key;
  }

  private static int computeCrc(CRC32C crc, byte[] data, int start, int end) {
    crc.reset();
    crc.update(data, start, end - start);
    return (int) crc.getValue();
  }
}
