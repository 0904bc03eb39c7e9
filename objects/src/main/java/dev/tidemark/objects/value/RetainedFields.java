package dev.tidemark.objects.value;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.tidemark.objects.Bytes;
import dev.tidemark.objects.SchemaException;
import dev.tidemark.objects.schema.FieldNames;
import dev.tidemark.objects.schema.RecordShape;
import java.lang.reflect.RecordComponent;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The stored fields that the Java type of one record instance lacks, attached to that instance. */
public final class RetainedFields {
  /** A record has no room for the fields, so a weak identity map attaches them. */
  private static final Cache<Object, RetainedFields> BY_INSTANCE =
      Caffeine.newBuilder().weakKeys().build();

  /** The decoded records whose constructor discarded a nested record with these fields. */
  private static final Cache<Object, RetainedFields> DETACHED_BY_PARENT =
      Caffeine.newBuilder().weakKeys().build();

  /** Stands for several values of one field. No CBOR is empty. */
  private static final Bytes DIFFERENT_VALUES = ByteArrays.wrapArray(new byte[0]);

  public final Class<?> type;

  /** The CBOR of each field. Nobody modifies the map. */
  final Map<String, Bytes> values;

  /** Null if there are no {@link #values}. */
  public final @Nullable ValueSource source;

  /** Null unless the instance is a result of {@link #copyFields}. */
  private final @Nullable Object original;

  private RetainedFields(
      Class<?> type,
      Map<String, Bytes> values,
      @Nullable ValueSource source,
      @Nullable Object original) {
    this.type = type;
    this.values = values;
    this.source = source;
    this.original = original;
  }

  /** Implements {@code UnknownFields.copyFields}. */
  public static <T extends Record> T copyFields(Record original, T modified) {
    Class<?> type = modified.getClass();
    if (!TypeFilter.canReplace(type, original.getClass())) {
      throw new IllegalArgumentException(
          "original is a %s, but modified is a %s"
              .formatted(original.getClass().getName(), type.getName()));
    }
    checkNotDetached(original);
    RetainedFields fields = find(original);
    if (fields == null) {
      return createCopy(modified, new RetainedFields(type, Map.of(), null, original));
    }
    if (fields.isCleared()) {
      return clearFields(modified);
    }
    for (RecordComponent component : RecordShape.getInstance(type).components) {
      if (fields.values.keySet().stream()
          .anyMatch(FieldNames.fromComponent(component)::containsName)) {
        throw new SchemaException(
            "%s.%s is also an unknown field of the original %s. Declare that component in both types, or store UnknownFields.clearFields(modified)"
                .formatted(type.getName(), component.getName(), fields.type.getName()));
      }
    }
    return createCopy(
        modified,
        new RetainedFields(type, fields.values, fields.source, fields.getOriginal(original)));
  }

  /** Implements {@code UnknownFields.clearFields}. */
  public static <T extends Record> T clearFields(T value) {
    return createCopy(value, new RetainedFields(value.getClass(), Map.of(), null, null));
  }

  public static @Nullable RetainedFields find(Object value) {
    return value instanceof Record && RecordShape.getInstance(value.getClass()).mayHaveUnknownFields
        ? BY_INSTANCE.getIfPresent(value)
        : null;
  }

  /** Attaches {@code values} to a decoded {@code instance} that no other thread has seen. */
  static RetainedFields attachFields(
      Object instance, Map<String, Bytes> values, ValueSource source) {
    RetainedFields fields = new RetainedFields(instance.getClass(), values, source, null);
    fields.attachTo(instance, BY_INSTANCE);
    return fields;
  }

  /** Returns those of {@code decodedFields} whose records are not inside {@code value}. */
  static List<RetainedFields> listDetached(List<RetainedFields> decodedFields, Object value) {
    if (decodedFields.isEmpty()) {
      return List.of();
    }
    Set<@Nullable RetainedFields> attached = Collections.newSetFromMap(new IdentityHashMap<>());
    RecordShape.visitValues(value, item -> attached.add(find(item)));
    return decodedFields.stream().filter(fields -> !attached.contains(fields)).toList();
  }

  /** Makes every write of {@code parent} fail, because its constructor discarded these fields. */
  void markDetachedFrom(Object parent) {
    attachTo(parent, DETACHED_BY_PARENT);
  }

  static void checkNotDetached(Object parent) {
    RetainedFields fields = DETACHED_BY_PARENT.getIfPresent(parent);
    if (fields != null) {
      throw new SchemaException(
          "The constructor of %s replaced a %s with a copy that lacks its stored fields %s, which this code version does not declare. Let the constructor keep a record that it does not change"
              .formatted(
                  parent.getClass().getName(), fields.type.getName(), fields.values.keySet()));
    }
  }

  /** Returns whether the instance is a result of {@link #clearFields}. */
  public boolean isCleared() {
    return source == null && original == null;
  }

  /** Returns the record that {@code instance}, which has these fields, is or was copied from. */
  Object getOriginal(Object instance) {
    return original != null ? original : instance;
  }

  /** Returns whether {@code record} has equal values that were read from the same object. */
  boolean isStoredIn(Object record) {
    RetainedFields stored = find(record);
    return stored != null
        && stored.source != null
        && source != null
        && stored.source.oid == source.oid
        && stored.values.equals(values);
  }

  /** Returns fields that an instance contains only if it contains these and {@code other}. */
  RetainedFields mergeValues(RetainedFields other) {
    Map<String, Bytes> merged = new LinkedHashMap<>(values);
    other.values.forEach(
        (name, value) ->
            merged.merge(
                name, value, (first, second) -> first.equals(second) ? first : DIFFERENT_VALUES));
    return new RetainedFields(type, merged, source, null);
  }

  /** Returns whether the stored fields may have changed before the snapshot {@code snapshotTid}. */
  public boolean isOlderThan(long snapshotTid) {
    return source != null && source.isOlderThan(snapshotTid);
  }

  /**
   * Throws if these fields, from an earlier snapshot, would revert or drop one of {@code stored}.
   */
  public void checkContains(RetainedFields stored) {
    if (TypeFilter.canReplace(type, stored.type)
        && !values.entrySet().containsAll(stored.values.entrySet())) {
      throw new SchemaException(
          "The write replaces a %s with an instance from an earlier snapshot, which differs in the stored fields %s that this code version lacks. Read the record in the writing transaction, and store UnknownFields.copyFields(current, modified)"
              .formatted(stored.type.getName(), stored.values.keySet()));
    }
  }

  public SchemaException createAmbiguityException() {
    return new SchemaException(
        "The transaction reads, replaces or removes a %s with the stored fields %s, which this code version lacks, and it is unknown whether a new instance that it writes is the same record. Store UnknownFields.copyFields(original, modified) if it is, with an original from this transaction, and UnknownFields.clearFields(value) if it is not; or list obsolete fields in @StoredType(removedFields)"
            .formatted(type.getName(), values.keySet()));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RetainedFields fields
        && type == fields.type
        && values.equals(fields.values);
  }

  @Override
  public int hashCode() {
    return values.hashCode();
  }

  private void attachTo(Object instance, Cache<Object, RetainedFields> attachments) {
    RecordShape.getInstance(instance.getClass()).mayHaveUnknownFields = true;
    attachments.put(instance, this);
  }

  /** Copies {@code value}, because other transactions may share that instance. */
  @SuppressWarnings("unchecked")
  private static <T extends Record> T createCopy(T value, RetainedFields fields) {
    RecordShape shape = RecordShape.getInstance(value.getClass());
    @Nullable Object[] components = shape.getComponents(value);
    shape.checkReconstructible(value, components);
    T copy = (T) shape.createInstance(components);
    fields.attachTo(copy, BY_INSTANCE);
    return copy;
  }
}
