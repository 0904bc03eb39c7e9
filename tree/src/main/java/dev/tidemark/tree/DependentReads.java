package dev.tidemark.tree;

import dev.tidemark.base.Varints;
import dev.tidemark.protocol.Limits;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What is read for each entry of a query's result, in the same round trip (M11).
 *
 * <pre>
 * referenceDepth:1  hasOidField:1  [field]  joinCount:1  (field  rootOid:varint  range  dependents) ...
 * field:  part:1  skippedTypes:bytes  types:bytes
 * </pre>
 *
 * @param referenceDepth how many references in a row to follow from the entry
 * @param oidField a field that counts as one more reference of the entry, or null
 */
public record DependentReads(int referenceDepth, @Nullable EntryField oidField, List<Join> joins) {
  public static final DependentReads NONE = new DependentReads(0, null, List.of());

  /** The limit on the joins of one query, nested ones included. */
  public static final int MAX_JOIN_COUNT = 16;

  /** Reads the keys of the map {@code rootOid} that start with {@code prefix} of the entry. */
  public record Join(
      EntryField prefix, long rootOid, MapQuery.Range suffixes, DependentReads dependents) {
    /** Returns the query for {@code entry}, or null if it lacks the field. */
    public MapQuery.@Nullable Range createQuery(TreeEntry entry) {
      byte[] bytes = prefix.readBytes(entry);
      return bytes == null
          ? null
          : new MapQuery.Range(
              suffixes.interval().prependPrefix(bytes),
              suffixes.descending(),
              suffixes.maxEntries());
    }
  }

  public DependentReads {
    if (referenceDepth < 0 || referenceDepth > Limits.MAX_REFERENCE_DEPTH) {
      throw new IllegalArgumentException(
          "referenceDepth is %s; it must be from 0 to %s"
              .formatted(referenceDepth, Limits.MAX_REFERENCE_DEPTH));
    }
    checkJoinCount(countJoins(joins));
  }

  public static void checkJoinCount(int joinCount) {
    if (joinCount > MAX_JOIN_COUNT) {
      throw new IllegalArgumentException(
          "A query has %s joins, nested ones included; the limit is %s"
              .formatted(joinCount, MAX_JOIN_COUNT));
    }
  }

  public boolean isEmpty() {
    return referenceDepth == 0 && joins.isEmpty();
  }

  /** Adds the objects that {@code entry} leads to directly, unless none is to be read. */
  public void collectOids(TreeEntry entry, LongList oids) {
    if (referenceDepth > 0) {
      oids.addElements(oids.size(), entry.referencedOids());
      long oid = oidField == null ? -1 : oidField.readOid(entry);
      if (oid >= 0 && oid <= Limits.MAX_OID) {
        oids.add(oid);
      }
    }
  }

  int getMaxBytes() {
    int sizeBytes = 3 + (oidField == null ? 0 : oidField.getMaxBytes());
    for (Join join : joins) {
      sizeBytes += join.prefix.getMaxBytes() + Varints.MAX_BYTES;
      sizeBytes += MapQueryCodec.getMaxBytes(join.suffixes) + join.dependents.getMaxBytes();
    }
    return sizeBytes;
  }

  void write(ByteBuffer output) {
    output.put((byte) referenceDepth).put((byte) (oidField == null ? 0 : 1));
    if (oidField != null) {
      oidField.write(output);
    }
    output.put((byte) joins.size());
    for (Join join : joins) {
      join.prefix.write(output);
      Varints.put(output, join.rootOid);
      MapQueryCodec.writeRange(join.suffixes, output);
      join.dependents.write(output);
    }
  }

  /** {@code enclosingJoinCount} bounds the recursion. */
  static DependentReads read(ByteBuffer input, int enclosingJoinCount) {
    checkJoinCount(enclosingJoinCount);
    int referenceDepth = input.get();
    EntryField oidField = input.get() == 0 ? null : EntryField.read(input);
    int joinCount = Byte.toUnsignedInt(input.get());
    List<Join> joins = new ArrayList<>(joinCount);
    while (joins.size() < joinCount) {
      joins.add(
          new Join(
              EntryField.read(input),
              Limits.checkOid(Varints.get(input)),
              MapQueryCodec.readRange(input),
              read(input, enclosingJoinCount + 1)));
    }
    return new DependentReads(referenceDepth, oidField, joins);
  }

  private static int countJoins(List<Join> joins) {
    int count = joins.size();
    for (Join join : joins) {
      count += countJoins(join.dependents.joins);
    }
    return count;
  }
}
