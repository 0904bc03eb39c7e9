package dev.tidemark.server.state;

import java.util.UUID;

/**
 * One primary term, or the start of a cluster that was made from existing data.
 *
 * @param previousTid the last TID of the preceding epoch
 * @param startTid the TID of the record that starts this epoch
 */
public record Epoch(UUID id, long previousTid, long startTid) {}
