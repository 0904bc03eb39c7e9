package dev.tidemark.server.node;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.transport.ControlException;
import dev.tidemark.replication.DivergedLogException;
import dev.tidemark.replication.Member;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.copy.CopyReceiver;
import dev.tidemark.server.copy.RemoteRepairSource;
import dev.tidemark.server.copy.RepairRequest;
import dev.tidemark.server.copy.RepairSource;
import dev.tidemark.server.copy.RepairingStore;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.ChangeLogFiles;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.segment.SegmentObjectStore;
import dev.tidemark.storage.segment.StoreVerifier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
  public void verifyCopy(Path directory, List<Member> peers, Runnable cancellationCheck)
      throws IOException {
    LOGGER.info("Verifying the copy");
    StateDirectory copy = new StateDirectory(directory);
    ReplicatedState ownState = replica.get().getCore().getState();
    if (!copy.readCheckpoint(node.config().get(Settings.DATABASE_ID)).continuesState(ownState)) {
      DivergedLogException failure = new DivergedLogException(ownState.getPosition().index());
      node.failureHandler().accept(failure);
      throw failure;
    }
    var _ = new ChangeLogFiles(copy.getChangesDirectory());
    long[] damagedOids =
        StoreVerifier.inspectStore(copy.getObjectsDirectory(), cancellationCheck).damagedOids();
    if (damagedOids.length == 0) {
      return;
    }
    // This server's own state may hold the last intact copy of a record.
    List<Member> sources =
        Stream.concat(Stream.of(node.config().getSelf()), peers.stream()).toList();
    try (ObjectStore store = SegmentObjectStore.open(copy.getObjectsDirectory());
        RemoteRepairSource remoteSource = new RemoteRepairSource(node::createPeerConnections)) {
      RepairSource source =
          (member, request, expectedBytes) ->
              member.equals(sources.getFirst())
                  ? readOwnVersion(request)
                  : remoteSource.fetchVersion(member, request, expectedBytes);
      ObjectStore repairingStore = new RepairingStore(store, source, () -> sources, () -> {});
      for (long oid : damagedOids) {
        cancellationCheck.run();
        repairObject(repairingStore, oid);
      }
      store.sync();
    }
  }

  private static void repairObject(ObjectStore repairingStore, long oid) {
    try {
      var _ = repairingStore.load(oid, repairingStore.getLastTid());
    } catch (DamagedRecordException damage) {
      LOGGER.error("Object {} stays damaged in the copy: {}", oid, damage.getMessage());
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
