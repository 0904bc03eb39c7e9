package dev.tidemark.storage.run;

import dev.tidemark.tree.KeyInterval;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A node of a run map's tree. Its runs hold operations on its key range that are newer than all of
 * its descendants' operations. Only its parent states that range.
 *
 * @param level 0 for a leaf
 * @param children in key order; none in a leaf
 * @param runs the oldest first
 */
record BufferNode(int level, List<Child> children, List<Run> runs) {
  static final int MAX_LEVEL = 64;

  /** A child for the keys from {@code lowKey}. The first child's range starts with its parent's. */
  record Child(byte[] lowKey, long oid) {}

  static BufferNode createLeaf(List<Run> runs) {
    return new BufferNode(0, List.of(), runs);
  }

  static BufferNode decode(PayloadReader payload) {
    int level = payload.getInt(MAX_LEVEL);
    List<Child> children = payload.getList(input -> new Child(input.getKey(), input.getOid()));
    PayloadReader.checkCondition(
        children.isEmpty() == (level == 0), "its children do not match its level");
    for (int index = 2; index < children.size(); index++) {
      PayloadReader.checkCondition(
          KeyInterval.isBelow(children.get(index - 1).lowKey, children.get(index).lowKey),
          "its children are out of order");
    }
    return new BufferNode(level, children, payload.getList(Run::decode));
  }

  void encode(PayloadWriter payload) {
    payload.putVarint(level);
    payload.putList(children, child -> payload.putKey(child.lowKey).putVarint(child.oid));
    payload.putList(runs, run -> run.encode(payload));
  }

  byte[] encodeEnvelope(long rootOid) {
    PayloadWriter payload = new PayloadWriter(PayloadType.NODE, 512);
    encode(payload);
    return payload.encodeEnvelope(streamReferences().toArray(), rootOid);
  }

  LongStream streamReferences() {
    return LongStream.concat(
        children.stream().mapToLong(Child::oid), runs.stream().mapToLong(Run::indexOid));
  }

  /** Returns the child with the first key from {@code bound}, or with the last key below it. */
  int findChildIndex(byte @Nullable [] bound, boolean descending) {
    int index = children.size() - 1;
    while (index > 0
        && bound != null
        && Arrays.compareUnsigned(children.get(index).lowKey, bound) >= (descending ? 0 : 1)) {
      index--;
    }
    return index;
  }

  /** Returns the range of a child, given this node's {@code range}. */
  KeyInterval getChildRange(int index, KeyInterval range) {
    return new KeyInterval(
        index == 0 ? range.lowKey() : children.get(index).lowKey,
        index + 1 == children.size() ? range.highKey() : children.get(index + 1).lowKey);
  }

  BufferNode replaceRuns(int start, int end, List<Run> replacements) {
    return new BufferNode(level, children, replaceElements(runs, start, end, replacements));
  }

  BufferNode appendRun(Run run) {
    return replaceRuns(runs.size(), runs.size(), List.of(run));
  }

  BufferNode replaceChild(int index, List<Child> replacements) {
    return new BufferNode(level, replaceElements(children, index, index + 1, replacements), runs);
  }

  private static <T> List<T> replaceElements(
      List<T> list, int start, int end, List<T> replacements) {
    List<T> result = new ArrayList<>(list.subList(0, start));
    result.addAll(replacements);
    result.addAll(list.subList(end, list.size()));
    return result;
  }
}
