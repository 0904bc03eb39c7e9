package dev.tidemark.replication.microraft.store;

import dev.tidemark.replication.Member;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The nonce with which each member last rejoined, which tells its current disk from those that it
 * had before. A barrier's payload holds the new ones: {@code (memberId:i32 nonce:i64)*}. A reserved
 * ID holds the switch of the four-voter rule, which so survives purges and manifests too.
 */
public record RejoinNonces(Map<Integer, Long> noncesById) {
  public static final RejoinNonces EMPTY = new RejoinNonces(Map.of());

  /** Stands for a member that has never rejoined. */
  public static final long NO_NONCE = 0;

  static final int BYTES_PER_MEMBER = Integer.BYTES + Long.BYTES;

  private static final int FOUR_VOTER_SWITCH_ID = Integer.MIN_VALUE;

  public RejoinNonces {
    noncesById = Map.copyOf(noncesById);
  }

  /** Returns the content of a barrier that enables or disables the four-voter rule. */
  public static RejoinNonces createFourVoterSwitch(boolean enabled) {
    return new RejoinNonces(Map.of(FOUR_VOTER_SWITCH_ID, enabled ? 1 : NO_NONCE));
  }

  public boolean enablesFourVoterRule() {
    return getNonce(FOUR_VOTER_SWITCH_ID) != NO_NONCE;
  }

  public long getNonce(int memberId) {
    return noncesById.getOrDefault(memberId, NO_NONCE);
  }

  /** Returns the nonces after {@code entry}. */
  public RejoinNonces advanceTo(Entry entry) {
    if (entry.kind() == Entry.Kind.COMMAND) {
      return this;
    }
    Map<Integer, Long> result = new HashMap<>(noncesById);
    if (entry.kind() == Entry.Kind.BARRIER) {
      result.putAll(readFrom(Unpooled.wrappedBuffer(entry.payload())).noncesById);
    } else {
      List<Integer> memberIds = entry.decodeMembers().stream().map(Member::id).toList();
      result.keySet().removeIf(id -> id != FOUR_VOTER_SWITCH_ID && !memberIds.contains(id));
    }
    return new RejoinNonces(result);
  }

  public byte[] encodeNonces() {
    ByteBuf output = Unpooled.buffer();
    new TreeMap<>(noncesById).forEach((id, nonce) -> output.writeInt(id).writeLong(nonce));
    return ByteBufUtil.getBytes(output);
  }

  /** Reads the rest of {@code input}. */
  static RejoinNonces readFrom(ByteBuf input) {
    Map<Integer, Long> result = new HashMap<>();
    while (input.isReadable()) {
      result.put(input.readInt(), input.readLong());
    }
    return new RejoinNonces(result);
  }
}
