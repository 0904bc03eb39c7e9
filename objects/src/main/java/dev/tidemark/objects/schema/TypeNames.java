package dev.tidemark.objects.schema;

import dev.tidemark.objects.SchemaException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A one-to-one table of record types and their stored names. Immutable once filled. */
public final class TypeNames {
  private final Map<String, Class<?>> typeByName = new HashMap<>();
  private final Map<Class<?>, String> nameByType = new HashMap<>();

  /** Adds a record type, or every record type that a sealed interface permits. */
  public void addType(Class<?> type) {
    if (type.isInterface() && type.isSealed()) {
      Arrays.stream(type.getPermittedSubclasses()).forEach(this::addType);
      return;
    }
    if (!type.isRecord()) {
      throw new SchemaException(
          type.getName() + " is neither a record nor a sealed interface of records");
    }
    TypeIdentity identity = TypeIdentity.getInstance(type);
    nameByType.put(type, identity.name);
    identity.streamNames().forEach(name -> addName(name, type));
  }

  public String getName(Class<?> type) {
    String name = nameByType.get(type);
    if (name == null) {
      throw new SchemaException(
          "The type " + type.getName() + " is not registered; pass it to ObjectDatabase.open");
    }
    return name;
  }

  public @Nullable Class<?> findType(String name) {
    return typeByName.get(name);
  }

  public Class<?> getType(String name) {
    Class<?> type = findType(name);
    if (type == null) {
      throw new SchemaException(
          "the stored type " + name + " is not registered in this code version");
    }
    return type;
  }

  public Class<?> getTypeById(long storedId) {
    for (Class<?> type : nameByType.keySet()) {
      TypeIdentity identity = TypeIdentity.getInstance(type);
      if (identity.matchesName(storedId)) {
        identity.checkId(storedId);
        return type;
      }
    }
    throw new SchemaException("the stored record is none of " + typeByName.keySet());
  }

  private void addName(String name, Class<?> type) {
    Class<?> other = typeByName.put(name, type);
    if (other != null && other != type) {
      throw new SchemaException(
          "%s and %s have the same stored name %s; set @StoredType(name)"
              .formatted(other.getName(), type.getName(), name));
    }
  }
}
