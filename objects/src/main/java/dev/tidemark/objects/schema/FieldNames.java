package dev.tidemark.objects.schema;

import dev.tidemark.objects.StoredField;
import java.lang.reflect.RecordComponent;
import java.util.Collections;
import java.util.List;

/** The stored name of a record component, and the other names that are read as it. */
public record FieldNames(String name, List<String> aliases) {
  public static FieldNames fromComponent(RecordComponent component) {
    StoredField annotation = component.getAnnotation(StoredField.class);
    return annotation == null
        ? new FieldNames(component.getName(), List.of())
        : new FieldNames(
            annotation.name().isEmpty() ? component.getName() : annotation.name(),
            List.of(annotation.aliases()));
  }

  /** Returns whether {@code readNames} has an alias, but not the name that a write stores. */
  public boolean isRenamedFrom(List<String> readNames) {
    return !readNames.contains(name) && !Collections.disjoint(aliases, readNames);
  }

  public boolean containsName(String storedName) {
    return name.equals(storedName) || aliases.contains(storedName);
  }
}
