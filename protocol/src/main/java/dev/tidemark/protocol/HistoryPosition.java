package dev.tidemark.protocol;

import java.util.UUID;

/** A TID in one particular history. {@code epochId} names the epoch that contains {@code tid}. */
public record HistoryPosition(UUID databaseId, UUID epochId, long tid) {}
