package dev.tidemark.protocol;

import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the commits that meet every condition. Null, or an empty {@code oids}, sets none.
 *
 * @param writer the common name in the certificate of the commit's client
 * @param clientName the name that the client chose
 * @param oids the commit writes one of these objects, or a map with one of these roots
 * @param key only maps count for {@code oids}, and only if the commit may have written this key
 * @param includesReferences whether a reference that the commit adds to one of {@code oids} counts
 */
public record CommitFilter(
    @Nullable String label,
    @Nullable String writer,
    @Nullable String clientName,
    long[] oids,
    byte @Nullable [] key,
    boolean includesReferences) {
  public static final CommitFilter ALL =
      new CommitFilter(null, null, null, new long[0], null, false);

  public static final int MAX_OID_COUNT = Limits.MAX_REQUEST_OIDS;
  public static final int MAX_KEY_BYTES = 8 << 10;
  private static final int MAX_NAME_CHARS = 1024;

  /** Throws an {@link IllegalArgumentException} for a condition above its limit. */
  public CommitFilter {
    checkLength("label", label);
    checkLength("writer", writer);
    checkLength("clientName", clientName);
    if (oids.length > MAX_OID_COUNT) {
      throw new IllegalArgumentException(
          "The filter has %s OIDs; the limit is %s".formatted(oids.length, MAX_OID_COUNT));
    }
    if (key != null && key.length > MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "The key has %s bytes; the limit is %s".formatted(key.length, MAX_KEY_BYTES));
    }
  }

  public CommitFilter withLabel(String newLabel) {
    return new CommitFilter(newLabel, writer, clientName, oids, key, includesReferences);
  }

  public CommitFilter withWriter(String newWriter) {
    return new CommitFilter(label, newWriter, clientName, oids, key, includesReferences);
  }

  public CommitFilter withClientName(String newClientName) {
    return new CommitFilter(label, writer, newClientName, oids, key, includesReferences);
  }

  /** Selects the commits that write one of up to {@link #MAX_OID_COUNT} objects or maps. */
  public CommitFilter withOids(long... newOids) {
    long[] checkedOids = LongStream.of(newOids).map(Limits::checkOid).toArray();
    return new CommitFilter(label, writer, clientName, checkedOids, null, includesReferences);
  }

  /** Selects the commits that write {@code newKey} of the map {@code rootOid}, or all its keys. */
  public CommitFilter withKey(long rootOid, byte[] newKey) {
    long[] rootOids = {Limits.checkOid(rootOid)};
    return new CommitFilter(label, writer, clientName, rootOids, newKey.clone(), false);
  }

  /** Also selects the commits that add a reference to one of {@code oids}. */
  public CommitFilter withReferences() {
    return new CommitFilter(label, writer, clientName, oids, key, true);
  }

  private static void checkLength(String name, @Nullable String value) {
    if (value != null && value.length() > MAX_NAME_CHARS) {
      throw new IllegalArgumentException(
          "%s has %s characters; the limit is %s".formatted(name, value.length(), MAX_NAME_CHARS));
    }
  }
}
