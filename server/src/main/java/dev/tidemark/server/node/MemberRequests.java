package dev.tidemark.server.node;

import dev.tidemark.replication.Member;
import java.util.List;

/** The commands behind {@code tidemark member}, and their JSON bodies. Replies are empty. */
public final class MemberRequests {
  public static final String CHANGE_COMMAND = "member.change";
  public static final String TRANSFER_COMMAND = "member.transfer";
  public static final String DRAIN_COMMAND = "member.drain";

  /** Asks the primary to replace the membership, provided that it is still {@code expected}. */
  public record Change(List<Member> expected, List<Member> members) {}

  /** Asks the primary to hand its role to a voter. */
  public record Transfer(int memberId) {}

  /** Asks a server to send its clients and its primary role to others, or to take clients again. */
  public record Drain(boolean draining) {}

  private MemberRequests() {}
}
