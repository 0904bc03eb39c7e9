package dev.tidemark.server.node;

import dev.tidemark.protocol.io.DurableFiles;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.storage.DamagedRecordException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a server whose state is damaged start with none, and fill it from its log or a peer. The
 * damaged files are only moved aside, and are deleted once the server is current again.
 */
final class DamageRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(DamageRecovery.class);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

  private DamageRecovery() {}

  static Replica openReplica(NodeResources node) throws IOException {
    try {
      return new Replica(node);
    } catch (DamagedRecordException damage) {
      moveStateAside(node, String.valueOf(damage.getMessage()));
      return new Replica(node);
    }
  }

  /** Requires a member with data, so that a defect which hits every server never empties all. */
  private static void moveStateAside(NodeResources node, String damage) throws IOException {
    Path state = node.directory().getState().path();
    if (node.fetchStatuses(node.listPeers(), STATUS_TIMEOUT).stream()
        .noneMatch(peer -> peer.lastTid() > 0)) {
      throw new CommandException(
          ExitCode.CORRUPTION,
          "%s is damaged: %s. No other member with data answers, so nothing was changed. Start the other members first, or use 'tidemark restore'"
              .formatted(state, damage));
    }
    DurableFiles.createDirectories(node.directory().getDamagedDirectory());
    Path target = node.directory().getDamagedDirectory().resolve(UUID.randomUUID().toString());
    DurableFiles.moveAtomically(state, target);
    LOGGER.error("Moved the damaged state to {} and starting without it: {}", target, damage);
  }
}
