package dev.tidemark.replication.microraft.store;

/**
 * Replaces the marker of a server that has stopped: the disk is the one last written if the peer
 * {@code holderId} returns {@code token}, and the log reaches {@code logWriteCounter}.
 *
 * @param unanimousIndex see {@link DurableLog#getUnanimousIndex}
 */
public record Deposit(int holderId, long token, long logWriteCounter, long unanimousIndex) {}
