package dev.tidemark.replication.microraft.peer;

import dev.tidemark.protocol.VersionRange;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.ReplicatedLog;
import dev.tidemark.replication.microraft.peer.DepositMessage.StopNotice;
import dev.tidemark.replication.microraft.peer.DepositMessage.StopReply;
import dev.tidemark.replication.microraft.peer.DepositMessage.WithdrawalReply;
import dev.tidemark.replication.microraft.peer.DepositMessage.WithdrawalRequest;
import dev.tidemark.replication.microraft.peer.DepositMessage.WitnessReply;
import dev.tidemark.replication.microraft.peer.DepositMessage.WitnessRequest;
import dev.tidemark.replication.microraft.peer.PeerMessage.*;
import dev.tidemark.replication.microraft.peer.PeerMessage.Health;
import dev.tidemark.replication.microraft.store.Batch;
import dev.tidemark.replication.microraft.store.CommitPoint;
import dev.tidemark.replication.microraft.store.MemberCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The wire format between servers. Each side's first frame is its hello.
 *
 * <pre>
 * frame:   length:i32 crc32c:i32 body      length counts the checksum and the body
 * hello:   magic:i32 maxVersion:i32 clusterId:uuid member minVersion:i32 processId:i64
 *          membersIndex:i64 members targetId:i32
 * message: type:u8 term:i32 fields
 * </pre>
 *
 * A hello keeps its layout up to {@code minVersion} in every version. A receiver ignores the bytes
 * after the fields that it knows, where later releases put tagged fields.
 */
final class PeerCodec {
  private static final int MAGIC = 0x544d5250; // "TMRP"

  /** The versions of the messages between peers. Stored formats have their own levels. */
  private static final VersionRange SUPPORTED_VERSIONS = new VersionRange(3, 3);

  /** The hello of version 1 has no {@code minVersion}. */
  private static final int FIRST_VERSION_WITH_RANGE = 2;

  private static final int NO_TARGET_ID = -1;

  private static final int FRAME_HEADER_BYTES = 8;
  private static final int MAX_FRAME_BYTES = 2 * ReplicatedLog.MAX_ENTRY_BYTES;
  private static final int MAX_FIELD_BYTES = 80;

  private static final int APPEND = 1;
  private static final int MANIFEST = 2;
  private static final int APPEND_REPLY = 3;
  private static final int VOTE_REQUEST = 4;
  private static final int VOTE_REPLY = 5;
  private static final int TIMEOUT_NOW = 6;
  private static final int STOP_NOTICE = 7;
  private static final int STOP_REPLY = 8;
  private static final int WITHDRAWAL_REQUEST = 9;
  private static final int WITHDRAWAL_REPLY = 10;
  private static final int WITNESS_REPLY = 11;

  /**
   * Makes a withdrawal request a {@link WitnessRequest}. Release 0.4 refuses to return this token,
   * whereas an unknown type would close its connection.
   */
  private static final long WITNESS_TOKEN = 0;

  private PeerCodec() {}

  static LengthFieldBasedFrameDecoder createFrameDecoder() {
    return new LengthFieldBasedFrameDecoder(MAX_FRAME_BYTES, 0, 4, 0, 4);
  }

  /** {@code target} is the member that the sender has dialed, or null if it accepted. */
  static ByteBuf encodeHello(
      ByteBufAllocator allocator, UUID clusterId, Hello hello, @Nullable Member target) {
    ByteBuf frame = allocator.ioBuffer().writerIndex(FRAME_HEADER_BYTES);
    frame.writeInt(MAGIC).writeInt(SUPPORTED_VERSIONS.max());
    frame.writeLong(clusterId.getMostSignificantBits());
    frame.writeLong(clusterId.getLeastSignificantBits());
    MemberCodec.writeMember(frame, hello.sender());
    frame
        .writeInt(SUPPORTED_VERSIONS.min())
        .writeLong(hello.processId())
        .writeLong(hello.membersIndex());
    frame.writeBytes(MemberCodec.encodeMembers(hello.members()));
    return finishFrame(frame.writeInt(target == null ? NO_TARGET_ID : target.id()));
  }

  /** Checks the ID that follows a decoded hello in {@code frame}. */
  static void checkHelloTarget(ByteBuf frame, int selfId) {
    int targetId = frame.readInt();
    if (targetId != NO_TARGET_ID && targetId != selfId) {
      throw new CorruptedFrameException(
          "The peer dialed member %s, whose address leads to member %s"
              .formatted(targetId, selfId));
    }
  }

  static Hello decodeHello(ByteBuf frame, UUID clusterId) {
    verifyChecksum(frame);
    if (frame.readInt() != MAGIC) {
      throw new CorruptedFrameException("The peer is not a Tidemark server");
    }
    int maxVersion = frame.readInt();
    if (maxVersion < FIRST_VERSION_WITH_RANGE) {
      checkVersions(new VersionRange(maxVersion, maxVersion));
    }
    UUID peerClusterId = new UUID(frame.readLong(), frame.readLong());
    if (!peerClusterId.equals(clusterId)) {
      throw new CorruptedFrameException(
          "The peer belongs to cluster " + peerClusterId + ", this server to cluster " + clusterId);
    }
    Member sender = MemberCodec.readMember(frame);
    checkVersions(new VersionRange(frame.readInt(), maxVersion));
    return new Hello(sender, frame.readLong(), frame.readLong(), MemberCodec.readMembers(frame));
  }

  static ByteBuf encodeMessage(ByteBufAllocator allocator, PeerMessage message) {
    int batchBytes = message instanceof Append append ? append.batch().getEncodedBytes() : 0;
    ByteBuf frame =
        allocator.ioBuffer(MAX_FIELD_BYTES + batchBytes).writerIndex(FRAME_HEADER_BYTES);
    switch (message) {
      case Append(
              int term,
              long generation,
              long serial,
              boolean degraded,
              Admission admission,
              Batch batch,
              long unanimousIndex,
              long leaderDurableIndex) -> {
        frame
            .writeByte(APPEND)
            .writeInt(term)
            .writeLong(generation)
            .writeLong(serial)
            .writeBoolean(degraded);
        batch.writeTo(frame.writeLong(admission.nonce()).writeLong(admission.index()));
        frame.writeLong(unanimousIndex).writeLong(leaderDurableIndex);
      }
      case Manifest(int term, long generation, CommitPoint point) ->
          point.writeTo(frame.writeByte(MANIFEST).writeInt(term).writeLong(generation));
      case AppendReply reply -> {
        frame.writeByte(APPEND_REPLY).writeInt(reply.term()).writeLong(reply.generation());
        frame.writeBoolean(reply.accepted()).writeLong(reply.index());
        frame
            .writeLong(reply.stateIndex())
            .writeLong(reply.appliedIndex())
            .writeLong(reply.nonce())
            .writeLong(reply.serial());
        Health health = reply.health();
        frame
            .writeBoolean(health.cannotUsePrimary())
            .writeBoolean(health.lacksDiskSpace())
            .writeBoolean(health.losesPackets())
            .writeBoolean(health.suspect())
            .writeInt(health.writeMicros());
        frame.writeInt(health.applyMicros()).writeBoolean(health.degraded());
      }
      case VoteRequest request -> {
        frame.writeByte(VOTE_REQUEST).writeInt(request.term());
        frame.writeBoolean(request.preVote()).writeBoolean(request.sticky());
        frame.writeInt(request.lastTerm()).writeLong(request.lastIndex());
        frame.writeLong(request.loggedNonce()).writeLong(request.assignedNonce());
        frame.writeLong(request.assigneeProcessId()).writeLong(request.unanimousIndex());
        frame.writeBoolean(request.exemptsReplica());
      }
      case VoteReply(
              int term,
              boolean preVote,
              boolean granted,
              long nonce,
              long processId,
              boolean emptyLog,
              long unanimousIndex) -> {
        frame.writeByte(VOTE_REPLY).writeInt(term);
        frame.writeBoolean(preVote).writeBoolean(granted).writeLong(nonce).writeLong(processId);
        frame.writeBoolean(emptyLog).writeLong(unanimousIndex);
      }
      case TimeoutNow(int term, int lastTerm, long lastIndex, Map<Integer, Long> processIds) -> {
        frame.writeByte(TIMEOUT_NOW).writeInt(term).writeInt(lastTerm).writeLong(lastIndex);
        frame.writeShort(processIds.size());
        new TreeMap<>(processIds)
            .forEach((id, processId) -> frame.writeInt(id).writeLong(processId));
      }
      case StopNotice(long token) -> frame.writeByte(STOP_NOTICE).writeInt(0).writeLong(token);
      case StopReply(boolean holdsToken, boolean stopping, boolean stalled) -> {
        frame.writeByte(STOP_REPLY).writeInt(0);
        frame.writeBoolean(holdsToken).writeBoolean(stopping).writeBoolean(stalled);
      }
      case WitnessRequest(long nonce) ->
          frame.writeByte(WITHDRAWAL_REQUEST).writeInt(0).writeLong(WITNESS_TOKEN).writeLong(nonce);
      case WitnessReply(long nonce, boolean verifiedVoter) ->
          frame.writeByte(WITNESS_REPLY).writeInt(0).writeLong(nonce).writeBoolean(verifiedVoter);
      case WithdrawalRequest(long token, long processId) ->
          frame.writeByte(WITHDRAWAL_REQUEST).writeInt(0).writeLong(token).writeLong(processId);
      case WithdrawalReply(boolean returned) ->
          frame.writeByte(WITHDRAWAL_REPLY).writeInt(0).writeBoolean(returned);
    }
    return finishFrame(frame);
  }

  static PeerMessage decodeMessage(ByteBuf frame) {
    verifyChecksum(frame);
    int type = frame.readByte();
    int term = frame.readInt();
    return switch (type) {
      case APPEND ->
          new Append(
              term,
              frame.readLong(),
              frame.readLong(),
              frame.readBoolean(),
              new Admission(frame.readLong(), frame.readLong()),
              Batch.readFrom(frame),
              frame.readLong(),
              frame.isReadable() ? frame.readLong() : 0);
      case MANIFEST -> new Manifest(term, frame.readLong(), CommitPoint.readFrom(frame));
      case APPEND_REPLY ->
          new AppendReply(
              term,
              frame.readLong(),
              frame.readBoolean(),
              frame.readLong(),
              frame.readLong(),
              frame.readLong(),
              frame.readLong(),
              frame.readLong(),
              new Health(
                  frame.readBoolean(),
                  frame.readBoolean(),
                  frame.readBoolean(),
                  frame.readBoolean(),
                  frame.readInt(),
                  frame.readInt(),
                  frame.readBoolean()));
      case VOTE_REQUEST ->
          new VoteRequest(
              term,
              frame.readBoolean(),
              frame.readBoolean(),
              frame.readInt(),
              frame.readLong(),
              frame.readLong(),
              frame.readLong(),
              frame.readLong(),
              frame.readLong(),
              frame.readBoolean());
      case VOTE_REPLY ->
          new VoteReply(
              term,
              frame.readBoolean(),
              frame.readBoolean(),
              frame.readLong(),
              frame.readLong(),
              frame.readBoolean(),
              frame.readLong());
      case TIMEOUT_NOW ->
          new TimeoutNow(term, frame.readInt(), frame.readLong(), readProcessIds(frame));
      case STOP_NOTICE -> new StopNotice(frame.readLong());
      // Release 0.4 omits the last field.
      case STOP_REPLY ->
          new StopReply(
              frame.readBoolean(), frame.readBoolean(), frame.isReadable() && frame.readBoolean());
      case WITHDRAWAL_REQUEST -> {
        long token = frame.readLong();
        yield token == WITNESS_TOKEN
            ? new WitnessRequest(frame.readLong())
            : new WithdrawalRequest(token, frame.readLong());
      }
      case WITNESS_REPLY -> new WitnessReply(frame.readLong(), frame.readBoolean());
      case WITHDRAWAL_REPLY -> new WithdrawalReply(frame.readBoolean());
      default -> throw new CorruptedFrameException("Unknown message type " + type);
    };
  }

  private static Map<Integer, Long> readProcessIds(ByteBuf frame) {
    Map<Integer, Long> processIds = new HashMap<>();
    for (int count = frame.readUnsignedShort(); count > 0; count--) {
      processIds.put(frame.readInt(), frame.readLong());
    }
    return processIds;
  }

  private static void checkVersions(VersionRange remote) {
    String mismatch = SUPPORTED_VERSIONS.findMismatch(remote);
    if (mismatch != null) {
      throw new CorruptedFrameException(mismatch);
    }
  }

  private static ByteBuf finishFrame(ByteBuf frame) {
    int end = frame.writerIndex();
    return frame.setInt(0, end - 4).setInt(4, computeChecksum(frame, FRAME_HEADER_BYTES, end));
  }

  private static void verifyChecksum(ByteBuf frame) {
    if (frame.readInt() != computeChecksum(frame, frame.readerIndex(), frame.writerIndex())) {
      throw new CorruptedFrameException("A frame failed its checksum");
    }
  }

  private static int computeChecksum(ByteBuf frame, int start, int end) {
    CRC32C checksum = new CRC32C();
    checksum.update(frame.nioBuffer(start, end - start));
    return (int) checksum.getValue();
  }
}
