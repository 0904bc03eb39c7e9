package dev.tidemark.operations.archive;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.protocol.ObjectKind;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One object in an export or a backup.
 *
 * @param data null for a delete
 * @param referencesComplete false if {@code data} may refer to any object
 * @param kind the code of its {@link ObjectKind}
 */
public record ArchivedObject(
    long oid,
    byte @Nullable [] data,
    ReferenceList references,
    boolean referencesComplete,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int kind) {
  /** Creates a plain object. */
  public ArchivedObject(
      long oid, byte @Nullable [] data, long[] references, boolean referencesComplete) {
    this(
        oid,
        data,
        ReferenceList.wrapOids(references),
        referencesComplete,
        ObjectKind.PLAIN.getCode());
  }

  /** In format version 1, {@code referencesComplete} is absent and an empty list is unknown. */
  @JsonCreator
  static ArchivedObject createFromFields(
      @JsonProperty(value = "oid", required = true) long oid,
      @JsonProperty(value = "data", required = true) @JsonSetter(nulls = Nulls.SET)
          byte @Nullable [] data,
      @JsonProperty(value = "references", required = true) ReferenceList references,
      @JsonProperty("referencesComplete") @JsonSetter(nulls = Nulls.SET) @Nullable Boolean complete,
      @JsonProperty("kind") @JsonSetter(nulls = Nulls.SET) @Nullable Integer kind) {
    return new ArchivedObject(
        oid,
        data,
        references,
        Objects.requireNonNullElse(complete, references.getCount() > 0),
        Objects.requireNonNullElse(kind, ObjectKind.PLAIN.getCode()));
  }

  @JsonIgnore
  public int getSizeBytes() {
    return (data == null ? 0 : data.length) + Long.BYTES * references.getCount();
  }
}
