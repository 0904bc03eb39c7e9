package dev.tidemark.client;

/**
 * The current objects on one server, without their history.
 *
 * @param objectCount without blobs and the nodes of maps
 * @param sizeBytes as stored, with blobs and nodes, rounded up by at most 3%
 */
public record DatabaseSize(long objectCount, long sizeBytes) {}
