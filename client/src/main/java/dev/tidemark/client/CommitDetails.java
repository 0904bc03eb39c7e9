package dev.tidemark.client;

import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.CommitTime;
import dev.tidemark.protocol.Tids;
import java.time.Instant;

/**
 * What the servers recorded about a commit. The caller owns the arrays.
 *
 * @param time by the cluster's clock; the TID's time if that was unknown
 * @param writer the common name in the certificate of its client, or empty without TLS. No client
 *     can choose it
 * @param clientName see {@link TidemarkClientBuilder#name}
 * @param label see {@link Transaction#setLabel}
 * @param metadata see {@link Transaction#setMetadata}
 * @param undoneTids the commits that it undid, in ascending order
 */
public record CommitDetails(
    long tid,
    Instant time,
    String writer,
    String clientName,
    String label,
    byte[] metadata,
    long[] undoneTids) {
  public static CommitDetails fromRecord(long tid, CommitRecord record) {
    CommitTime time = record.getTime();
    return new CommitDetails(
        tid,
        Tids.toInstant(time != null && time.isKnown() ? time.micros() : tid),
        record.getWriter(),
        record.getClientName(),
        record.getLabel(),
        record.getMetadata(),
        record.getUndoneTids());
  }
}
