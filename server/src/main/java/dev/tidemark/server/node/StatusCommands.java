package dev.tidemark.server.node;

import dev.tidemark.protocol.ProductVersion;
import dev.tidemark.server.ServerCore;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.context.DiskSpace;
import dev.tidemark.server.replica.AdminCommands;
import dev.tidemark.server.replica.NodeResources;
import dev.tidemark.server.replica.Replica;
import dev.tidemark.server.site.SiteMonitor;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.server.status.CopyStatus;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.transport.tls.Role;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers the commands behind {@code tidemark status}. Thread-safe. */
final class StatusCommands {
  private static final int MAX_CONTENDED_OBJECTS = 20;

  private final NodeResources node;
  private final Supplier<Replica> replica;
  private final SiteMonitor sites;
  private final Supplier<@Nullable CopyStatus> copyStatus;
  private final long startNanos = System.nanoTime();

  StatusCommands(
      NodeResources node,
      Supplier<Replica> replica,
      SiteMonitor sites,
      Supplier<@Nullable CopyStatus> copyStatus) {
    this.copyStatus = copyStatus;
    this.sites = sites;
    this.node = node;
    this.replica = replica;
  }

  void register() {
    AdminCommands commands = node.adminCommands();
    commands.register(ServerStatus.COMMAND, Role.READ, _ -> Json.encode(getStatus()));
    commands.register(
        ServerStatus.CLIENTS_COMMAND,
        Role.ADMIN,
        _ -> Json.encode(replica.get().getCore().getClients().get(10, TimeUnit.SECONDS)));
    commands.register(
        ServerStatus.DISCONNECT_COMMAND,
        Role.ADMIN,
        body ->
            Json.encode(
                replica
                    .get()
                    .getCore()
                    .disconnectClients(new String(body, StandardCharsets.UTF_8))
                    .get(10, TimeUnit.SECONDS)));
    commands.register(
        ServerStatus.CONFLICTS_COMMAND,
        Role.ADMIN,
        _ ->
            Json.encode(
                replica.get().getCore().getConflicts().getMostContended(MAX_CONTENDED_OBJECTS)));
  }

  ServerStatus getStatus() {
    Replica current = replica.get();
    ServerCore core = current.getCore();
    ReplicatedState state = core.getState();
    DiskSpace disk = node.diskSpace().get();
    long floorTid = current.getStore().getHistoryFloorTid();
    return new ServerStatus(
        node.config().getSelf().id(),
        node.config().get(Settings.SITE),
        state.getDatabaseId(),
        ProductVersion.CURRENT,
        state.getFormatLevel(),
        node.directory().getFormatGate().maxLevel(),
        TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos),
        core.isPrimary(),
        core.isServing(),
        node.log().isVerified() && !node.log().needsStoreCopy(),
        core.isDraining(),
        node.log().isDegraded(),
        state.getPosition().term(),
        state.getPosition().index(),
        state.getLastTid(),
        state.getCommitCount(),
        state.getHorizonTid(),
        state.getNextOid(),
        core.getClientCount(),
        current.getStore().getSizeBytes(),
        current.getStore().getHistoryBytes(),
        state.getTimeline().getAge(Math.max(floorTid, state.getHorizonTid())).toSeconds(),
        disk.freeBytes(),
        disk.totalBytes(),
        node.log().getMembers(),
        core.countClientsBySite(),
        sites.listLags(),
        floorTid,
        disk.freeBytes() <= core.getSpaceLimits().getCommitLimitBytes(),
        copyStatus.get());
  }
}
