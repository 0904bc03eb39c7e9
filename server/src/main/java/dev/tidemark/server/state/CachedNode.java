package dev.tidemark.server.state;

import dev.tidemark.protocol.Version;
import dev.tidemark.storage.Patch;
import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.NodeEnvelopes;
import dev.tidemark.tree.TreeNode;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive versions of one node: an immutable base, and for a leaf the operations of the commits
 * that followed. The apply thread appends without reading the base. Any thread reads any of the
 * versions without a lock, since appended bytes never change.
 *
 * <pre>
 * patches: (tid:8  length:2  operations) ...
 * </pre>
 */
final class CachedNode {
  /**
   * One of the versions.
   *
   * @param patchBytes the length of the prefix of the patches that it includes
   */
  record Selection(CachedNode node, long startTid, long endTid, int patchBytes) {
    boolean isStoredAsPatch() {
      return patchBytes > 0 || node.baseChainLength > 0;
    }
  }

  private static final int PATCH_HEADER_BYTES = Long.BYTES + Short.BYTES;
  private static final int MIN_BUFFER_BYTES = 176;
  private static final int MAX_BUFFER_BYTES = 8192;

  /** The objects and array headers of an entry, and its table slots. */
  private static final int OVERHEAD_BYTES = 256;

  private static final byte[] NO_PATCHES = {};
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle CHARS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle PATCH_BYTES = findPatchBytesHandle();

  final long oid;
  final long rootOid;
  final boolean uncached;
  final long baseTid;
  final TreeNode base;

  /** The patches that the store needs for the base, as far as known. */
  final int baseChainLength;

  /** The versions just before {@link #baseTid}, for as long as the cache keeps them. */
  volatile @Nullable CachedNode previous;

  /** The eviction clock's bit. A lost update costs nothing but a miss. */
  boolean referenced;

  private volatile byte[] patches = NO_PATCHES;

  @SuppressWarnings("UnusedVariable") // Accessed through PATCH_BYTES.
  private int patchBytes;

  // Only the apply thread uses these.
  private long lastTid;
  private int patchCount;
  private int minSizeBytes;
  private int maxSizeBytes;
  private int maxEntryBytes;

  CachedNode(
      long oid, long rootOid, boolean uncached, long baseTid, TreeNode base, int baseChainLength) {
    this.baseChainLength = baseChainLength;
    patchCount = baseChainLength;
    this.oid = oid;
    this.rootOid = rootOid;
    this.uncached = uncached;
    this.baseTid = baseTid;
    this.base = base;
    lastTid = baseTid;
    minSizeBytes = base.getSizeBytes();
    maxSizeBytes = base.getSizeBytes();
    maxEntryBytes = base.computeMaxEntryBytes();
  }

  void markReferenced() {
    if (!referenced) {
      referenced = true;
    }
  }

  int getWeightBytes() {
    return computeWeightBytes(base) + patches.length;
  }

  static int computeWeightBytes(TreeNode node) {
    return OVERHEAD_BYTES
        + node.lowKey().length * 2
        + node.getSizeBytes()
        + node.getEntryCount() * Integer.BYTES;
  }

  int getBufferBytes() {
    return patches.length;
  }

  /** Loads what an append writes to into the CPU's cache. The result only keeps the load alive. */
  int touchBuffer() {
    byte[] buffer = patches;
    int offset = (int) PATCH_BYTES.get(this) + PATCH_HEADER_BYTES;
    return maxEntryBytes + (offset < buffer.length ? buffer[offset] : 0);
  }

  /**
   * Appends the operations in {@code [start, end)} as the version of {@code tid}, if that certainly
   * keeps the leaf's size in {@code [minBytes, maxBytes]}: an operation adds at most its own entry,
   * and takes away at most one. Returns null otherwise, or if the chain is full.
   */
  @Nullable Patch appendWithinBounds(
      long tid, KeyOperations operations, int start, int end, int minBytes, int maxBytes) {
    long lowBytes = Math.max(0, minSizeBytes - (long) (end - start) * maxEntryBytes);
    int highBytes = maxSizeBytes + operations.getSizeBytes(start, end) - (end - start);
    return lowBytes < minBytes || highBytes > maxBytes
        ? null
        : appendPatch(tid, operations, start, end, (int) lowBytes, highBytes);
  }

  /**
   * Appends operations after which the leaf's size is in {@code [lowBytes, highBytes]}. Returns
   * null if the chain is full.
   */
  @Nullable Patch appendPatch(
      long tid, KeyOperations operations, int start, int end, int lowBytes, int highBytes) {
    int length = operations.getSizeBytes(start, end);
    int offset = (int) PATCH_BYTES.get(this);
    int endOffset = offset + PATCH_HEADER_BYTES + length;
    if (patchCount == Patch.MAX_CHAIN_LENGTH
        || length > Patch.MAX_OPERATION_BYTES
        || endOffset > MAX_BUFFER_BYTES) {
      return null;
    }
    minSizeBytes = lowBytes;
    maxSizeBytes = highBytes;
    for (int index = start; index < end; index++) {
      int growthBytes = operations.getKind(index) == KeyOperations.Kind.ADD ? Long.BYTES : 0;
      maxEntryBytes =
          Math.max(maxEntryBytes, operations.getSizeBytes(index, index + 1) + growthBytes);
    }
    byte[] buffer = patches;
    if (endOffset > buffer.length) {
      int capacity = Math.clamp(4L * buffer.length, MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
      buffer = Arrays.copyOf(buffer, Math.max(endOffset, capacity));
      patches = buffer;
    }
    int startOffset = operations.offsets()[start];
    LONGS.set(buffer, offset, tid);
    CHARS.set(buffer, offset + Long.BYTES, (char) length);
    System.arraycopy(operations.data(), startOffset, buffer, offset + PATCH_HEADER_BYTES, length);
    PATCH_BYTES.setRelease(this, endOffset);
    Patch patch = new Patch(oid, lastTid, operations.data(), startOffset, startOffset + length);
    lastTid = tid;
    patchCount++;
    return patch;
  }

  /** Appends the {@code patch} of the commit {@code tid} again, after the leaf's eviction. */
  void restorePatch(long tid, Patch patch) {
    KeyOperations operations =
        KeyOperations.wrapBytes(
            Arrays.copyOfRange(patch.data(), patch.startOffset(), patch.endOffset()));
    int count = operations.getCount();
    int sizeBytes = base.applyOperations(operations, 0, count).getSizeBytes();
    patch.checkBase(lastTid);
    Objects.requireNonNull(appendPatch(tid, operations, 0, count, sizeBytes, sizeBytes));
  }

  /**
   * Returns the patch that turns this inner node into {@code successor}, or null. Searches read an
   * inner node at every commit, so its next version gets an entry of its own.
   */
  @Nullable Patch createInnerPatch(TreeNode successor) {
    KeyOperations difference =
        base.isLeaf() || oid == rootOid || baseChainLength == Patch.MAX_CHAIN_LENGTH
            ? null
            : base.computeDifference(successor);
    return difference == null || difference.data().length > Patch.MAX_OPERATION_BYTES
        ? null
        : new Patch(oid, baseTid, difference.data(), 0, difference.data().length);
  }

  /** Returns the version at {@code tid}, or null if that is older than the cache keeps. */
  @Nullable Selection selectVersion(long tid) {
    long endTid = Version.OPEN;
    CachedNode node = this;
    for (; node != null && node.baseTid > tid; node = node.previous) {
      endTid = node.baseTid;
    }
    return node == null ? null : node.selectPatches(tid, endTid);
  }

  private Selection selectPatches(long tid, long endTid) {
    int endOffset = (int) PATCH_BYTES.getAcquire(this);
    byte[] buffer = patches;
    long startTid = baseTid;
    for (int offset = 0;
        offset < endOffset;
        offset += PATCH_HEADER_BYTES + getLength(buffer, offset)) {
      long patchTid = (long) LONGS.get(buffer, offset);
      if (patchTid > tid) {
        return new Selection(this, startTid, patchTid, offset);
      }
      startTid = patchTid;
    }
    return new Selection(this, startTid, endTid, endOffset);
  }

  TreeNode createLatestNode() {
    return createNode((int) PATCH_BYTES.get(this));
  }

  /** Returns the node after the patches in the first {@code prefixBytes}. */
  TreeNode createNode(int prefixBytes) {
    if (prefixBytes == 0) {
      return base;
    }
    byte[] buffer = patches;
    int operationBytes = 0;
    for (int offset = 0;
        offset < prefixBytes;
        offset += PATCH_HEADER_BYTES + getLength(buffer, offset)) {
      operationBytes += getLength(buffer, offset);
    }
    ByteBuffer sequence = ByteBuffer.allocate(operationBytes);
    for (int offset = 0;
        offset < prefixBytes;
        offset += PATCH_HEADER_BYTES + getLength(buffer, offset)) {
      sequence.put(buffer, offset + PATCH_HEADER_BYTES, getLength(buffer, offset));
    }
    return base.applySequence(sequence.array());
  }

  byte[] encodeEnvelope(TreeNode node) {
    return NodeEnvelopes.encodeNode(oid, node, rootOid, uncached);
  }

  private static int getLength(byte[] buffer, int offset) {
    return (char) CHARS.get(buffer, offset + Long.BYTES);
  }

  private static VarHandle findPatchBytesHandle() {
    try {
      return MethodHandles.lookup().findVarHandle(CachedNode.class, "patchBytes", int.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }
}
