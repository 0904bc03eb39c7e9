package dev.tidemark.server.admin;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.server.command.Json;
import dev.tidemark.storage.StoreReader;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import java.util.Arrays;

/** The command with which a backup has a server repair damaged nodes from its node mirror. */
public final class NodeRepair {
  static final String COMMAND = "repair.nodes";
  private static final int OIDS_PER_REQUEST = 64;

  private NodeRepair() {}

  /** Returns false if one of {@code oids} stays damaged, or {@code server} lacks the command. */
  public static boolean requestRepair(ControlClient server, long[] oids) {
    try {
      for (int start = 0; start < oids.length; start += OIDS_PER_REQUEST) {
        int end = Math.min(oids.length, start + OIDS_PER_REQUEST);
        var _ = server.runCommand(COMMAND, Json.encode(Arrays.copyOfRange(oids, start, end)));
      }
      return true;
    } catch (ControlException refusal) {
      if (refusal.getCode() != ErrorCode.DAMAGED_RECORD
          && refusal.getCode() != ErrorCode.INVALID_REQUEST) {
        throw refusal;
      }
      return false;
    }
  }

  /** A load from {@code mirroredStore} repairs a node, and bypasses the node cache. */
  static void repairNodes(StoreReader mirroredStore, long[] oids) {
    for (long oid : oids) {
      var _ = mirroredStore.load(oid, mirroredStore.getLastTid());
    }
  }
}
