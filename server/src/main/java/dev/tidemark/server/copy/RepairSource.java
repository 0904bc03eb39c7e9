package dev.tidemark.server.copy;

import dev.tidemark.protocol.Version;
import dev.tidemark.replication.Member;
import dev.tidemark.transport.control.ControlException;

/** Sends {@link RepairRequest}s. Calls block. */
public interface RepairSource {
  /**
   * Returns the copy that {@code peer} has of a version of about {@code expectedBytes}.
   *
   * @throws ControlException if the peer refuses or does not answer
   */
  Version fetchVersion(Member peer, RepairRequest request, long expectedBytes);
}
