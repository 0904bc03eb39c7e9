package dev.tidemark.storage.run;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Encodes operations, which are added in ascending key order, as one run. */
final class RunBuilder {
  private static final long[] NO_OIDS = {};

  private final long rootOid;
  private final int blockBytes;
  private final RunFormat format;
  private final PayloadWriter block;
  private final IntArrayList groupOffsets = new IntArrayList();
  private final List<byte[]> blockEnvelopes = new ArrayList<>();
  private final List<byte[]> boundaryKeys = new ArrayList<>();
  private final LongArrayList termHashes = new LongArrayList();
  private byte[] lastKey = new byte[64];
  private SuffixRange suffixes = SuffixRange.EMPTY;
  private int lastKeyLength;
  private int lastTermLength;
  private int blockOperationCount;
  private int minBlockBytes;
  private int finishedBytes;
  private int operationCount;
  private int removalCount;
  private int termRemovalCount;
  private int maxTermRemovalCount;

  RunBuilder(long rootOid, int blockBytes, RunFormat format) {
    this.format = format;
    this.rootOid = rootOid;
    this.blockBytes = blockBytes;
    block = new PayloadWriter(PayloadType.BLOCK, blockBytes + 256);
  }

  boolean isEmpty() {
    return operationCount == 0;
  }

  int getSizeBytes() {
    return finishedBytes + block.getSize();
  }

  /** Adds the current operation of {@code source}. */
  void addOperation(OperationSource source) {
    byte[] data = source.data;
    int keyOffset = source.keyOffset;
    int keyLength = source.keyLength;
    int commonLength = Math.min(keyLength, lastKeyLength);
    int mismatch =
        Arrays.mismatch(lastKey, 0, commonLength, data, keyOffset, keyOffset + commonLength);
    int sharedLength = mismatch < 0 ? commonLength : mismatch;
    if (lastTermLength == 0 || sharedLength < lastTermLength) {
      startTerm(data, keyOffset, keyLength);
    }
    if (source.isRemoval()) {
      removalCount++;
      maxTermRemovalCount = Math.max(maxTermRemovalCount, ++termRemovalCount);
    }
    if (keyLength > lastKey.length) {
      lastKey = Arrays.copyOf(lastKey, 2 * keyLength);
    }
    System.arraycopy(
        data, keyOffset + sharedLength, lastKey, sharedLength, keyLength - sharedLength);
    lastKeyLength = keyLength;
    operationCount++;
    writeOperation(source, sharedLength);
  }

  BuiltRun buildRun() {
    includeLastSuffix();
    if (blockOperationCount > 0) {
      finishBlock();
    }
    boundaryKeys.add(Arrays.copyOf(lastKey, lastKeyLength));
    return new BuiltRun(
        new Run(0, finishedBytes, operationCount, removalCount, maxTermRemovalCount, suffixes),
        blockEnvelopes,
        boundaryKeys,
        TermFilter.createFromHashes(termHashes));
  }

  /** Consecutive keys without a term count as one term's. */
  private void startTerm(byte[] data, int keyOffset, int keyLength) {
    includeLastSuffix();
    int termLength = Terms.findTermLength(data, keyOffset, keyLength);
    if (termLength > 0) {
      suffixes = suffixes.include(SuffixRange.readSuffix(data, keyOffset, keyLength, termLength));
      termHashes.add(Terms.computeHash(data, keyOffset, termLength));
    }
    if (termLength > 0 || lastTermLength > 0) {
      termRemovalCount = 0;
    }
    lastTermLength = termLength;
  }

  /** A term's first and last key have its lowest and highest suffix. */
  private void includeLastSuffix() {
    if (lastTermLength > 0) {
      suffixes =
          suffixes.include(SuffixRange.readSuffix(lastKey, 0, lastKeyLength, lastTermLength));
    }
  }

  private void writeOperation(OperationSource source, int sharedLength) {
    if (blockOperationCount == 0) {
      boundaryKeys.add(source.copyKey());
      minBlockBytes = Math.max(blockBytes, format.blockBytesPerKeyByte * source.keyLength);
    }
    if (blockOperationCount++ % RunBlock.GROUP_SIZE == 0) {
      groupOffsets.add(block.getSize());
      sharedLength = 0;
    }
    int suffixLength = source.keyLength - sharedLength;
    int valueLength = Math.max(0, source.valueLength);
    int flags =
        source.isRemoval() ? RunBlock.REMOVAL_FLAG : valueLength > 0 ? RunBlock.VALUE_FLAG : 0;
    block.putVarint(sharedLength).putVarint(suffixLength << RunBlock.FLAG_BITS | flags);
    if (valueLength > 0) {
      block.putVarint(valueLength);
    }
    block.putBytes(source.data, source.keyOffset + sharedLength, suffixLength + valueLength);
    if (block.getSize() >= minBlockBytes) {
      finishBlock();
    }
  }

  private void finishBlock() {
    groupOffsets.forEach((int offset) -> block.putFixed(offset, Short.BYTES));
    block.putFixed(groupOffsets.size(), Short.BYTES);
    finishedBytes += block.getSize();
    blockEnvelopes.add(block.encodeEnvelope(NO_OIDS, rootOid));
    block.clear();
    groupOffsets.clear();
    blockOperationCount = 0;
  }
}
