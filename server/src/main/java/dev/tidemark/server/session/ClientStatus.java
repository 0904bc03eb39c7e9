package dev.tidemark.server.session;

/**
 * One connected client.
 *
 * @param version the release of its library
 * @param sentTid the last invalidation written to its socket
 * @param watermark the last one that it reported as applied
 */
public record ClientStatus(
    String name,
    String version,
    String site,
    String address,
    long sentTid,
    long watermark,
    long oldestSnapshotTid) {}
