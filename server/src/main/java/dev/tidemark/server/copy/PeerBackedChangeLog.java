package dev.tidemark.server.copy;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.transport.ControlException;
import dev.tidemark.replication.Member;
import dev.tidemark.server.command.Json;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.storage.ForwardingChangeLog;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A change log that asks the peers for the outcomes that it has discarded. Thread-safe. */
public final class PeerBackedChangeLog extends ForwardingChangeLog {
  /** Takes a {@link Request}, and returns the result of {@link ChangeLog#findCommit}. */
  public static final String COMMAND = "history.outcome";

  private static final Logger LOGGER = LoggerFactory.getLogger(PeerBackedChangeLog.class);

  /** Only a peer that has applied {@code lastTid} may answer, since it might miss the commit. */
  public record Request(CommitId commitId, long lastTid) {}

  private final PeerConnections connections;
  private final Supplier<List<Member>> peers;

  public PeerBackedChangeLog(
      ChangeLog changeLog, PeerConnections connections, Supplier<List<Member>> peers) {
    super(changeLog);
    this.connections = connections;
    this.peers = peers;
  }

  @Override
  public long findCommit(CommitId commitId) {
    long tid = super.findCommit(commitId);
    for (Iterator<Member> remaining = peers.get().iterator(); tid < 0 && remaining.hasNext(); ) {
      tid = askPeer(remaining.next(), new Request(commitId, getLastTid()));
    }
    return tid;
  }

  private long askPeer(Member peer, Request request) {
    try {
      return Json.decode(connections.runCommand(peer, COMMAND, Json.encode(request)), Long.class);
    } catch (ControlException failure) {
      LOGGER.warn(
          "Server {} cannot supply the outcome of {}: {}",
          peer.id(),
          request.commitId(),
          failure.getMessage());
      return -1;
    }
  }
}
