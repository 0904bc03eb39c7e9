package dev.tidemark.objects;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;
import tools.jackson.dataformat.cbor.CBORGenerator;

/**
 * An immutable B+tree node for the keys in {@code [lowKey, highKey)}. Nobody modifies the arrays.
 * An inner node has one entry per child, whose key is that child's {@code lowKey}.
 *
 * <pre>
 * {"level": int, "low": bytes, "high": bytes or null, "entries": [[key, value, ref...], ...]}
 * </pre>
 *
 * @param level 0 for a leaf
 * @param highKey null if the range has no upper bound
 * @param sizeBytes the sum of the entries' sizes
 */
@StoredType(name = "tidemark.TreeNode")
record TreeNode(
    int level, byte[] lowKey, byte @Nullable [] highKey, TreeEntry[] entries, int sizeBytes) {
  static final byte[] MIN_KEY = {};
  static final TreeNode EMPTY = of(0, MIN_KEY, null, new TreeEntry[0]);
  static final ValueCodec CODEC = new NodeCodec();

  static TreeNode of(int level, byte[] lowKey, byte @Nullable [] highKey, TreeEntry[] entries) {
    return new TreeNode(level, lowKey, highKey, entries, sumSizes(entries, 0, entries.length));
  }

  /** Returns the shortest key that is above {@code left} and at most {@code right}. */
  static byte[] createSeparator(byte[] left, byte[] right) {
    return Arrays.copyOf(right, Arrays.mismatch(left, right) + 1);
  }

  boolean isLeaf() {
    return level == 0;
  }

  /** Returns the index of {@code key}, or {@code -insertionIndex - 1}. */
  int search(byte[] key) {
    int low = 0;
    int high = entries.length - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = Arrays.compareUnsigned(entries[middle].key(), key);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -low - 1;
  }

  /** Returns the index of the child whose range contains {@code key}. */
  int findChildIndex(byte[] key) {
    int index = search(key);
    return index >= 0 ? index : -index - 2;
  }

  /** Returns the number of entries below {@code key}; null is above all keys. */
  int countBelow(byte @Nullable [] key) {
    int index = key == null ? entries.length : search(key);
    return index >= 0 ? index : -index - 1;
  }

  byte @Nullable [] getChildHighKey(int index) {
    return index + 1 < entries.length ? entries[index + 1].key() : highKey;
  }

  /** Returns a copy with {@code replacements} instead of the entries in {@code [start, end)}. */
  TreeNode replaceEntries(int start, int end, TreeEntry... replacements) {
    TreeEntry[] result =
        Arrays.copyOf(entries, entries.length - (end - start) + replacements.length);
    System.arraycopy(replacements, 0, result, start, replacements.length);
    System.arraycopy(entries, end, result, start + replacements.length, entries.length - end);
    int addedBytes = sumSizes(replacements, 0, replacements.length) - sumSizes(entries, start, end);
    return new TreeNode(level, lowKey, highKey, result, sizeBytes + addedBytes);
  }

  TreeNode mergeWith(TreeNode right) {
    TreeEntry[] merged = replaceEntries(entries.length, entries.length, right.entries).entries;
    return new TreeNode(level, lowKey, right.highKey, merged, sizeBytes + right.sizeBytes);
  }

  /** Returns this node if it fits in {@code maxBytes}, or else its two halves. */
  List<TreeNode> splitIfAbove(int maxBytes) {
    if (sizeBytes <= maxBytes) {
      return List.of(this);
    }
    int middle = 0;
    for (int leftBytes = 0; leftBytes < sizeBytes / 2; middle++) {
      leftBytes += entries[middle].getSizeBytes();
    }
    byte[] firstKey = entries[middle].key();
    byte[] separator = isLeaf() ? createSeparator(entries[middle - 1].key(), firstKey) : firstKey;
    return List.of(
        of(level, lowKey, separator, Arrays.copyOfRange(entries, 0, middle)),
        of(level, separator, highKey, Arrays.copyOfRange(entries, middle, entries.length)));
  }

  private static int sumSizes(TreeEntry[] entries, int start, int end) {
    int sum = 0;
    for (int index = start; index < end; index++) {
      sum += entries[index].getSizeBytes();
    }
    return sum;
  }

  private static final class NodeCodec implements ValueCodec {
    @Override
    public void write(Encoder encoder, Object value, @Nullable Object previous) {
      TreeNode node = (TreeNode) value;
      CBORGenerator generator = encoder.generator;
      generator.writeStartObject();
      generator.writeNumberProperty("level", node.level);
      generator.writeBinaryProperty("low", node.lowKey);
      if (node.highKey == null) {
        generator.writeNullProperty("high");
      } else {
        generator.writeBinaryProperty("high", node.highKey);
      }
      generator.writeName("entries");
      generator.writeStartArray(node, node.entries.length);
      for (TreeEntry entry : node.entries) {
        generator.writeStartArray(entry, 2 + entry.referencedOids().length);
        generator.writeBinary(entry.key());
        generator.writeBinary(entry.value());
        for (long oid : entry.referencedOids()) {
          encoder.writeReference(oid);
        }
        generator.writeEndArray();
      }
      generator.writeEndArray();
      generator.writeEndObject();
    }

    @Override
    public Object read(Decoder decoder) {
      decoder.advanceToField("level");
      int level = decoder.parser.getIntValue();
      decoder.advanceToField("low");
      byte[] lowKey = decoder.readBytes();
      decoder.advanceToField("high");
      byte[] highKey = decoder.parser.hasToken(JsonToken.VALUE_NULL) ? null : decoder.readBytes();
      decoder.advanceToField("entries");
      List<TreeEntry> entries = new ArrayList<>();
      LongArrayList oids = new LongArrayList();
      while (decoder.advanceToElement()) {
        decoder.parser.nextToken();
        byte[] key = decoder.readBytes();
        decoder.parser.nextToken();
        byte[] value = decoder.readBytes();
        oids.clear();
        while (decoder.advanceToElement()) {
          oids.add(decoder.readReference());
        }
        entries.add(
            new TreeEntry(key, value, oids.isEmpty() ? Encoded.NO_OIDS : oids.toLongArray()));
      }
      decoder.parser.nextToken();
      decoder.expectToken(JsonToken.END_OBJECT);
      return of(level, lowKey, highKey, entries.toArray(TreeEntry[]::new));
    }
  }
}
