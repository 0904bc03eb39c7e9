package dev.tidemark.server.context;

/** The size of the data directory's filesystem. */
public record DiskSpace(long freeBytes, long totalBytes) {}
