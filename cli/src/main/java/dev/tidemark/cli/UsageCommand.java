package dev.tidemark.cli;

import dev.tidemark.base.Units;
import dev.tidemark.objects.CollectionLayout;
import dev.tidemark.operations.Cluster;
import dev.tidemark.operations.Progress;
import dev.tidemark.server.admin.UsagePages;
import dev.tidemark.server.admin.UsagePages.Total;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.command.Table;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.storage.StoreReader;
import dev.tidemark.transport.control.ControlClient;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Sums the pages of one server's {@link UsagePages}. */
@Command(
    name = "usage",
    description = "Show the disk space by type, collection, index and history.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class UsageCommand implements Callable<Integer> {
  private static final Comparator<Space> LARGEST_FIRST =
      Comparator.comparingLong(Space::sizeBytes).reversed().thenComparing(Space::name);

  record Space(String name, long objectCount, long sizeBytes) {
    static Space createEmpty(String name) {
      return new Space(name, 0, 0);
    }

    Space addSpace(Space other) {
      return new Space(name, objectCount + other.objectCount, sizeBytes + other.sizeBytes);
    }
  }

  record CollectionSpace(String name, Space members, Space memberMap, List<Space> indexes) {}

  /**
   * The space of one server's store.
   *
   * @param otherBytes the object index, and replaced records that compaction has yet to free
   */
  record Usage(
      long storeBytes,
      long currentBytes,
      long historyBytes,
      long otherBytes,
      List<Space> types,
      List<CollectionSpace> collections) {}

  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() {
    try (Cluster cluster = new Cluster(connection, "usage")) {
      List<CollectionLayout> layouts = CollectionLayout.listLayouts(cluster.getClient());
      long nextOid = cluster.getClient().claimOids(0);
      Usage usage = cluster.callAnyServer(server -> measureUsage(server, layouts, nextOid));
      output.printResult(usage, () -> formatUsage(usage));
    }
    return ExitCode.SUCCESS.getCode();
  }

  private static Usage measureUsage(
      ControlClient server, List<CollectionLayout> layouts, long nextOid) {
    long[] ownerOids =
        layouts.stream()
            .flatMap(
                layout ->
                    Stream.concat(
                        Stream.of(layout.oid(), layout.memberMapOid()),
                        layout.indexNamesByRootOid().keySet().stream()))
            .mapToLong(Long::longValue)
            .toArray();
    Map<String, Space> spacesByType = new HashMap<>();
    Map<Long, Space> spacesByOwner = new HashMap<>();
    Progress progress = new Progress("Measuring", nextOid);
    for (long oid = 0; oid != StoreReader.END_OF_INDEX; ) {
      UsagePages.Page page = UsagePages.fetchPage(server, new UsagePages.Request(oid, ownerOids));
      for (Total total : page.totals()) {
        Space space = new Space(total.group().type(), total.objectCount(), total.sizeBytes());
        spacesByType.merge(space.name(), space, Space::addSpace);
        spacesByOwner.merge(total.group().ownerOid(), space, Space::addSpace);
      }
      progress.advance(Math.max(0, Math.min(page.nextOid(), nextOid) - oid));
      oid = page.nextOid();
    }
    ServerStatus status = ServerStatus.fetch(server);
    // The index rounds each size up.
    long currentBytes =
        Math.min(
            status.storeBytes(), spacesByType.values().stream().mapToLong(Space::sizeBytes).sum());
    return new Usage(
        status.storeBytes(),
        currentBytes,
        status.historyBytes(),
        Math.max(0, status.storeBytes() - currentBytes - status.historyBytes()),
        spacesByType.values().stream().sorted(LARGEST_FIRST).toList(),
        layouts.stream().map(layout -> sumCollection(layout, spacesByOwner)).toList());
  }

  private static CollectionSpace sumCollection(CollectionLayout layout, Map<Long, Space> spaces) {
    List<Space> indexes = new ArrayList<>();
    layout.indexNamesByRootOid().forEach((oid, name) -> indexes.add(getSpace(name, oid, spaces)));
    indexes.sort(LARGEST_FIRST);
    return new CollectionSpace(
        layout.name(),
        getSpace("(members)", layout.oid(), spaces),
        getSpace("(member map)", layout.memberMapOid(), spaces),
        indexes);
  }

  private static Space getSpace(String name, long ownerOid, Map<Long, Space> spaces) {
    Space empty = Space.createEmpty(name);
    return empty.addSpace(spaces.getOrDefault(ownerOid, empty));
  }

  private static String formatUsage(Usage usage) {
    Table store =
        new Table("Store", Units.formatBytes(usage.storeBytes()))
            .addRow("Current versions", Units.formatBytes(usage.currentBytes()))
            .addRow("History", Units.formatBytes(usage.historyBytes()))
            .addRow("Object index and uncompacted space", Units.formatBytes(usage.otherBytes()));
    Table types = new Table("TYPE", "OBJECTS", "SIZE");
    for (Space type : usage.types()) {
      types.addRow(type.name(), type.objectCount(), Units.formatBytes(type.sizeBytes()));
    }
    Table collections = new Table("COLLECTION", "INDEX", "OBJECTS", "SIZE");
    for (CollectionSpace collection : usage.collections()) {
      Stream.concat(
              Stream.of(collection.members(), collection.memberMap()),
              collection.indexes().stream())
          .forEach(
              part ->
                  collections.addRow(
                      collection.name(),
                      part.name(),
                      part.objectCount(),
                      Units.formatBytes(part.sizeBytes())));
    }
    return store + "\n\n" + types + (usage.collections().isEmpty() ? "" : "\n\n" + collections);
  }
}
