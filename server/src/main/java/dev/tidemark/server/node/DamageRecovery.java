package dev.tidemark.server.node;

import dev.tidemark.base.io.Disk;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.Failures;
import dev.tidemark.server.directory.DeletedFiles;
import dev.tidemark.server.directory.StateDirectory;
import dev.tidemark.server.replica.NodeResources;
import dev.tidemark.server.replica.Replica;
import dev.tidemark.storage.DamagedRecordException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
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
    Path report = node.directory().getState().getDamageReportFile();
    Disk disk = node.directory().getState().disk();
    if (disk.fileExists(report)) {
      if (hasPeerWithData(node)) {
        quarantineState(node, new String(disk.readFile(report), StandardCharsets.UTF_8));
      } else {
        // The state may serve until the damage is met again, which is better than not starting.
        disk.deleteFile(report);
      }
    }
    try {
      return new Replica(node);
    } catch (DamagedRecordException damage) {
      if (!hasPeerWithData(node)) {
        throw new CommandException(
            ExitCode.CORRUPTION,
            "%s is damaged: %s. No other member with data answers, so nothing was changed. Start the other members first, or use 'tidemark restore'"
                .formatted(node.directory().getState().path(), damage.getMessage()));
      }
      quarantineState(node, String.valueOf(damage.getMessage()));
      return new Replica(node);
    }
  }

  /**
   * If damage caused {@code failure}, has the next start replace the state instead of meeting it
   * again. Also saves deleted files, which a server without peers needs.
   */
  static void recordDamage(StateDirectory state, Throwable failure) {
    CommandException expected = Failures.classify(failure);
    if (expected != null && expected.getExitCode() == ExitCode.CORRUPTION) {
      try {
        state
            .disk()
            .replaceFile(
                state.getDamageReportFile(),
                String.valueOf(expected.getMessage()).getBytes(StandardCharsets.UTF_8));
        DeletedFiles.restoreOpenFiles(state.getObjectsDirectory());
      } catch (IOException writeFailure) {
        failure.addSuppressed(writeFailure);
      }
    }
  }

  /** A precondition for replacing a state, so that a defect in every server never empties all. */
  private static boolean hasPeerWithData(NodeResources node) {
    return node.fetchStatuses(node.listPeers(), STATUS_TIMEOUT).stream()
        .anyMatch(peer -> peer.lastTid() > 0);
  }

  private static void quarantineState(NodeResources node, String damage) throws IOException {
    Path state = node.directory().getState().path();
    Disk disk = node.directory().getState().disk();
    disk.createDirectories(node.directory().getDamagedDirectory());
    Path target = node.directory().getDamagedDirectory().resolve(UUID.randomUUID().toString());
    disk.renameDurably(state, target);
    LOGGER.error("Moved the damaged state to {} and starting without it: {}", target, damage);
  }
}
