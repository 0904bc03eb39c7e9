package dev.tidemark.server.node;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Version;
import dev.tidemark.replication.DivergedLogException;
import dev.tidemark.replication.Member;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.copy.CopyPeers;
import dev.tidemark.server.copy.CopyReceiver;
import dev.tidemark.server.copy.CopyRepair;
import dev.tidemark.server.copy.RemoteRepairSource;
import dev.tidemark.server.copy.RepairRequest;
import dev.tidemark.server.copy.RepairSource;
import dev.tidemark.server.directory.StateDirectory;
import dev.tidemark.server.replica.NodeResources;
import dev.tidemark.server.replica.Replica;
import dev.tidemark.server.state.FormatLevelException;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.ChangeLogFiles;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.segment.SegmentObjectStore;
import dev.tidemark.storage.segment.StoreVerifier;
import dev.tidemark.transport.control.ControlException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a store copy from spreading the damage of its source, and from replacing commits that it
 * lacks. A record that no server can supply stays damaged in the copy, since a refusal would block
 * every replacement of a member.
 */
final class CopyVerifier implements CopyReceiver.Verifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyVerifier.class);

  private final NodeResources node;
  private final Supplier<Replica> replica;

  /** {@code replica} has the state that the copy will replace. */
  CopyVerifier(NodeResources node, Supplier<Replica> replica) {
    this.node = node;
    this.replica = replica;
  }

  @Override
  public long verifyCopy(Path directory, CopyPeers peers, Runnable cancellationCheck)
      throws IOException {
    LOGGER.info("Verifying the copy");
    StateDirectory copy = new StateDirectory(directory);
    ReplicatedState ownState = replica.get().getCore().getState();
    ReplicatedState checkpoint = readCheckpoint(copy);
    if (!checkpoint.continuesState(ownState)) {
      DivergedLogException failure = new DivergedLogException(ownState.getPosition().index());
      node.failureHandler().accept(failure);
      throw failure;
    }
    long horizonTid = checkpoint.getHorizonTid();
    long changeDamageTid = new ChangeLogFiles(copy.getChangesDirectory()).findDamageTid(horizonTid);
    StoreVerifier.Report report =
        StoreVerifier.inspectStore(copy.getObjectsDirectory(), horizonTid, cancellationCheck);
    if (report.damagedOids().length > 0) {
      repairObjects(copy, report.damagedOids(), peers, cancellationCheck);
    }
    return Math.max(changeDamageTid, report.historyDamageTid());
  }

  /** Stops this server if it cannot read the copy, since every other source has the same level. */
  private ReplicatedState readCheckpoint(StateDirectory copy) throws IOException {
    try {
      ReplicatedState checkpoint = copy.readCheckpoint(node.config().get(Settings.DATABASE_ID));
      node.directory().getFormatGate().enterLevel(checkpoint.getFormatLevel());
      return checkpoint;
    } catch (FormatLevelException failure) {
      node.failureHandler().accept(failure);
      throw failure;
    }
  }

  private void repairObjects(
      StateDirectory copy, long[] oids, CopyPeers peers, Runnable cancellationCheck) {
    Member self = node.config().getSelf();
    try (ObjectStore store = SegmentObjectStore.open(copy.getObjectsDirectory());
        RemoteRepairSource remoteSource = new RemoteRepairSource(node::createPeerConnections)) {
      RepairSource source =
          (member, request, expectedBytes) ->
              member.equals(self)
                  ? readOwnVersion(request)
                  : remoteSource.fetchVersion(member, request, expectedBytes);
      CopyRepair repair = new CopyRepair(store, source, self, peers);
      for (long oid : oids) {
        cancellationCheck.run();
        repair.repairObject(oid);
      }
      store.sync();
    }
  }

  private Version readOwnVersion(RepairRequest request) {
    try {
      return replica.get().readVersion(request);
    } catch (ControlException | DamagedRecordException | UncheckedIOException failure) {
      // This state applies nothing more, so a repetition cannot succeed.
      throw new ControlException(ErrorCode.DAMAGED_RECORD, String.valueOf(failure.getMessage()));
    }
  }
}
