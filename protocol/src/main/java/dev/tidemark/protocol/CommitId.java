package dev.tidemark.protocol;

/**
 * Identifies one attempt to commit. A client never uses an ID for a second attempt.
 *
 * @param baseTid the client's watermark when it voted; the commit, if saved, has a higher TID, so
 *     an outcome query searches the change log from here
 * @param clientId random for each client instance
 * @param sequence increases within one {@code clientId}
 */
public record CommitId(long baseTid, long clientId, long sequence) {}
