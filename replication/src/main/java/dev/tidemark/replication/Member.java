package dev.tidemark.replication;

/**
 * One server of the cluster.
 *
 * @param clientAddress the {@code host:port} for clients, operators and forwarded commits
 * @param peerAddress the {@code host:port} of the replicated log
 * @param voter false for a read replica
 */
public record Member(int id, String clientAddress, String peerAddress, boolean voter) {
  public Member toVoter() {
    return new Member(id, clientAddress, peerAddress, true);
  }

  /** Returns whether {@code other} has the same ID and addresses, whatever its role. */
  public boolean isSameServer(Member other) {
    return id == other.id
        && clientAddress.equals(other.clientAddress)
        && peerAddress.equals(other.peerAddress);
  }
}
