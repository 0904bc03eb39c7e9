package dev.tidemark.protocol;

import java.util.UUID;

/** A server of the cluster {@code clusterId}, which a forced recovery has retired. */
public record RetiredServer(UUID clusterId, String clientAddress) {}
