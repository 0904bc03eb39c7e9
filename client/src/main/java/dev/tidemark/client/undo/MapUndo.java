package dev.tidemark.client.undo;

import dev.tidemark.client.MapHandle;
import dev.tidemark.tree.WrittenMap;
import dev.tidemark.tree.WrittenMap.Scope;
import dev.tidemark.tree.WrittenMap.WrittenKey;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What undoes the writes of one map. First all its entries return to {@link #getWholeRestoreTid},
 * if there is one. Then each of {@link #listKeys} follows.
 */
public final class MapUndo {
  /**
   * What undoes the writes of one key.
   *
   * @param restoreTid the snapshot whose entry it gets, or 0 if it has had only additions
   * @param amount what is added afterwards
   * @param baseTid a snapshot with the entry that the first undone addition met, or 0 if {@code
   *     restoreTid} precedes the additions
   * @param hasOtherAdditions whether a commit that is not undone has added to that entry since
   */
  public record KeyUndo(
      byte[] key, long restoreTid, BigInteger amount, long baseTid, boolean hasOtherAdditions) {
    /** Returns {@link #amount} as a sum of additions, of which there is nearly always one. */
    public long[] splitAmount() {
      if (restoreTid == 0 && amount.signum() == 0) {
        // Without a write of the key, the vote would miss an overwrite after the snapshot.
        return new long[] {0};
      }
      LongStream.Builder parts = LongStream.builder();
      for (BigInteger rest = amount; rest.signum() != 0; ) {
        long part =
            rest.bitLength() < Long.SIZE ? rest.longValue() : rest.signum() * Long.MAX_VALUE;
        parts.add(part);
        rest = rest.subtract(BigInteger.valueOf(part));
      }
      return parts.build().toArray();
    }
  }

  private static final long NEVER = Long.MAX_VALUE;

  private static final class KeyState {
    final long firstTid;
    long overwriteTid = NEVER;

    /** The sum of the additions before {@link #overwriteTid}. */
    BigInteger addedAmount = BigInteger.ZERO;

    boolean hasOtherAdditions;
    boolean hasConflictingWrite;

    KeyState(long firstTid) {
      this.firstTid = firstTid;
    }
  }

  private final MapHandle handle;
  private final long initialTid;
  private final long firstTid;
  private final NavigableMap<byte[], KeyState> statesByKey = new TreeMap<>(Arrays::compareUnsigned);

  /** The first undone commit that wrote every key. */
  private long wholeTid = NEVER;

  private boolean created;
  private long firstOtherTid = NEVER;
  private boolean hasWriteOfEveryKey;

  /** {@code initialTid} precedes every undone commit. */
  MapUndo(WrittenMap first, long firstTid, long initialTid) {
    this.handle = new MapHandle(first.rootOid(), first.maxNodeBytes(), first.uncached());
    this.firstTid = firstTid;
    this.initialTid = initialTid;
  }

  public MapHandle getHandle() {
    return handle;
  }

  /** Returns whether the first undone write of every key created the map. */
  public boolean isCreated() {
    return created;
  }

  /** Returns the snapshot before the first undone write of every key, or 0 if there is none. */
  public long getWholeRestoreTid() {
    return wholeTid == NEVER ? 0 : wholeTid - 1;
  }

  /** Returns the keys in ascending order. They share one snapshot where they can. */
  public List<KeyUndo> listKeys() {
    List<KeyUndo> keys = new ArrayList<>(statesByKey.size());
    statesByKey.forEach(
        (key, state) -> {
          long baseTid = state.firstTid < firstOtherTid ? initialTid : state.firstTid - 1;
          BigInteger amount = state.addedAmount.negate();
          if (state.overwriteTid == NEVER) {
            keys.add(new KeyUndo(key, 0, amount, baseTid, state.hasOtherAdditions));
          } else if (state.overwriteTid < firstOtherTid) {
            keys.add(new KeyUndo(key, initialTid, BigInteger.ZERO, 0, false));
          } else {
            keys.add(
                new KeyUndo(
                    key,
                    state.overwriteTid - 1,
                    amount,
                    state.firstTid < state.overwriteTid ? baseTid : 0,
                    state.hasOtherAdditions));
          }
        });
    return created ? List.of() : keys;
  }

  /** Returns the keys of {@link #listKeys} whose write by another commit prevents the undo. */
  public List<byte[]> listOverwrittenKeys() {
    return statesByKey.entrySet().stream()
        .filter(entry -> hasWriteOfEveryKey || entry.getValue().hasConflictingWrite)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns whether {@code key} gets an earlier entry, or none. */
  boolean restoresKey(byte[] key) {
    KeyState state = statesByKey.get(key);
    return wholeTid != NEVER || (state != null && state.overwriteTid != NEVER);
  }

  /** Adds an undone write. TIDs ascend from call to call. */
  void addUndoneWrite(long tid, WrittenMap write) {
    if (wholeTid != NEVER) {
      return;
    }
    if (write.scope() != Scope.KEYS) {
      wholeTid = tid;
      created = write.scope() == Scope.CREATED;
    }
    for (WrittenKey key : write.keys()) {
      KeyState state = statesByKey.computeIfAbsent(key.key(), _ -> new KeyState(tid));
      if (key.addedAmount() == null) {
        state.overwriteTid = Math.min(state.overwriteTid, tid);
      } else if (state.overwriteTid == NEVER) {
        state.addedAmount = state.addedAmount.add(key.addedAmount());
      }
    }
  }

  /**
   * Adds a write that is not undone, and returns whether it prevents the undo (M1).
   *
   * @param write null if the commit wrote the root as an object
   */
  boolean addOtherWrite(long tid, @Nullable WrittenMap write) {
    firstOtherTid = Math.min(firstOtherTid, tid);
    if (tid > wholeTid || write == null || write.scope() != Scope.KEYS) {
      hasWriteOfEveryKey |= tid > firstTid;
      return tid > firstTid;
    }
    boolean conflicts = false;
    for (WrittenKey key : write.keys()) {
      KeyState state = statesByKey.get(key.key());
      if (state == null) {
        continue;
      }
      if (tid > (key.addedAmount() == null ? state.firstTid : state.overwriteTid)) {
        state.hasConflictingWrite = true;
        conflicts = true;
      } else {
        state.hasOtherAdditions |= tid > state.firstTid;
      }
    }
    return conflicts;
  }
}
