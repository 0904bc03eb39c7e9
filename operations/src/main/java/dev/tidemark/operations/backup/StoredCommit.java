package dev.tidemark.operations.backup;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.operations.archive.ArchivedObject;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.storage.ChangeSet;
import dev.tidemark.storage.Patch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The versions that one commit wrote, as a server stores them.
 *
 * @param record the encoded {@link CommitRecord}
 */
public record StoredCommit(
    @JsonProperty(required = true) long tid, byte[] record, List<StoredVersion> versions) {
  /** An object's new envelope, a {@linkplain Patch#isWrapped patch}, or null for a delete. */
  public record StoredVersion(
      @JsonProperty(required = true) long oid,
      @JsonProperty(required = true) @JsonSetter(nulls = Nulls.SET) byte @Nullable [] envelope) {
    private static final int OVERHEAD_BYTES = 32;

    /** Includes the heap that even an empty version takes. */
    int estimateBytes() {
      return OVERHEAD_BYTES + (envelope == null ? 0 : envelope.length);
    }
  }

  /**
   * A commit in a backup of versions 1 to 3.
   *
   * @param record null in version 1
   */
  public record Version3Commit(
      @JsonProperty(required = true) long tid,
      List<ArchivedObject> objects,
      @JsonSetter(nulls = Nulls.SET) byte @Nullable [] record) {
    StoredCommit convertCommit() {
      return new StoredCommit(
          tid,
          record == null ? CommitRecord.EMPTY.getBytes() : record,
          objects.stream().map(Version3Commit::convertObject).toList());
    }

    private static StoredVersion convertObject(ArchivedObject object) {
      byte[] data = object.data();
      return new StoredVersion(
          object.oid(),
          data == null
              ? null
              : Envelope.encode(
                  ObjectKind.fromCode(object.kind()),
                  data,
                  object.references().getCount(),
                  object.references().viewVarints(),
                  object.referencesComplete()));
    }
  }

  long estimateBytes() {
    long sizeBytes = record.length;
    for (StoredVersion version : versions) {
      sizeBytes += version.estimateBytes();
    }
    return sizeBytes;
  }

  ChangeSet createChangeSet() {
    List<WholeVersion> writes = new ArrayList<>();
    List<Patch> patches = new ArrayList<>();
    for (StoredVersion version : versions) {
      byte[] envelope = version.envelope();
      if (envelope != null && Patch.isWrapped(envelope)) {
        patches.add(Patch.decode(version.oid(), tid, Envelope.getData(envelope)));
      } else {
        writes.add(
            WholeVersion.fromEnvelope(
                version.oid(), envelope == null ? null : Compression.compressIfPlain(envelope)));
      }
    }
    return ChangeSet.fromVersions(tid, writes, patches);
  }
}
