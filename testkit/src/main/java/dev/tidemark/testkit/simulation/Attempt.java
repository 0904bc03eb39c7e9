package dev.tidemark.testkit.simulation;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One transaction's attempt to commit, as the application sees it. */
final class Attempt {
  /** Every envelope of the attempt starts with this number, except those that an undo restores. */
  final int id;

  final TrueHistory history;
  final long snapshotTid;

  /** Envelopes, or null for deletes. */
  final Map<Long, byte @Nullable []> writes = new TreeMap<>();

  /** The reference lists of the written objects that have one. */
  final Map<Long, List<Long>> references = new TreeMap<>();

  final Set<Long> checkedOids = new TreeSet<>();

  final List<MapAttempt> maps = new ArrayList<>();

  /** The commits that it undoes. */
  final NavigableSet<Long> undoneTids = new TreeSet<>();

  /** Whether the application has called {@code commit} or {@code finish}. */
  boolean finishRequested;

  boolean reportedNotSaved;

  /** Whether its empty reference lists are marked as complete. */
  boolean statesReferences;

  /** The OID that this attempt creates, or -1. Only after a rollback can it already exist. */
  long createdOid = -1;

  Attempt(int id, TrueHistory history, long snapshotTid) {
    this.id = id;
    this.history = history;
    this.snapshotTid = snapshotTid;
  }

  static int getAttemptId(byte[] envelope) {
    return ByteBuffer.wrap(Envelope.getData(Compression.expand(envelope))).getInt();
  }

  byte[] createEnvelope(long oid, boolean hasBody, int paddingBytes) {
    byte[] body = hasBody ? ObjectBodies.createBody(oid) : new byte[0];
    ByteBuffer data = ByteBuffer.allocate(Integer.BYTES + Long.BYTES + body.length + paddingBytes);
    return Envelope.encode(
        data.putInt(id).putLong(oid).put(body).array(),
        getReferences(oid).stream().mapToLong(Long::longValue).toArray(),
        statesReferences);
  }

  List<Long> getReferences(long oid) {
    return references.getOrDefault(oid, List.of());
  }

  Stream<Long> streamTargets() {
    return references.values().stream().flatMap(List::stream);
  }

  boolean deletesObject(long oid) {
    return writes.containsKey(oid) && writes.get(oid) == null;
  }

  Stream<Long> streamContendedOids() {
    return Stream.concat(writes.keySet().stream(), checkedOids.stream());
  }

  @Override
  public String toString() {
    return "attempt %s (snapshot %s, writes %s, checks %s, references %s, %s)"
        .formatted(id, snapshotTid, writes.keySet(), checkedOids, references, maps);
  }
}
