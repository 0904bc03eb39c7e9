package dev.tidemark.client;

import dev.tidemark.protocol.Limits;
import dev.tidemark.tree.EntryField;
import dev.tidemark.tree.KeyInterval;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a cursor's caller is going to read, so that one round trip can bring all of it. A hint
 * changes no result: a cursor continues past {@code entryCount}.
 *
 * @param entryCount how many entries the caller expects to read, or 0 if it does not know
 * @param referenceDepth 1 to also fetch the objects that the entries refer to, 2 for the objects
 *     that those refer to as well, and so on up to 4; or 0
 * @param oidField a field of each entry that counts as one more of its references, or null
 * @param joins the cursors that the caller opens for each entry; at most 16, nested ones included
 */
public record FetchHint(
    int entryCount, int referenceDepth, @Nullable EntryField oidField, List<Join> joins) {
  public static final FetchHint NONE = new FetchHint(0, 0);

  /**
   * A cursor or lookup whose keys consist of {@code prefix} of an entry and one of {@code
   * suffixes}.
   *
   * @param map a map of the same transaction
   */
  public record Join(
      EntryField prefix, MapReader map, KeyInterval suffixes, boolean descending, FetchHint hint) {}

  public FetchHint {
    if (entryCount < 0) {
      throw new IllegalArgumentException("entryCount is " + entryCount + "; it must be at least 0");
    }
    checkReferenceDepth(referenceDepth);
    joins = List.copyOf(joins);
  }

  public FetchHint(int entryCount, int referenceDepth) {
    this(entryCount, referenceDepth, null, List.of());
  }

  public static int checkReferenceDepth(int referenceDepth) {
    if (referenceDepth < 0 || referenceDepth > Limits.MAX_REFERENCE_DEPTH) {
      throw new IllegalArgumentException(
          "referenceDepth is %s; it must be from 0 to %s"
              .formatted(referenceDepth, Limits.MAX_REFERENCE_DEPTH));
    }
    return referenceDepth;
  }
}
