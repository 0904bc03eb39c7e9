package dev.tidemark.client;

/**
 * What an undo writes.
 *
 * @param revertedCount the objects that get an earlier version
 * @param restoredCount the deleted objects that exist again
 * @param deletedCount the objects that the undone commits had created
 * @param entryCount the entries of maps and counters, without those of indexes
 */
public record UndoSummary(
    int commitCount, int revertedCount, int restoredCount, int deletedCount, long entryCount) {}
