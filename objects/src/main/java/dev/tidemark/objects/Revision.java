package dev.tidemark.objects;

import dev.tidemark.client.CommitDetails;
import java.time.Instant;
import java.util.Optional;

/**
 * One version of an object or of a map's entry, and the commit that wrote it. If no change log has
 * that commit any longer, {@code time} is that of its TID, and the texts and metadata are empty.
 *
 * @param writer the common name in the certificate of the commit's client, or empty without TLS
 * @param clientName the name that the client chose
 * @param value empty after a deletion or a removal
 */
public record Revision<T>(
    long tid,
    Instant time,
    String writer,
    String clientName,
    String label,
    byte[] metadata,
    Optional<T> value) {
  static <T> Revision<T> create(CommitDetails commit, Optional<T> value) {
    return new Revision<>(
        commit.tid(),
        commit.time(),
        commit.writer(),
        commit.clientName(),
        commit.label(),
        commit.metadata(),
        value);
  }
}
