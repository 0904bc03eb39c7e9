package dev.tidemark.replication.microraft;

import dev.tidemark.replication.Member;
import io.microraft.RaftEndpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A member as MicroRaft knows it: equal to any other with the same ID. */
record Endpoint(Member member) implements RaftEndpoint {
  /** Stands in where the library requires an endpoint that no member may match. */
  static final Endpoint PLACEHOLDER = forId(Integer.MAX_VALUE);

  /** Returns an endpoint that serves for comparisons only. */
  static Endpoint forId(int id) {
    return new Endpoint(new Member(id, "", "", true));
  }

  static Member getMember(RaftEndpoint endpoint) {
    return ((Endpoint) endpoint).member;
  }

  static List<RaftEndpoint> listAll(List<Member> members) {
    return members.stream().<RaftEndpoint>map(Endpoint::new).toList();
  }

  static List<RaftEndpoint> listVoters(List<Member> members) {
    return listAll(members.stream().filter(Member::voter).toList());
  }

  @Override
  public Object getId() {
    return member.id();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Endpoint endpoint && endpoint.member.id() == member.id();
  }

  @Override
  public int hashCode() {
    return member.id();
  }

  @Override
  public String toString() {
    return "member " + member.id();
  }
}
