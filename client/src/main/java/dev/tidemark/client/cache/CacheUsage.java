package dev.tidemark.client.cache;

/**
 * A cache's size and health.
 *
 * @param entryCount versions and absences in the index
 * @param usedBytes occupied log space, including superseded records that are not yet reclaimed
 * @param evictionCount current versions dropped for lack of space
 * @param damagedRecordCount lookups that found a record which failed verification
 * @param diskErrorCount failed file operations
 */
public record CacheUsage(
    long entryCount,
    long usedBytes,
    long capacityBytes,
    long evictionCount,
    long damagedRecordCount,
    long diskErrorCount) {}
