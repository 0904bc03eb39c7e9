package dev.tidemark.client.session;

/** A TID that the watermark covered under a valid lease, in the given generation. */
public record SnapshotPoint(Generation generation, long tid) {}
