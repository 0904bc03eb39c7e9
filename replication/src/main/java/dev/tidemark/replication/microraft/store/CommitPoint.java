package dev.tidemark.replication.microraft.store;

import dev.tidemark.replication.Member;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * A committed position with the membership in force there: all that Raft needs to know about the
 * entries up to {@code index}.
 *
 * @param membersIndex the index of the entry that established {@code members}
 */
public record CommitPoint(
    long index, int term, long membersIndex, List<Member> members, RejoinNonces nonces) {
  /** The start of a log that has not yet heard from its cluster. */
  public static final CommitPoint EMPTY = new CommitPoint(0, 0, 0, List.of(), RejoinNonces.EMPTY);

  /** The index at which a new cluster's log starts. No command has this or a lower index. */
  public static final long FOUNDING_INDEX = 1;

  /** The term of a new cluster's founding point. Every leader has a higher one. */
  public static final int FOUNDING_TERM = 1;

  CommitPoint advanceTo(Entry entry) {
    return entry.kind() == Entry.Kind.MEMBERS
        ? new CommitPoint(
            entry.index(),
            entry.term(),
            entry.index(),
            entry.decodeMembers(),
            nonces.advanceTo(entry))
        : new CommitPoint(
            entry.index(), entry.term(), membersIndex, members, nonces.advanceTo(entry));
  }

  public void writeTo(ByteBuf output) {
    output.writeLong(index).writeInt(term).writeLong(membersIndex);
    output.writeBytes(MemberCodec.encodeMembers(members)).writeBytes(nonces.encodeNonces());
  }

  /** Reads the rest of {@code input}. */
  public static CommitPoint readFrom(ByteBuf input) {
    return new CommitPoint(
        input.readLong(),
        input.readInt(),
        input.readLong(),
        MemberCodec.readMembers(input),
        RejoinNonces.readFrom(input));
  }
}
