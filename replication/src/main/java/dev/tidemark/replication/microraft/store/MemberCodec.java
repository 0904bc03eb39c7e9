package dev.tidemark.replication.microraft.store;

import dev.tidemark.replication.Member;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;

/** Encodes members for log entries, segment headers and the peer handshake. */
public final class MemberCodec {
  /** The limit for {@link #getStoredBytes}: a membership must fit in a segment header. */
  public static final int MAX_MEMBERS_BYTES = 3_900;

  private MemberCodec() {}

  public static byte[] encodeMembers(List<Member> members) {
    ByteBuf output = Unpooled.buffer().writeShort(members.size());
    members.forEach(member -> writeMember(output, member));
    return ByteBufUtil.getBytes(output);
  }

  /** Returns the size of a membership with its {@link RejoinNonces}. */
  public static int getStoredBytes(List<Member> members) {
    return encodeMembers(members).length + members.size() * RejoinNonces.BYTES_PER_MEMBER;
  }

  public static List<Member> readMembers(ByteBuf input) {
    return Stream.generate(() -> readMember(input)).limit(input.readUnsignedShort()).toList();
  }

  public static void writeMember(ByteBuf output, Member member) {
    output.writeInt(member.id());
    writeString(output, member.clientAddress());
    writeString(output, member.peerAddress());
    output.writeBoolean(member.voter());
  }

  public static Member readMember(ByteBuf input) {
    return new Member(input.readInt(), readString(input), readString(input), input.readBoolean());
  }

  private static void writeString(ByteBuf output, String value) {
    byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
    output.writeShort(bytes.length).writeBytes(bytes);
  }

  private static String readString(ByteBuf input) {
    return input.readString(input.readUnsignedShort(), StandardCharsets.UTF_8);
  }
}
