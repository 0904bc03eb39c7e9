package dev.tidemark.storage;

/**
 * Names the stored set of the OIDs that changed in {@code (afterTid, lastTid]}.
 *
 * @param recordBytes the size of the exact records that the set replaces
 */
record SummaryRange(int tier, long afterTid, long lastTid, long recordBytes) {}
