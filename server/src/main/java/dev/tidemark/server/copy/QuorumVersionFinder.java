package dev.tidemark.server.copy;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Version;
import dev.tidemark.replication.Member;
import dev.tidemark.transport.control.ControlException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives a version up only if {@linkplain CopyPeers#hasQuorum a quorum} lacks it. Thread-safe. */
public final class QuorumVersionFinder implements CopyRepair.VersionFinder {
  private final PeerRetries retries = new PeerRetries();
  private final RepairSource source;
  private final CopyPeers peers;
  private final List<Member> members;

  /** Asks {@code receiver} first, whose old state may hold the last intact copy of a record. */
  public QuorumVersionFinder(RepairSource source, Member receiver, CopyPeers peers) {
    this.source = source;
    this.peers = peers;
    members = Stream.concat(Stream.of(receiver), peers.members().stream()).toList();
  }

  /**
   * {@inheritDoc}
   *
   * @throws ControlException if too many members are silent
   */
  @Override
  public synchronized @Nullable Version findVersion(RepairRequest request) {
    Set<Integer> answeredIds = new HashSet<>();
    StringBuilder reasons = new StringBuilder();
    Version version =
        retries.askPeers(members, member -> fetchVersion(member, request, answeredIds), reasons);
    if (version == null && !peers.hasQuorum(answeredIds)) {
      throw new ControlException(
          ErrorCode.UNAVAILABLE,
          "The copy waits for a silent voter, which may have an intact record of object "
              + request.oid()
              + reasons);
    }
    return version;
  }

  private Version fetchVersion(Member member, RepairRequest request, Set<Integer> answeredIds) {
    answeredIds.add(member.id());
    try {
      return source.fetchVersion(member, request, Limits.MAX_OBJECT_BYTES);
    } catch (ControlException failure) {
      if (failure.getCode() == ErrorCode.UNAVAILABLE) {
        answeredIds.remove(member.id());
      }
      throw failure;
    }
  }
}
