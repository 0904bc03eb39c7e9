package dev.tidemark.operations.archive;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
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
 * @param referencesComplete false if {@code data} may refer to any object
 */
public record ArchivedObject(
    long oid, byte @Nullable [] data, long[] references, boolean referencesComplete) {
  /** In format version 1, {@code referencesComplete} is absent and an empty list is unknown. */
  @JsonCreator
  static ArchivedObject createFromFields(
      @JsonProperty(value = "oid", required = true) long oid,
      @JsonProperty(value = "data", required = true) @JsonSetter(nulls = Nulls.SET)
          byte @Nullable [] data,
      @JsonProperty(value = "references", required = true) long[] references,
      @JsonProperty("referencesComplete") @JsonSetter(nulls = Nulls.SET)
          @Nullable Boolean complete) {
    return new ArchivedObject(
        oid, data, references, Objects.requireNonNullElse(complete, references.length > 0));
  }

  public static ArchivedObject from(ObjectVersion version) {
    return new ArchivedObject(
        version.oid(), version.data(), version.referencedOids(), version.referencesComplete());
  }

  @JsonIgnore
  public int getSizeBytes() {
    return (data == null ? 0 : data.length) + Long.BYTES * references.length;
  }
}
