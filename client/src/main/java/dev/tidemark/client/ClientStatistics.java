package dev.tidemark.client;

import java.time.Duration;
import java.time.Instant;

/**
 * Counters since the client was created, and its current state.
 *
 * @param serving whether the client is verified and holds a lease
 * @param serverAddress the server that it is attached to, or empty
 * @param hitCount reads answered by the cache
 * @param missCount reads that waited for a server
 * @param readRequestCount requests for objects or entries, each of which is one round trip; not
 *     those of preloads
 * @param conflictCount commits refused with a conflict
 * @param retryCount bodies that {@code run} or {@code read} repeated
 * @param reconnectionCount connections verified after the first
 * @param crossedReplyCount loaded versions that arrived after an invalidation of their object
 * @param invalidatedOidCount OIDs in the applied invalidations
 * @param pushedCount new versions of popular objects that the server sent unasked
 * @param preloadedCount popular objects that were loaded in the background
 * @param cacheResetCount times that a cache with contents was discarded
 * @param cacheFaultCount cached versions that a server proved wrong; any is an alarm
 * @param lastVerificationDuration from the latest successful connection attempt until serving
 * @param lastVerificationTime when that verification ended
 */
public record ClientStatistics(
    boolean serving,
    String serverAddress,
    long lastTid,
    long hitCount,
    long missCount,
    long readRequestCount,
    long commitCount,
    long conflictCount,
    long retryCount,
    long reconnectionCount,
    long crossedReplyCount,
    long invalidatedOidCount,
    long pushedCount,
    long preloadedCount,
    long cacheResetCount,
    long cacheFaultCount,
    long cacheEntryCount,
    Duration lastVerificationDuration,
    Instant lastVerificationTime) {}
