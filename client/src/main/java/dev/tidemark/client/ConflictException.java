package dev.tidemark.client;

import dev.tidemark.protocol.MapKey;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Another commit changed an object that the transaction wrote or checked, deleted one to which it
 * added a reference, or added a reference to one that it deleted. Nothing was saved.
 */
public sealed class ConflictException extends TidemarkException permits StaleVersionException {
  private static final int MAX_NAMED_OBJECTS = 8;

  /** Names the subject of a conflict in the application's terms. It must not block. */
  @FunctionalInterface
  public interface SubjectNamer {
    /** Returns null for an unknown object. {@code key} is null unless it is a map's. */
    @Nullable String findName(long oid, byte @Nullable [] key);
  }

  private final long snapshotTid;
  private final long[] oids;
  private final long[] currentTids;
  private final MapKey[] keys;

  public ConflictException(long snapshotTid, long[] oids, long[] currentTids) {
    this(snapshotTid, oids, currentTids, List.of(), (_, _) -> null);
  }

  public ConflictException(
      long snapshotTid, long[] oids, long[] currentTids, List<MapKey> keys, SubjectNamer namer) {
    super(formatMessage(snapshotTid, oids, currentTids, keys, namer));
    this.snapshotTid = snapshotTid;
    this.oids = oids.clone();
    this.currentTids = currentTids.clone();
    this.keys = keys.toArray(MapKey[]::new);
  }

  ConflictException(String message, ConflictException conflict) {
    super(message);
    this.snapshotTid = conflict.snapshotTid;
    this.oids = conflict.oids;
    this.currentTids = conflict.currentTids;
    this.keys = conflict.keys;
  }

  public long getSnapshotTid() {
    return snapshotTid;
  }

  public long[] getOids() {
    return oids.clone();
  }

  /**
   * Returns, for each of {@link #getOids}, the TID of the latest known commit that changed or
   * referenced it.
   */
  public long[] getCurrentTids() {
    return currentTids.clone();
  }

  /**
   * Returns a key that conflicted in the map {@code rootOid}, cut to 512 bytes. It is empty if a
   * commit wrote the whole map, or if the primary no longer remembers the keys of the other commit.
   */
  public Optional<byte[]> findKey(long rootOid) {
    return Optional.ofNullable(MapKey.findKey(List.of(keys), rootOid)).map(byte[]::clone);
  }

  /** Returns this conflict with a message in which {@code namer} has named its objects and keys. */
  public ConflictException withNames(SubjectNamer namer) {
    return new ConflictException(snapshotTid, oids, currentTids, List.of(keys), namer);
  }

  private static String formatMessage(
      long snapshotTid, long[] oids, long[] currentTids, List<MapKey> keys, SubjectNamer namer) {
    StringBuilder message = new StringBuilder("Conflict at snapshot " + snapshotTid + ": ");
    for (int index = 0; index < Math.min(oids.length, MAX_NAMED_OBJECTS); index++) {
      byte[] key = MapKey.findKey(keys, oids[index]);
      String name = namer.findName(oids[index], key);
      if (name == null && key != null) {
        name = "key 0x" + HexFormat.of().formatHex(key);
      }
      message.append("object " + oids[index] + (name == null ? "" : " (" + name + ")"));
      message.append(" changed at TID " + currentTids[index] + "; ");
    }
    if (oids.length > MAX_NAMED_OBJECTS) {
      message.append((oids.length - MAX_NAMED_OBJECTS) + " more objects changed; ");
    }
    return message.append("nothing was saved; retry the transaction").toString();
  }
}
