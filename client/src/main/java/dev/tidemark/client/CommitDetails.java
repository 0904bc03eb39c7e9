package dev.tidemark.client;

/**
 * What a commit's client recorded with it.
 *
 * @param clientName see {@link TidemarkClientBuilder#name}
 * @param label see {@link Transaction#setLabel}
 * @param metadata see {@link Transaction#setMetadata}; the caller owns the array
 */
public record CommitDetails(long tid, String clientName, String label, byte[] metadata) {}
