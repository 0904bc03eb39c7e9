package dev.tidemark.operations.member;

import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.Member;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.status.ServerStatus;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change that can be applied again to a membership that already has a part of it.
 *
 * @param added the read replica to add, or the member to make a voter
 */
record MemberChange(@Nullable Member added, List<Member> removed) {
  List<Member> applyTo(List<Member> members) {
    List<Member> result = new ArrayList<>(members);
    result.removeIf(member -> removesMember(member.id()));
    if (added != null) {
      result.replaceAll(member -> member.isSameServer(added) ? added : member);
      if (!result.contains(added)) {
        if (added.voter()) {
          throw new CommandException(
              ExitCode.USAGE,
              "Server " + added.id() + " was removed meanwhile, and cannot be promoted");
        }
        result.add(added);
      }
    }
    return result;
  }

  boolean removesMember(int memberId) {
    return removed.stream().anyMatch(member -> member.id() == memberId);
  }

  boolean changesVoters() {
    return (added != null && added.voter()) || removed.stream().anyMatch(Member::voter);
  }

  /** Refuses a change of {@code members} that their cluster's kind does not allow. */
  void checkAllowed(List<Member> members) {
    if (ClusterKind.STANDALONE.allowsMembers(members)) {
      throw new CommandException(
          ExitCode.USAGE,
          "A standalone server has no other members. To make a replicated cluster of its data,"
              + " stop it and run 'tidemark member convert'");
    }
    if (added != null) {
      checkAddressesAreUnused(added, applyTo(members));
    }
    if (!ClusterKind.REPLICATED.allowsMembers(applyTo(members))) {
      throw new CommandException(
          ExitCode.USAGE,
          ("A replicated cluster needs at least %s voters. Use 'tidemark member add' and then"
                  + " 'tidemark member replace'")
              .formatted(ClusterKind.MIN_VOTER_COUNT));
    }
  }

  private static void checkAddressesAreUnused(Member added, List<Member> members) {
    for (Member other : members) {
      for (String address : List.of(added.clientAddress(), added.peerAddress())) {
        if (other.id() != added.id()
            && List.of(other.clientAddress(), other.peerAddress()).contains(address)) {
          throw new CommandException(
              ExitCode.USAGE,
              "Server %s already has the address %s. Choose another address, or remove that server first"
                  .formatted(other.id(), address));
        }
      }
    }
  }

  /** Refuses to remove a server that has history which no remaining member has. */
  void checkKeepsHistory(ClusterView view) {
    List<ServerStatus> remaining =
        view.statuses().values().stream()
            .filter(status -> !removesMember(status.memberId()))
            .toList();
    for (ServerStatus status : view.statuses().values()) {
      if (removesMember(status.memberId()) && status.hasOnlyCopyOfHistory(remaining)) {
        throw new CommandException(
            ExitCode.UNAVAILABLE,
            ("Server %s has history that no remaining member has. Let another member copy the store"
                    + " again, with an empty data directory, or drop that history with 'tidemark"
                    + " history trim'; nothing was changed")
                .formatted(status.memberId()));
      }
    }
  }

  /** Refuses a change after which no majority of the voters would have room for commits. */
  void checkKeepsDiskSpace(ClusterView view) {
    List<Integer> voterIds =
        applyTo(view.getMembers()).stream().filter(Member::voter).map(Member::id).toList();
    view.checkKeepsDiskSpace("Nothing was changed", voterIds, voterIds);
  }

  /** Returns the voters of {@code view} that stay and do not serve. */
  List<Integer> listUnavailableVoterIds(ClusterView view) {
    return view.getMembers().stream()
        .filter(member -> member.voter() && !removesMember(member.id()))
        .map(Member::id)
        .filter(memberId -> !view.isServing(memberId))
        .toList();
  }
}
