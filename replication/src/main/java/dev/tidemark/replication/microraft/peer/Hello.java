package dev.tidemark.replication.microraft.peer;

import dev.tidemark.replication.Member;
import java.util.List;

/**
 * What a server states about itself at the start of each connection.
 *
 * @param sender the server's ID, and its addresses as its own configuration has them
 * @param processId random for each start of the server
 * @param membersIndex the index of the last membership that it knows as committed, or 0
 * @param members that membership; empty if {@code membersIndex} is 0
 */
public record Hello(Member sender, long processId, long membersIndex, List<Member> members) {
  public Hello {
    members = List.copyOf(members);
  }

  /**
   * Returns whether the server of this hello may exchange messages with {@code peer}. It must be a
   * member at the membership's address, unless it knows a later membership: a server that lags must
   * follow a leader that joined meanwhile. A removed or cloned server knows none.
   */
  public boolean acceptsPeer(Hello peer) {
    return peer.membersIndex > membersIndex || hasMember(peer.sender);
  }

  /** Returns whether {@code peer} knows a committed removal of the server of this hello. */
  public boolean isRemovedAccordingTo(Hello peer) {
    return peer.membersIndex > membersIndex && hasMember(sender) && !peer.hasMember(sender);
  }

  private boolean hasMember(Member server) {
    return members.stream().anyMatch(server::isSameServer);
  }
}
