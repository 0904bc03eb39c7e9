package dev.tidemark.operations.inspect;

import dev.tidemark.base.io.DurableFiles;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import tools.jackson.core.JacksonException;

/**
 * How far a verification has come, as {@code --state} stores it.
 *
 * @param snapshotTid no range is verified at an older snapshot
 * @param nextOid the end of the last range
 */
record VerifyState(
    UUID clusterId, List<Integer> memberIds, long snapshotTid, long nextOid, Findings findings) {

  /** Returns the state in {@code file}, or this one if there is no such file. */
  VerifyState resumeFrom(Path file) throws IOException {
    if (Files.notExists(file)) {
      return this;
    }
    VerifyState stored;
    try {
      stored = Json.decode(Files.readAllBytes(file), VerifyState.class);
    } catch (JacksonException _) {
      stored = null;
    }
    if (stored == null || stored.findings == null || stored.findings.problems() == null) {
      throw new CommandException(
          ExitCode.USAGE,
          "--state: %s is not a state of 'tidemark verify'; name a new file".formatted(file));
    }
    if (!clusterId.equals(stored.clusterId) || !memberIds.equals(stored.memberIds)) {
      throw new CommandException(
          ExitCode.USAGE,
          "--state: %s is of cluster %s with the members %s, not of cluster %s with %s; delete it to start again"
              .formatted(file, stored.clusterId, stored.memberIds, clusterId, memberIds));
    }
    return stored;
  }

  VerifyState appendRange(Findings next) {
    return new VerifyState(clusterId, memberIds, snapshotTid, nextOid, findings.appendRange(next));
  }

  void writeTo(Path file) throws IOException {
    DurableFiles.replaceFile(file.toAbsolutePath(), Json.encode(this));
  }
}
