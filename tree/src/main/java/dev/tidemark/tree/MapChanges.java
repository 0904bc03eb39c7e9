package dev.tidemark.tree;

import dev.tidemark.tree.KeyOperations.Kind;
import dev.tidemark.tree.KeyOperations.Operation;
import dev.tidemark.tree.MapWrite.Action;
import dev.tidemark.tree.MapWrite.KeyRead;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One transaction's operations on one map, which its reads see over the stored entries (M3), and
 * the keys that it read. One thread uses it at a time.
 */
public final class MapChanges {
  /** The read of one key. {@code entry} is the stored one. */
  private record StoredRead(byte[] key, @Nullable TreeEntry entry) {}

  private static final Comparator<KeyRead> READ_ORDER =
      Comparator.comparing(KeyRead::key, Arrays::compareUnsigned)
          .thenComparingInt(KeyRead::checksum);

  /** No stored entry matches both, so the primary answers with a cache fault. */
  private static final List<KeyRead> CONTRADICTORY_READS =
      List.of(new KeyRead(new byte[0], 0), new KeyRead(new byte[0], 1));

  /** Bounds what repeated puts of one key can add to {@link #sizeBytes}. */
  private static final int MAX_PUT_BUFFER_BYTES = 16 << 20;

  private final int maxNodeBytes;
  private final boolean uncached;
  private final NavigableMap<byte[], Operation> operations = new TreeMap<>(Arrays::compareUnsigned);
  private final List<KeyInterval> checks = new ArrayList<>();
  private final List<StoredRead> storedReads = new ArrayList<>();
  private final List<Consumer<List<KeyInterval>>> cursors = new ArrayList<>();
  private final List<OverlayCursor> rangeCursors = new ArrayList<>();
  private final ScannedEntries scannedEntries = new ScannedEntries();
  private Action action = Action.UPDATE;
  private long sizeBytes;

  /** Holds all operations instead of {@link #operations}, until one is read or is no put. */
  private @Nullable PutBuffer puts;

  private boolean hasFaultyRead;

  public MapChanges(int maxNodeBytes) {
    this(maxNodeBytes, false);
  }

  public MapChanges(int maxNodeBytes, boolean uncached) {
    this.uncached = uncached;
    NodeLimits.checkNodeBytes(maxNodeBytes);
    this.maxNodeBytes = maxNodeBytes;
  }

  public int getMaxNodeBytes() {
    return maxNodeBytes;
  }

  public boolean isUncached() {
    return uncached;
  }

  public Action getAction() {
    return action;
  }

  /** Returns the encoded size of the operations. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  public int getOperationCount() {
    // A sort for each call would take quadratic time.
    return puts != null && !puts.needsSecondSort()
        ? puts.sortOperations().getCount()
        : getOperations().size();
  }

  public boolean hasWrites() {
    return action != Action.UPDATE || puts != null || !operations.isEmpty();
  }

  public boolean hasChecks() {
    return !checks.isEmpty();
  }

  /** Returns whether the stored entries are part of what the transaction sees. */
  public boolean showsStoredEntries() {
    return action == Action.UPDATE;
  }

  /**
   * Makes the commit conflict if a cursor has read other entries than {@code serverEntries} has
   * (M2). Call it before a {@link #reset}, which overwrites keys that the vote does not name.
   */
  public void verifyScans(Function<KeyInterval, EntryCursor> serverEntries) {
    if (showsStoredEntries() && !uncached) {
      hasFaultyRead |= !scannedEntries.matchesEntries(listScannedIntervals(), serverEntries);
    }
  }

  /**
   * Like {@link #verifyScans}, for lookups.
   *
   * @param serverPages passes each of the given keys to the consumer, with a page that covers it
   */
  public void verifyLookups(
      BiConsumer<Collection<byte[]>, BiConsumer<byte[], TreeNode>> serverPages) {
    if (!showsStoredEntries() || uncached) {
      return;
    }
    Map<byte[], Integer> checksumsByKey = new TreeMap<>(Arrays::compareUnsigned);
    for (StoredRead read : storedReads) {
      int checksum = TreeEntry.computeChecksum(read.entry());
      hasFaultyRead |= checksumsByKey.computeIfAbsent(read.key(), _ -> checksum) != checksum;
    }
    serverPages.accept(
        checksumsByKey.keySet(),
        (key, page) ->
            hasFaultyRead |=
                !Objects.equals(
                    checksumsByKey.get(key), TreeEntry.computeChecksum(page.findEntry(key))));
  }

  /** Replaces the earlier operations with {@code newAction}, which writes every key. */
  public void reset(Action newAction) {
    action =
        (action.isCreate() && newAction == Action.CLEAR)
                || (action != Action.UPDATE && newAction == Action.DISCARD)
            ? action
            : newAction;
    puts = null;
    operations.clear();
    sizeBytes = 0;
  }

  /** Makes the map, which the transaction creates, one that the servers store as sorted runs. */
  public void storeAsRuns() {
    if (!action.isCreate() || !uncached) {
      throw new IllegalStateException(
          "Only the transaction that creates an uncached map can store it as sorted runs");
    }
    action = Action.CREATE_RUN_MAP;
  }

  public void put(TreeEntry entry) {
    // Transactions write many keys of an uncached map, and rarely read them back.
    if (uncached && operations.isEmpty() && sizeBytes < MAX_PUT_BUFFER_BYTES) {
      NodeLimits.checkEntry(entry, maxNodeBytes);
      puts = puts == null ? new PutBuffer() : puts;
      puts.addEntry(entry);
      sizeBytes = puts.getSizeBytes();
    } else {
      addOperation(new Operation(Kind.PUT, entry));
    }
  }

  public void remove(byte[] key) {
    if (NodeLimits.isStorableKey(key, maxNodeBytes)) {
      addOperation(new Operation(Kind.REMOVE, TreeEntry.ofKey(key)));
    }
  }

  public void add(byte[] key, long delta) {
    combineAddition(Operation.createAddition(key, delta));
  }

  void combineAddition(Operation addition) {
    Operation earlier = getOperations().get(addition.entry().key());
    addOperation(earlier == null ? addition : earlier.combineWith(addition));
  }

  /** Makes the commit conflict if a key in {@code interval} is written after the snapshot. */
  public void checkCurrent(KeyInterval interval) {
    checks.add(interval);
  }

  /** Returns the entry that the transaction sees. It asks {@code storedEntries} only if needed. */
  public @Nullable TreeEntry findEntry(
      byte[] key, Function<byte[], @Nullable TreeEntry> storedEntries) {
    Operation operation = getOperations().isEmpty() ? null : getOperations().get(key);
    TreeEntry stored = null;
    if (showsStoredEntries() && (operation == null || operation.kind() == Kind.ADD)) {
      stored = storedEntries.apply(key);
      storedReads.add(new StoredRead(key, stored));
    }
    return operation == null ? stored : operation.applyTo(stored);
  }

  /**
   * Returns the entries of {@code interval} that the transaction sees, including the effect of
   * later operations on keys that the cursor has not reached.
   *
   * @param storedEntries the stored ones of the same interval, in the same order
   */
  public EntryCursor overlayCursor(
      EntryCursor storedEntries, KeyInterval interval, boolean descending) {
    OverlayCursor cursor = new OverlayCursor(storedEntries, interval, descending);
    trackReadIntervals(cursor::addReadInterval);
    rangeCursors.add(cursor);
    return cursor;
  }

  /** Notes a stored leaf that an intersection has read, for the check for a faulty cache (M2). */
  public void recordScannedLeaf(TreeNode leaf) {
    scannedEntries.addLeaf(leaf);
  }

  /** Registers a cursor, which adds the intervals on which the entries that it returned depend. */
  void trackReadIntervals(Consumer<List<KeyInterval>> cursor) {
    cursors.add(cursor);
  }

  /** Returns the operations on the keys of {@code interval}, in ascending order. */
  Collection<Operation> viewOperations(KeyInterval interval) {
    byte[] highKey = interval.highKey();
    return interval.isEmpty()
        ? List.of()
        : highKey == null
            ? getOperations().tailMap(interval.lowKey()).values()
            : getOperations().subMap(interval.lowKey(), highKey).values();
  }

  /** Returns the first key of {@code interval} that has an operation, in the given order. */
  byte @Nullable [] findFirstWrittenKey(KeyInterval interval, boolean descending) {
    byte[] highKey = interval.highKey();
    Map.Entry<byte[], Operation> first =
        !descending
            ? getOperations().ceilingEntry(interval.lowKey())
            : highKey == null ? getOperations().lastEntry() : getOperations().lowerEntry(highKey);
    return first != null && interval.contains(first.getKey()) ? first.getKey() : null;
  }

  /**
   * Returns what the vote sends, or null if it neither writes nor checks a key.
   *
   * @param serializable whether to check every key that was read, absent ones included
   */
  public @Nullable MapWrite createWrite(boolean serializable) {
    List<KeyInterval> intervals = new ArrayList<>();
    // Any other action writes every key, and so covers every check.
    if (action == Action.UPDATE) {
      intervals.addAll(checks);
      if (serializable) {
        storedReads.stream()
            .filter(read -> !overwritesKey(read.key()))
            .forEach(read -> intervals.add(KeyInterval.ofKey(read.key())));
        cursors.forEach(cursor -> cursor.accept(intervals));
      }
    }
    List<KeyInterval> merged = mergeIntervals(intervals);
    return merged.isEmpty() && !hasWrites()
        ? null
        : new MapWrite(action, maxNodeBytes, encodeOperations(), merged, listReads());
  }

  /** Adds the OIDs in the entries that it puts, except those that the replaced entry had. */
  public void collectAddedReferences(LongSet targets) {
    if (puts != null && storedReads.isEmpty()) {
      puts.sortOperations().visitReferences(targets::add);
      return;
    }
    NavigableMap<byte[], TreeEntry> replaced = new TreeMap<>(Arrays::compareUnsigned);
    for (StoredRead read : showsStoredEntries() ? storedReads : List.<StoredRead>of()) {
      if (read.entry() != null && getOperations().containsKey(read.key())) {
        replaced.putIfAbsent(read.key(), read.entry());
      }
    }
    for (Operation operation : getOperations().values()) {
      TreeEntry previous = replaced.isEmpty() ? null : replaced.get(operation.entry().key());
      for (long oid : operation.entry().referencedOids()) {
        if (previous == null
            || Arrays.stream(previous.referencedOids()).noneMatch(old -> old == oid)) {
          targets.add(oid);
        }
      }
    }
  }

  /** Returns each distinct result that was read at a key that the transaction overwrites (M2). */
  private List<KeyRead> listReads() {
    Set<KeyRead> reads = new TreeSet<>(READ_ORDER);
    for (StoredRead read : storedReads) {
      if (overwritesKey(read.key())) {
        reads.add(new KeyRead(read.key(), TreeEntry.computeChecksum(read.entry())));
      }
    }
    if (showsStoredEntries() && !cursors.isEmpty() && !getOperations().isEmpty()) {
      scannedEntries.collectReads(
          getOperations().navigableKeySet(),
          listScannedIntervals(),
          read -> {
            if (overwritesKey(read.key())) {
              reads.add(read);
            }
          });
    }
    if (hasFaultyRead) {
      reads.addAll(CONTRADICTORY_READS);
    }
    return List.copyOf(reads);
  }

  /** Returns whether an operation replaces the stored entry of {@code key}. */
  private boolean overwritesKey(byte[] key) {
    Operation operation = getOperations().get(key);
    return showsStoredEntries() && operation != null && operation.kind() != Kind.ADD;
  }

  private List<KeyInterval> listScannedIntervals() {
    List<KeyInterval> scannedIntervals = new ArrayList<>();
    rangeCursors.forEach(cursor -> cursor.addReadInterval(scannedIntervals));
    return scannedIntervals;
  }

  private KeyOperations encodeOperations() {
    return puts != null ? puts.sortOperations() : KeyOperations.of(operations.values());
  }

  private NavigableMap<byte[], Operation> getOperations() {
    if (puts != null) {
      KeyOperations sorted = puts.sortOperations();
      for (int index = 0; index < sorted.getCount(); index++) {
        Operation operation = sorted.getOperation(index);
        operations.put(operation.entry().key(), operation);
      }
      sizeBytes = sorted.data().length;
      puts = null;
    }
    return operations;
  }

  private void addOperation(Operation operation) {
    NodeLimits.checkEntry(operation.entry(), maxNodeBytes);
    Operation replaced = getOperations().put(operation.entry().key(), operation);
    sizeBytes += operation.entry().getSizeBytes();
    sizeBytes += replaced == null ? 1 : -replaced.entry().getSizeBytes();
  }

  /** Returns the same keys as ascending, disjoint intervals. */
  static List<KeyInterval> mergeIntervals(List<KeyInterval> intervals) {
    intervals.removeIf(KeyInterval::isEmpty);
    intervals.sort(Comparator.comparing(KeyInterval::lowKey, Arrays::compareUnsigned));
    List<KeyInterval> merged = new ArrayList<>();
    for (KeyInterval interval : intervals) {
      byte[] end = merged.isEmpty() ? null : merged.getLast().highKey();
      if (merged.isEmpty() || (end != null && KeyInterval.isBelow(end, interval.lowKey()))) {
        merged.add(interval);
      } else if (end != null && KeyInterval.isBelow(end, interval.highKey())) {
        merged.add(new KeyInterval(merged.removeLast().lowKey(), interval.highKey()));
      }
    }
    return merged;
  }

  private final class OverlayCursor implements EntryCursor {
    private final EntryCursor storedEntries;
    private final KeyInterval interval;
    private final boolean descending;
    private byte @Nullable [] lastKey;
    private @Nullable TreeEntry nextStored;
    private boolean finished;

    OverlayCursor(EntryCursor storedEntries, KeyInterval interval, boolean descending) {
      this.storedEntries = storedEntries;
      this.interval = interval;
      this.descending = descending;
    }

    @Override
    public @Nullable TreeEntry readNext() {
      while (!finished) {
        TreeEntry stored =
            !showsStoredEntries()
                ? null
                : nextStored != null ? nextStored : storedEntries.readNext();
        Operation operation = findNextOperation();
        if (operation == null && stored == null) {
          finished = true;
          break;
        }
        // Below 0 if the operation's key comes first.
        int order =
            operation == null
                ? 1
                : stored == null
                    ? -1
                    : KeyInterval.compareKeys(operation.entry().key(), stored.key(), descending);
        nextStored = order < 0 ? stored : null;
        if (stored != null && order >= 0) {
          scannedEntries.addEntry(stored);
        }
        if (operation == null || order > 0) {
          lastKey = Objects.requireNonNull(stored).key();
          return stored;
        }
        lastKey = operation.entry().key();
        TreeEntry entry = operation.applyTo(order == 0 ? stored : null);
        if (entry != null) {
          return entry;
        }
      }
      return null;
    }

    /** Adds the part of the interval on which the entries read so far depend. */
    void addReadInterval(List<KeyInterval> intervals) {
      if (finished) {
        intervals.add(interval);
      } else if (lastKey != null) {
        intervals.add(interval.getPartThrough(lastKey, descending));
      }
    }

    private @Nullable Operation findNextOperation() {
      if (getOperations().isEmpty()) {
        return null;
      }
      byte[] key =
          findFirstWrittenKey(
              lastKey == null ? interval : interval.getRemainder(lastKey, descending), descending);
      return key == null ? null : getOperations().get(key);
    }
  }
}
