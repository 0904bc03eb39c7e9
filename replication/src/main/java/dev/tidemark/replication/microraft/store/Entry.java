package dev.tidemark.replication.microraft.store;

import dev.tidemark.replication.Member;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;

/**
 * One entry of the log. Its encoding is the same on disk and on the wire, where the index follows
 * from the position: {@code term:i32 kind:u8 length:i32 payload}.
 */
public record Entry(long index, int term, Kind kind, byte[] payload) {
  private static final int HEADER_BYTES = 9;
  private static final List<Kind> KINDS = List.of(Kind.values());

  /** The order of the constants is part of the format. */
  public enum Kind {
    /** An entry of the state machine. */
    COMMAND,
    /** Starts a term, or verifies the members whose {@link RejoinNonces} it holds. */
    BARRIER,
    /** The complete new membership. */
    MEMBERS
  }

  public static Entry createMembers(long index, int term, List<Member> members) {
    return new Entry(index, term, Kind.MEMBERS, MemberCodec.encodeMembers(members));
  }

  public List<Member> decodeMembers() {
    return MemberCodec.readMembers(Unpooled.wrappedBuffer(payload));
  }

  public int getEncodedBytes() {
    return HEADER_BYTES + payload.length;
  }

  public static void writeEntries(ByteBuf output, List<Entry> entries) {
    output.writeInt(entries.size());
    for (Entry entry : entries) {
      output.writeInt(entry.term).writeByte(KINDS.indexOf(entry.kind));
      output.writeInt(entry.payload.length).writeBytes(entry.payload);
    }
  }

  public static List<Entry> readEntries(ByteBuf input, long firstIndex) {
    int count = input.readInt();
    List<Entry> entries = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int term = input.readInt();
      Kind kind = KINDS.get(input.readByte());
      byte[] payload = ByteBufUtil.getBytes(input.readSlice(input.readInt()));
      entries.add(new Entry(firstIndex + i, term, kind, payload));
    }
    return entries;
  }
}
