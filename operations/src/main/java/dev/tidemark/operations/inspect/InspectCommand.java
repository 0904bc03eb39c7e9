package dev.tidemark.operations.inspect;

import dev.tidemark.client.CommitDetails;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.objects.CollectionAdmin;
import dev.tidemark.objects.ObjectInspector;
import dev.tidemark.operations.Cluster;
import dev.tidemark.protocol.Limits;
import dev.tidemark.server.admin.CommitListing;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Shows the retained versions of objects, newest first. */
@Command(
    name = "inspect",
    description =
        "Show an object's versions, or what they changed. Find it by its OID or by a key.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class InspectCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;

  @Parameters(
      paramLabel = "OID|COLLECTION",
      description = "The object, of which 0 is the root; or with --index and --key, a collection.")
  private String target;

  @Option(names = "--index", paramLabel = "NAME", description = "An index of the collection.")
  private @Nullable String indexName;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description = "A key of that index. Repeat it for the components of a record key.")
  private List<String> keyTexts = List.of();

  @Option(
      names = "--limit",
      paramLabel = "COUNT",
      description = "The most members with that key to show. Default: 10.")
  private int maxMemberCount = 10;

  @Option(
      names = "--versions",
      paramLabel = "COUNT",
      description = "The most versions to show. Default: 10.")
  private int maxVersionCount = 10;

  @Option(names = "--diff", description = "Show only the fields that each version changed.")
  private boolean showsDifferences;

  @Option(
      names = "--to",
      paramLabel = "TID",
      description = "Start with the version at this TID. Default: the current one.")
  private @Nullable Long toTid;

  @Option(
      names = "--from",
      paramLabel = "TID",
      description = "Show only the difference from the version at this TID.")
  private @Nullable Long fromTid;

  @Override
  public Integer call() {
    checkOptions();
    List<InspectedVersion> shown = new ArrayList<>();
    List<String> lines = new ArrayList<>();
    try (Cluster cluster = new Cluster(connection, "inspect");
        ReadTransaction latest = cluster.pinLatest()) {
      long endTid =
          toTid == null ? latest.getSnapshotTid() : Math.min(toTid, latest.getSnapshotTid());
      ObjectInspector inspector = new ObjectInspector(cluster.getClient());
      List<Long> oids = indexName == null ? List.of(parseOid()) : findMembers(cluster, indexName);
      for (long oid : oids.subList(0, Math.min(oids.size(), maxMemberCount))) {
        List<InspectedVersion> versions =
            describeVersions(cluster, inspector, loadVersions(cluster, oid, endTid));
        int shownCount =
            fromTid != null ? versions.size() : Math.min(versions.size(), maxVersionCount);
        shown.addAll(versions.subList(0, shownCount));
        lines.add("Object " + oid);
        addLines(versions, lines);
      }
      if (oids.size() > maxMemberCount) {
        lines.add("More members have this key; raise --limit to show them");
      }
    }
    output.printResult(shown, () -> String.join("\n", lines));
    return ExitCode.SUCCESS.getCode();
  }

  private void checkOptions() {
    if (maxVersionCount < 1 || maxMemberCount < 1 || maxMemberCount == Integer.MAX_VALUE) {
      throw new CommandException(
          ExitCode.USAGE, "Expected --versions and --limit from 1 to 2147483646");
    }
    if ((indexName == null) != keyTexts.isEmpty()) {
      throw new CommandException(ExitCode.USAGE, "Give --index and --key together");
    }
    if ((toTid != null && toTid < 1)
        || (fromTid != null && (fromTid < 1 || (toTid != null && fromTid > toTid)))) {
      throw new CommandException(
          ExitCode.USAGE,
          "Expected 0 < --from <= --to, but got %s and %s".formatted(fromTid, toTid));
    }
  }

  private long parseOid() {
    if (!target.matches("[0-9]{1,13}") || Long.parseLong(target) > Limits.MAX_OID) {
      throw new CommandException(
          ExitCode.USAGE,
          "Expected an OID from 0 to %s, or a collection with --index and --key, but got '%s'"
              .formatted(Limits.MAX_OID, target));
    }
    return Long.parseLong(target);
  }

  /** Returns one more member than is shown, if there is one. */
  private List<Long> findMembers(Cluster cluster, String index) {
    List<Long> oids;
    try {
      oids =
          CollectionAdmin.open(cluster.getClient(), target)
              .findMemberOids(index, keyTexts, maxMemberCount + 1);
    } catch (NoSuchElementException | IllegalArgumentException e) {
      throw new CommandException(ExitCode.USAGE, String.valueOf(e.getMessage()), e);
    }
    if (oids.isEmpty()) {
      throw new CommandException(
          ExitCode.FAILURE,
          "No member of %s has the key %s in the index %s".formatted(target, keyTexts, index));
    }
    return oids;
  }

  /** With {@code --diff}, the last one may serve only as the base of the one before it. */
  private List<ObjectVersion> loadVersions(Cluster cluster, long oid, long endTid) {
    List<ObjectVersion> versions = new ArrayList<>();
    ObjectVersion newest = loadVersion(cluster, oid, endTid);
    if (newest.startTid() <= 0) {
      throw new CommandException(
          ExitCode.FAILURE,
          "Object " + oid + " does not exist" + (toTid == null ? "" : " at TID " + toTid));
    }
    versions.add(newest);
    if (fromTid != null) {
      ObjectVersion base = loadVersion(cluster, oid, Math.min(fromTid, endTid));
      return base.startTid() > 0 ? List.of(newest, base) : versions;
    }
    try {
      while (versions.size() - (showsDifferences ? 1 : 0) < maxVersionCount) {
        ObjectVersion previous = loadVersion(cluster, oid, versions.getLast().startTid() - 1);
        if (previous.startTid() <= 0) {
          break;
        }
        versions.add(previous);
      }
    } catch (SnapshotTooOldException _) {
      // Earlier versions are not retained.
    }
    return versions;
  }

  private static ObjectVersion loadVersion(Cluster cluster, long oid, long tid) {
    try (ReadTransaction snapshot = cluster.beginScan(tid)) {
      return snapshot.loadVersion(oid);
    }
  }

  /** Fetches the times of all {@code versions} on one control connection. */
  private static List<InspectedVersion> describeVersions(
      Cluster cluster, ObjectInspector inspector, List<ObjectVersion> versions) {
    List<String> times =
        cluster.callAnyServer(
            server ->
                versions.stream()
                    .map(
                        version ->
                            CommitListing.fetchTime(server, version.startTid()).orElse("unknown"))
                    .toList());
    List<InspectedVersion> described = new ArrayList<>();
    for (int index = 0; index < versions.size(); index++) {
      ObjectVersion version = versions.get(index);
      CommitDetails commit = cluster.getClient().findCommit(version.startTid()).orElse(null);
      described.add(
          InspectedVersion.create(
              version, times.get(index), commit, inspector.describeObject(version)));
    }
    return described;
  }

  private void addLines(List<InspectedVersion> versions, List<String> lines) {
    int count = fromTid != null ? 1 : Math.min(versions.size(), maxVersionCount);
    for (int index = 0; index < count; index++) {
      InspectedVersion version = versions.get(index);
      lines.add(version.formatHeading());
      if ((showsDifferences || fromTid != null) && index + 1 < versions.size()) {
        lines.addAll(
            RevisionText.formatDifference(
                versions.get(index + 1).listValues(), version.listValues()));
      } else {
        lines.addAll(RevisionText.formatFields(version.listValues()));
      }
    }
  }
}
