package dev.tidemark.server.session;

/**
 * One connected client.
 *
 * @param version the release of its library
 * @param watermark the last invalidation that it reported as applied
 * @param lagMillis see {@link ClientLag}
 */
public record ClientStatus(
    String name,
    String version,
    String site,
    String address,
    long watermark,
    long oldestSnapshotTid,
    long lagMillis,
    ClientRates rates) {}
