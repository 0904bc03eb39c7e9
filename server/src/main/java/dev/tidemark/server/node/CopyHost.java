package dev.tidemark.server.node;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Version;
import dev.tidemark.replication.DivergedLogException;
import dev.tidemark.replication.Member;
import dev.tidemark.server.copy.CopyPeers;
import dev.tidemark.server.copy.CopyReceiver;
import dev.tidemark.server.copy.CopyRepair;
import dev.tidemark.server.copy.PeerConnections;
import dev.tidemark.server.copy.QuorumVersionFinder;
import dev.tidemark.server.copy.RemoteRepairSource;
import dev.tidemark.server.copy.RepairRequest;
import dev.tidemark.server.copy.StoreDownload;
import dev.tidemark.server.replica.NodeResources;
import dev.tidemark.server.replica.Replica;
import dev.tidemark.server.state.CheckpointCodec;
import dev.tidemark.server.state.FormatLevelException;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.transport.control.ControlException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a store copy needs of the server that receives it. Thread-safe. */
final class CopyHost implements CopyReceiver.Host, AutoCloseable {
  private final NodeResources node;
  private final Supplier<Replica> replica;
  private final RemoteRepairSource repairSource;

  /** {@code replica} has the state that the copy will replace. */
  CopyHost(NodeResources node, Supplier<Replica> replica) {
    this.node = node;
    this.replica = replica;
    repairSource = new RemoteRepairSource(node::createPeerConnections);
  }

  @Override
  public long getAvailableBytes() {
    return node.diskSpace().get().freeBytes()
        - replica.get().getCore().getSpaceLimits().getCommitLimitBytes();
  }

  /** Stops this server if it has commits that the copy lacks, or cannot read the copy's format. */
  @Override
  public ReplicatedState acceptCheckpoint(byte[] checkpoint) throws IOException {
    ReplicatedState ownState = replica.get().getCore().getState();
    try {
      ReplicatedState state = CheckpointCodec.decode(checkpoint);
      node.directory().getFormatGate().enterLevel(state.getFormatLevel());
      if (!state.continuesState(ownState)) {
        throw new DivergedLogException(ownState.getPosition().index());
      }
      return state;
    } catch (FormatLevelException | DivergedLogException failure) {
      node.failureHandler().accept(failure);
      throw failure;
    }
  }

  @Override
  public StoreDownload.@Nullable Base findBase() {
    Replica current = replica.get();
    return StoreDownload.Base.findBase(current.getCore().getState(), current.getStore());
  }

  @Override
  public PeerConnections openBulkConnections(Duration requestTimeout) {
    return node.createBulkConnections(requestTimeout);
  }

  @Override
  public CopyRepair.VersionFinder createVersionFinder(CopyPeers peers) {
    Member self = node.config().getSelf();
    return new QuorumVersionFinder(
        (member, request, expectedBytes) ->
            member.equals(self)
                ? readOwnVersion(request)
                : repairSource.fetchVersion(member, request, expectedBytes),
        self,
        peers);
  }

  private Version readOwnVersion(RepairRequest request) {
    try {
      return replica.get().getRepairResponder().readVersion(request);
    } catch (ControlException | DamagedRecordException | UncheckedIOException failure) {
      // This state applies nothing more, so a repetition cannot succeed.
      throw new ControlException(ErrorCode.DAMAGED_RECORD, String.valueOf(failure.getMessage()));
    }
  }

  @Override
  public void close() {
    repairSource.close();
  }
}
