package dev.tidemark.operations.member;

import dev.tidemark.replication.Member;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The voters of a cluster that is recovered in place. Survivors derive the same ones from the same
 * addresses, in any order, unless one has missed an addition, which the elected log corrects.
 *
 * @param members the former members with their IDs and peer addresses, and then the new servers
 * @param newMembers the servers that start empty
 */
record SurvivingVoters(List<Member> members, List<Member> newMembers) {
  /**
   * Finds the client addresses of {@code listed} among {@code formerMembers}.
   *
   * @throws CommandException unless the former members in the result are a majority with {@code
   *     self}
   */
  static SurvivingVoters selectVoters(
      List<Member> listed, List<Member> formerMembers, Member self) {
    List<Member> members = new ArrayList<>();
    List<Member> unknown = new ArrayList<>();
    for (Member candidate : listed) {
      formerMembers.stream()
          .filter(member -> member.clientAddress().equals(candidate.clientAddress()))
          .findFirst()
          .ifPresentOrElse(member -> members.add(member.toVoter()), () -> unknown.add(candidate));
    }
    if (members.stream().noneMatch(self::isSameServer)) {
      throw new CommandException(
          ExitCode.USAGE,
          "--servers must include this server's address %s, unless --directory names a new cluster"
              .formatted(self.clientAddress()));
    }
    if (2 * members.size() <= listed.size()) {
      throw new CommandException(
          ExitCode.USAGE,
          "--servers: a majority must be survivors, but %s are no members according to this server. If it has missed their addition, copy their [[members]] into its configuration. Otherwise use --directory, or recover a standalone server and convert it"
              .formatted(unknown.stream().map(Member::clientAddress).toList()));
    }
    members.sort(Comparator.comparingInt(Member::id));
    unknown.sort(Comparator.comparing(Member::clientAddress));
    int survivorCount = members.size();
    for (Member server : unknown) {
      members.add(
          new Member(
              members.getLast().id() + 1, server.clientAddress(), server.peerAddress(), true));
    }
    return new SurvivingVoters(members, members.subList(survivorCount, members.size()));
  }

  String describeMembers() {
    return members.stream()
        .map(
            member ->
                "%s (%s, %s)"
                    .formatted(
                        member.id(),
                        member.clientAddress(),
                        newMembers.contains(member) ? "new and empty" : "survivor"))
        .collect(Collectors.joining(", ", "The new cluster's voters are ", "."));
  }

  Set<Integer> listSurvivorIds() {
    return members.stream()
        .filter(member -> !newMembers.contains(member))
        .map(Member::id)
        .collect(Collectors.toSet());
  }
}
