package dev.tidemark.client;

import dev.tidemark.protocol.Limits;

/**
 * What a cursor's caller is going to read, so that one round trip can bring all of it. A hint
 * changes no result: a cursor continues past {@code entryCount}.
 *
 * @param entryCount how many entries the caller expects to read, or 0 if it does not know
 * @param referenceDepth 1 to also fetch the objects that the entries refer to, 2 for the objects
 *     that those refer to as well, and so on up to 4; or 0
 */
public record FetchHint(int entryCount, int referenceDepth) {
  public static final FetchHint NONE = new FetchHint(0, 0);

  public FetchHint {
    if (entryCount < 0) {
      throw new IllegalArgumentException("entryCount is " + entryCount + "; it must be at least 0");
    }
    checkReferenceDepth(referenceDepth);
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
