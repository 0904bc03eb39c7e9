package dev.tidemark.operations.archive;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.client.ObjectVersion;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One object in an export or a backup.
 *
 * @param data null for a delete
 */
public record ArchivedObject(
    @JsonProperty(required = true) long oid,
    @JsonProperty(required = true) @JsonSetter(nulls = Nulls.SET) byte @Nullable [] data,
    long[] references) {
  public ArchivedObject {
    Objects.requireNonNull(references, "references");
  }

  public static ArchivedObject from(ObjectVersion version) {
    return new ArchivedObject(version.oid(), version.data(), version.referencedOids());
  }

  public int getSizeBytes() {
    return (data == null ? 0 : data.length) + Long.BYTES * references.length;
  }
}
