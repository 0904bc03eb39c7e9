package dev.tidemark.server;

/** The size of the data directory's filesystem. */
public record DiskSpace(long freeBytes, long totalBytes) {}
