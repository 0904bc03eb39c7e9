package dev.tidemark.tree;

import dev.tidemark.base.Varints;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.LoggedCommit;
import dev.tidemark.tree.WrittenMap.Scope;
import dev.tidemark.tree.WrittenMap.WrittenKey;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The objects and keys that one commit wrote (H1). Its invalidation cannot tell them, because it
 * names the changed nodes of maps (journal/commit-record.md).
 *
 * <pre>
 * writeSet: mapCount:varint  map ...  objectOidDelta:varint ...
 * map:      rootOidDelta:varint  (2 * scope + uncached):1  [maxNodeBytes:varint  [keyCount:varint  key ...]]
 * key:      sharedPrefixLength:varint  (2 * suffixLength + isAddition):varint  suffix  [amountLength:1  amount]
 * </pre>
 *
 * @param objectOids in ascending order. For a commit of release 0.3 or older, they include nodes
 * @param maps in ascending order of their roots
 */
public record WriteSet(long[] objectOids, List<WrittenMap> maps) {
  /** Every reader of the change log holds a whole record, so one commit's keys are bounded. */
  public static final int MAX_KEY_LIST_BYTES = 1 << 20;

  private static final Scope[] SCOPES = Scope.values();

  /** Encodes a write set. It is not thread-safe. */
  public static final class Encoder {
    private ByteBuffer output = ByteBuffer.allocate(128);
    private int remainingKeyBytes = MAX_KEY_LIST_BYTES;
    private long previousRootOid;

    /** Starts a write set to which the caller adds {@code mapCount} maps, in ascending order. */
    public Encoder(int mapCount) {
      Varints.put(output, mapCount);
    }

    public void addMap(long rootOid, boolean uncached, boolean isIndex, MapWrite write) {
      reserveBytes(1 + 3 * Varints.MAX_BYTES);
      Varints.put(output, rootOid - previousRootOid);
      previousRootOid = rootOid;
      if (isIndex) {
        output.put(encodeFlags(Scope.INDEX, uncached));
        return;
      }
      Scope scope =
          switch (write.action()) {
            case UPDATE -> Scope.KEYS;
            case CLEAR, DISCARD -> Scope.ALL_KEYS;
            case CREATE, CREATE_WITHOUT_LIMIT, CREATE_RUN_MAP -> Scope.CREATED;
            case DELETE -> Scope.DELETED;
          };
      int flagsOffset = output.position();
      Varints.put(output.put(encodeFlags(scope, uncached)), write.maxNodeBytes());
      if (scope == Scope.KEYS && !tryAddKeys(write.operations())) {
        output.put(flagsOffset, encodeFlags(Scope.ALL_KEYS, uncached));
      }
    }

    /** Returns the value of {@link CommitRecord.Field#WRITE_SET}. {@code objectOids} ascend. */
    public byte[] complete(long[] objectOids) {
      long previousOid = 0;
      for (long oid : objectOids) {
        reserveBytes(Varints.MAX_BYTES);
        Varints.put(output, oid - previousOid);
        previousOid = oid;
      }
      return Arrays.copyOf(output.array(), output.position());
    }

    private boolean tryAddKeys(KeyOperations operations) {
      int startOffset = output.position();
      Varints.put(output, operations.getCount());
      byte[] previousKey = {};
      for (int index = 0; index < operations.getCount(); index++) {
        byte[] key = operations.getKey(index);
        int sharedLength = Math.max(0, Arrays.mismatch(previousKey, key));
        boolean isAddition = operations.getKind(index).isAddition();
        reserveBytes(key.length + 2 * Varints.MAX_BYTES + 1 + Count.WIDE_BYTES);
        Varints.put(output, sharedLength);
        Varints.put(output, 2L * (key.length - sharedLength) + (isAddition ? 1 : 0));
        output.put(key, sharedLength, key.length - sharedLength);
        if (isAddition) {
          byte[] amount = new BigInteger(operations.getEntry(index).value()).toByteArray();
          output.put((byte) amount.length).put(amount);
        }
        if (output.position() - startOffset > remainingKeyBytes) {
          output.position(startOffset);
          return false;
        }
        previousKey = key;
      }
      remainingKeyBytes -= output.position() - startOffset;
      return true;
    }

    private void reserveBytes(int byteCount) {
      if (output.remaining() < byteCount) {
        output = ByteBuffer.allocate(2 * output.capacity() + byteCount).put(output.flip());
      }
    }

    @SuppressWarnings("EnumOrdinal") // The order is part of the format.
    private static byte encodeFlags(Scope scope, boolean uncached) {
      return (byte) (2 * scope.ordinal() + (uncached ? 1 : 0));
    }
  }

  public static WriteSet decode(LoggedCommit commit) {
    return decode(commit, _ -> true);
  }

  /** Decodes the objects, and those maps whose root {@code isSelectedRoot} accepts. */
  public static WriteSet decode(LoggedCommit commit, LongPredicate isSelectedRoot) {
    ByteBuffer input = ByteBuffer.wrap(commit.record().getField(CommitRecord.Field.WRITE_SET));
    if (!input.hasRemaining()) {
      return new WriteSet(commit.listInvalidatedOids(), List.of());
    }
    List<WrittenMap> maps = new ArrayList<>();
    long rootOid = 0;
    for (long mapCount = Varints.get(input); mapCount > 0; mapCount--) {
      rootOid += Varints.get(input);
      int flags = input.get();
      Scope scope = SCOPES[flags / 2];
      int maxNodeBytes = scope == Scope.INDEX ? 0 : (int) Varints.get(input);
      if (isSelectedRoot.test(rootOid)) {
        List<WrittenKey> keys = scope == Scope.KEYS ? decodeKeys(input) : List.of();
        maps.add(new WrittenMap(rootOid, scope, maxNodeBytes, flags % 2 == 1, keys));
      } else if (scope == Scope.KEYS) {
        skipKeys(input);
      }
    }
    LongArrayList objectOids = new LongArrayList();
    for (long oid = 0; input.hasRemaining(); ) {
      oid += Varints.get(input);
      objectOids.add(oid);
    }
    return new WriteSet(objectOids.toLongArray(), maps);
  }

  public boolean containsObject(long oid) {
    return Arrays.binarySearch(objectOids, oid) >= 0;
  }

  private static void skipKeys(ByteBuffer input) {
    for (long keyCount = Varints.get(input); keyCount > 0; keyCount--) {
      var _ = Varints.get(input);
      int lengthAndFlag = (int) Varints.get(input);
      input.position(input.position() + lengthAndFlag / 2);
      int amountLength = lengthAndFlag % 2 == 1 ? input.get() : 0;
      input.position(input.position() + amountLength);
    }
  }

  private static List<WrittenKey> decodeKeys(ByteBuffer input) {
    List<WrittenKey> keys = new ArrayList<>();
    byte[] key = {};
    for (long keyCount = Varints.get(input); keyCount > 0; keyCount--) {
      int sharedLength = (int) Varints.get(input);
      int lengthAndFlag = (int) Varints.get(input);
      key = Arrays.copyOf(key, sharedLength + lengthAndFlag / 2);
      input.get(key, sharedLength, lengthAndFlag / 2);
      BigInteger addedAmount = null;
      if (lengthAndFlag % 2 == 1) {
        byte[] amount = new byte[input.get()];
        input.get(amount);
        addedAmount = new BigInteger(amount);
      }
      keys.add(new WrittenKey(key, addedAmount));
    }
    return keys;
  }
}
