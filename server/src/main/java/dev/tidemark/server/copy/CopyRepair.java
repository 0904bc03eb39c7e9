package dev.tidemark.server.copy;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Version;
import dev.tidemark.replication.Member;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.transport.control.ControlException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repairs the current records of a store copy before it is installed. One thread uses it. */
public final class CopyRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyRepair.class);

  private final RepairSource source;
  private final CopyPeers peers;
  private final ObjectStore repairingStore;

  /** The members that have answered that they cannot supply the current object. */
  private final Set<Integer> answeredIds = new HashSet<>();

  /** Asks {@code receiver} first, whose old state may hold the last intact copy of a record. */
  public CopyRepair(ObjectStore copy, RepairSource source, Member receiver, CopyPeers peers) {
    this.source = source;
    this.peers = peers;
    List<Member> members = Stream.concat(Stream.of(receiver), peers.members().stream()).toList();
    repairingStore = new RepairingStore(copy, this::fetchVersion, () -> members, () -> {});
  }

  /**
   * Repairs the object, or leaves it damaged if {@linkplain CopyPeers#hasQuorum a quorum} lacks it.
   *
   * @throws ControlException if too many members are silent
   */
  public void repairObject(long oid) {
    answeredIds.clear();
    try {
      var _ = repairingStore.load(oid, repairingStore.getLastTid());
    } catch (DamagedRecordException damage) {
      if (!peers.hasQuorum(answeredIds)) {
        throw new ControlException(
            ErrorCode.UNAVAILABLE,
            "The copy waits for a silent voter, which may have an intact record: "
                + damage.getMessage());
      }
      LOGGER.error("Object {} stays damaged in the copy: {}", oid, damage.getMessage());
    }
  }

  private Version fetchVersion(Member member, RepairRequest request, long expectedBytes) {
    answeredIds.add(member.id());
    try {
      return source.fetchVersion(member, request, expectedBytes);
    } catch (ControlException failure) {
      if (failure.getCode() == ErrorCode.UNAVAILABLE) {
        answeredIds.remove(member.id());
      }
      throw failure;
    }
  }
}
