package dev.tidemark.operations.inspect;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.operations.Cluster;
import dev.tidemark.protocol.Limits;
import dev.tidemark.server.admin.CommitListing;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.command.Text;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.cbor.CBORMapper;

/** Shows an object's retained versions, newest first. */
@Command(name = "inspect", description = "Show an object's versions, decoded where they are CBOR.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class InspectCommand implements Callable<Integer> {
  private static final byte[] CBOR_MAGIC = HexFormat.of().parseHex("d9d9f7");
  private static final int PREVIEW_BYTES = 64;

  /** {@code data} is null for a delete; {@code value} is null unless the data is CBOR. */
  record Revision(
      long tid, String time, long[] references, byte @Nullable [] data, @Nullable JsonNode value) {}

  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;

  @Parameters(paramLabel = "OID", description = "The object; 0 is the root.")
  private long oid;

  @Option(
      names = "--versions",
      paramLabel = "COUNT",
      description = "The most versions to show. Default: 10.")
  private int maxVersionCount = 10;

  @Override
  public Integer call() {
    if (oid < 0 || oid > Limits.MAX_OID || maxVersionCount < 1) {
      throw new CommandException(
          ExitCode.USAGE, "Expected an OID from 0 to " + Limits.MAX_OID + " and --versions from 1");
    }
    List<Revision> revisions = new ArrayList<>();
    try (Cluster cluster = new Cluster(connection, "inspect");
        ReadTransaction latest = cluster.pinLatest()) {
      ObjectVersion version = latest.loadVersion(oid);
      while (version != null && version.startTid() > 0) {
        revisions.add(describe(cluster, version));
        version = revisions.size() < maxVersionCount ? findPrevious(cluster, version) : null;
      }
    }
    if (revisions.isEmpty()) {
      throw new CommandException(ExitCode.FAILURE, "Object " + oid + " does not exist");
    }
    output.printResult(
        revisions,
        () -> String.join("\n", revisions.stream().map(InspectCommand::formatRevision).toList()));
    return ExitCode.SUCCESS.getCode();
  }

  private static @Nullable ObjectVersion findPrevious(Cluster cluster, ObjectVersion version) {
    try (ReadTransaction earlier = cluster.beginScan(version.startTid() - 1)) {
      return earlier.loadVersion(version.oid());
    } catch (SnapshotTooOldException _) {
      return null;
    }
  }

  private static Revision describe(Cluster cluster, ObjectVersion version) {
    long tid = version.startTid();
    byte[] data = version.data();
    return new Revision(
        tid,
        cluster.callAnyServer(server -> CommitListing.fetchTime(server, tid)).orElse("unknown"),
        version.referencedOids(),
        data,
        data == null ? null : decode(data));
  }

  /** Almost any bytes start like CBOR, so a value needs the magic tag or must be a container. */
  private static @Nullable JsonNode decode(byte[] data) {
    try {
      JsonNode value = CBORMapper.shared().readTree(data);
      return value.isContainer() || Arrays.mismatch(data, CBOR_MAGIC) == CBOR_MAGIC.length
          ? value
          : null;
    } catch (JacksonException _) {
      return null;
    }
  }

  private static String formatRevision(Revision revision) {
    String heading = "TID " + revision.tid() + " (" + revision.time() + "): ";
    byte[] data = revision.data();
    if (data == null) {
      return heading + "deleted";
    }
    String content =
        revision.value() != null
            ? Text.escape(revision.value().toString())
            : HexFormat.of().formatHex(data, 0, Math.min(data.length, PREVIEW_BYTES))
                + (data.length > PREVIEW_BYTES ? "..." : "");
    return "%s%s bytes, references %s\n  %s"
        .formatted(heading, data.length, Arrays.toString(revision.references()), content);
  }
}
