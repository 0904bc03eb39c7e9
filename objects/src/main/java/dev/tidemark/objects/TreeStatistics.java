package dev.tidemark.objects;

/** The shape of a tree that passed its structure check. A lone root has a {@code height} of 1. */
public record TreeStatistics(long entryCount, long nodeCount, int height, long entryBytes) {}
