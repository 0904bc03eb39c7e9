package dev.tidemark.operations.member;

import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.Member;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Option;

/**
 * The mixin that keeps a recovery from leaving three of four voters, which need no disk markers to
 * elect a primary. They cannot tell the recovery from a power cut.
 */
final class DiscardedVotersOption {
  private static final int MAX_REMAINING_VOTER_COUNT = 2;

  @Option(
      names = "--discarded-voter",
      paramLabel = "ID",
      description =
          "Of four voters, one whose data is destroyed or deleted, so that it never starts again. Repeatable.")
  private Set<Integer> discardedIds = Set.of();

  /**
   * Refuses a recovery after which enough of the old {@code members} could elect a primary.
   *
   * @param recoveredIds the members that the recovery retires or takes into the new cluster
   */
  void checkRemainingVoters(List<Member> members, Set<Integer> recoveredIds) {
    List<Integer> lostIds =
        members.stream()
            .filter(member -> member.voter() && !recoveredIds.contains(member.id()))
            .map(Member::id)
            .toList();
    if (!lostIds.containsAll(discardedIds)) {
      throw new CommandException(
          ExitCode.USAGE,
          "--discarded-voter: expected IDs among the lost voters %s, not %s"
              .formatted(lostIds, discardedIds));
    }
    int missingCount = lostIds.size() - discardedIds.size() - MAX_REMAINING_VOTER_COUNT;
    if (ClusterKind.hasFourVoters(members) && missingCount > 0) {
      throw new CommandException(
          ExitCode.USAGE,
          ("Any three of this cluster's four voters elect a primary when they start, and would be a"
                  + " second cluster. Of the voters %s, name %s whose data is destroyed, or that you"
                  + " have emptied, with --discarded-voter. Nothing was changed")
              .formatted(lostIds, lostIds.size() - MAX_REMAINING_VOTER_COUNT));
    }
  }
}
