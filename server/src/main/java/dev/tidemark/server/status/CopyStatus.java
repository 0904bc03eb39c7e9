package dev.tidemark.server.status;

import dev.tidemark.base.ProgressMeter;

/** A store copy that a server is receiving from the member {@code sourceId}. */
public record CopyStatus(int sourceId, ProgressMeter.Reading progress) {}
