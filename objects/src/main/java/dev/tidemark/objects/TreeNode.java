package dev.tidemark.objects;

import dev.tidemark.protocol.Varints;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;
import tools.jackson.dataformat.cbor.CBORGenerator;

/**
 * An immutable B+tree node for the keys in {@code [lowKey, highKey)}. Nobody modifies the arrays.
 * An inner node has one entry per child, whose key is that child's {@code lowKey}.
 *
 * <p>The entries stay in their stored form, so decoding allocates no object per entry and a cached
 * node costs the garbage collector almost nothing (journal/sorted-map.md).
 *
 * <pre>
 * {"level": int, "low": bytes, "high": bytes or null, "entries": bytes}
 * </pre>
 *
 * @param level 0 for a leaf
 * @param highKey null if the range has no upper bound
 * @param data the concatenated {@link TreeEntry entries}, in key order
 * @param offsets where each entry starts in {@code data}, and then where the last ends
 */
@StoredType(name = "tidemark.TreeNode")
record TreeNode(int level, byte[] lowKey, byte @Nullable [] highKey, byte[] data, int[] offsets) {
  static final byte[] MIN_KEY = {};
  static final TreeNode EMPTY = of(0, MIN_KEY, null, new byte[0]);
  static final ValueCodec CODEC = new NodeCodec();

  static TreeNode of(int level, byte[] lowKey, byte @Nullable [] highKey, byte[] data) {
    int[] offsets = new int[data.length / TreeEntry.HEADER_BYTES + 1];
    int count = 0;
    while (offsets[count] <= data.length - TreeEntry.HEADER_BYTES) {
      offsets[count + 1] = TreeEntry.getEndOffset(data, offsets[count]);
      count++;
    }
    if (offsets[count] != data.length) {
      throw new SchemaException("the last entry of a tree node is incomplete");
    }
    return new TreeNode(level, lowKey, highKey, data, Arrays.copyOf(offsets, count + 1));
  }

  static TreeNode of(int level, byte[] lowKey, byte @Nullable [] highKey, List<TreeEntry> entries) {
    return of(level, lowKey, highKey, EMPTY.data).replaceEntries(0, 0, entries);
  }

  /** Returns the shortest key that is above {@code left} and at most {@code right}. */
  static byte[] createSeparator(byte[] left, byte[] right) {
    return Arrays.copyOf(right, Arrays.mismatch(left, right) + 1);
  }

  boolean isLeaf() {
    return level == 0;
  }

  int getEntryCount() {
    return offsets.length - 1;
  }

  int getSizeBytes() {
    return data.length;
  }

  TreeEntry getEntry(int index) {
    return TreeEntry.read(data, offsets[index]);
  }

  byte[] getKey(int index) {
    int start = offsets[index] + TreeEntry.HEADER_BYTES;
    return Arrays.copyOfRange(data, start, start + TreeEntry.getKeyLength(data, offsets[index]));
  }

  long getChildOid(int index) {
    return Varints.get(TreeEntry.getReferences(data, offsets[index]));
  }

  long[] getChildOids(int start, int end) {
    return IntStream.range(start, end).mapToLong(this::getChildOid).toArray();
  }

  byte @Nullable [] getChildHighKey(int index) {
    return index + 1 < getEntryCount() ? getKey(index + 1) : highKey;
  }

  /** Returns the index of {@code key}, or {@code -insertionIndex - 1}. */
  int search(byte[] key) {
    int low = 0;
    int high = getEntryCount() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int start = offsets[middle] + TreeEntry.HEADER_BYTES;
      int end = start + TreeEntry.getKeyLength(data, offsets[middle]);
      int order = Arrays.compareUnsigned(data, start, end, key, 0, key.length);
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
    int index = key == null ? getEntryCount() : search(key);
    return index >= 0 ? index : -index - 1;
  }

  /** Returns a copy with {@code replacements} instead of the entries in {@code [start, end)}. */
  TreeNode replaceEntries(int start, int end, List<TreeEntry> replacements) {
    int growthBytes = offsets[start] - offsets[end];
    for (TreeEntry entry : replacements) {
      growthBytes += entry.getSizeBytes();
    }
    ByteBuffer output = ByteBuffer.allocate(data.length + growthBytes).put(data, 0, offsets[start]);
    int[] newOffsets = Arrays.copyOf(offsets, offsets.length - (end - start) + replacements.size());
    int target = start;
    for (TreeEntry entry : replacements) {
      newOffsets[target++] = output.position();
      entry.write(output);
    }
    for (int index = end; index < offsets.length; index++) {
      newOffsets[target++] = offsets[index] + growthBytes;
    }
    output.put(data, offsets[end], data.length - offsets[end]);
    return new TreeNode(level, lowKey, highKey, output.array(), newOffsets);
  }

  TreeNode mergeWith(TreeNode right) {
    return of(
        level,
        lowKey,
        right.highKey,
        ByteBuffer.allocate(data.length + right.data.length).put(data).put(right.data).array());
  }

  /** Returns this node if it fits in {@code maxBytes}, or else its two halves. */
  List<TreeNode> splitIfAbove(int maxBytes) {
    if (data.length <= maxBytes) {
      return List.of(this);
    }
    int middle = 0;
    while (offsets[middle] < data.length / 2) {
      middle++;
    }
    byte[] separator =
        isLeaf() ? createSeparator(getKey(middle - 1), getKey(middle)) : getKey(middle);
    return List.of(
        of(level, lowKey, separator, Arrays.copyOfRange(data, 0, offsets[middle])),
        of(level, separator, highKey, Arrays.copyOfRange(data, offsets[middle], data.length)));
  }

  private static final class NodeCodec implements ValueCodec {
    @Override
    public void write(Encoder encoder, Object value) {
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
      generator.writeBinaryProperty("entries", node.data);
      generator.writeEndObject();
      for (int index = 0; index < node.getEntryCount(); index++) {
        ByteBuffer references = TreeEntry.getReferences(node.data, node.offsets[index]);
        while (references.hasRemaining()) {
          encoder.listReference(Varints.get(references));
        }
      }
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
      byte[] data = decoder.readBytes();
      decoder.parser.nextToken();
      decoder.expectToken(JsonToken.END_OBJECT);
      return of(level, lowKey, highKey, data);
    }
  }
}
