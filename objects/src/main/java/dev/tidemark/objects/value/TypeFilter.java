package dev.tidemark.objects.value;

import dev.tidemark.objects.SchemaException;
import dev.tidemark.objects.schema.TypeIdentity;
import dev.tidemark.objects.schema.TypeNames;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Selects the objects of one type for a scan or feed, from their headers. Immutable.
 *
 * <p>An object whose type is not registered may be unrelated, and is then skipped, or may be a
 * subtype or a new name that this code version lacks. To tell them apart, an object stores hashes
 * of its type's aliases, of its sealed interfaces' names, and of some other records that those
 * permit, which identify an interface that was renamed.
 */
public final class TypeFilter {
  private static final int MAX_SIBLING_COUNT = 8;

  private final TypeNames registeredNames;
  private final Class<?> type;
  private final Set<Integer> selectedHashes = new HashSet<>();

  public TypeFilter(TypeNames registeredNames, Class<?> type) {
    this.registeredNames = registeredNames;
    this.type = type;
    addSelectedType(type);
  }

  /** Returns the hashes that objects of {@code recordType} store. */
  static List<Integer> getRelatedHashes(Class<?> recordType) {
    List<Class<?>> interfaces = streamSealedInterfaces(recordType).toList();
    Stream<String> names =
        Stream.concat(
            TypeIdentity.getInstance(recordType).aliases.stream(),
            interfaces.stream().flatMap(item -> TypeIdentity.getInstance(item).streamNames()));
    Stream<String> siblings =
        interfaces.stream()
            .flatMap(item -> Arrays.stream(item.getPermittedSubclasses()))
            .filter(sibling -> sibling.isRecord() && sibling != recordType)
            .limit(MAX_SIBLING_COUNT)
            .map(sibling -> getSiblingName(TypeIdentity.getInstance(sibling).name));
    return Stream.concat(names, siblings).distinct().map(TypeIdentity::hashName).toList();
  }

  /** Returns the sealed interfaces that {@code type} implements, directly or not. */
  public static Stream<Class<?>> streamSealedInterfaces(Class<?> type) {
    return Arrays.stream(type.getInterfaces())
        .filter(Class::isSealed)
        .flatMap(item -> Stream.concat(Stream.of(item), streamSealedInterfaces(item)));
  }

  /** Returns whether the two types are equal or share a sealed interface. */
  public static boolean canReplace(Class<?> type, Class<?> previousType) {
    return type == previousType
        || streamSealedInterfaces(type).anyMatch(item -> item.isAssignableFrom(previousType));
  }

  /**
   * Returns whether the object has the selected type.
   *
   * @throws SchemaException if it may have that type, but this code version cannot read it
   */
  public boolean isSelected(ObjectHeader header) {
    Class<?> storedType = registeredNames.findType(header.typeName());
    if (storedType != null) {
      return type.isAssignableFrom(storedType);
    }
    if (!Collections.disjoint(selectedHashes, header.relatedHashes())) {
      throw new SchemaException(
          "its type %s is a subtype or another name of %s that this code version lacks. Deploy the code version that has it"
              .formatted(header.typeName(), type.getName()));
    }
    if (header.formatVersion() == ObjectHeader.FIRST_FORMAT_VERSION
        && type.isSealed()
        && !header.isBuiltIn()) {
      throw new SchemaException(
          "its type %s is not registered, and version 0.1 did not store whether it is a %s. Pass that type to ObjectDatabase.open"
              .formatted(header.typeName(), type.getName()));
    }
    return false;
  }

  /** Returns whether an earlier version of the object had the selected type. */
  public boolean wasSelected(ObjectHeader header) {
    return !Collections.disjoint(selectedHashes, header.formerTypeHashes());
  }

  private void addSelectedType(Class<?> selectedType) {
    TypeIdentity identity = TypeIdentity.getInstance(selectedType);
    identity.streamNames().map(TypeIdentity::hashName).forEach(selectedHashes::add);
    if (selectedType.isSealed()) {
      Arrays.stream(selectedType.getPermittedSubclasses()).forEach(this::addSelectedType);
      return;
    }
    registeredNames.getName(selectedType); // Throws unless it is registered.
    if (type.isSealed()) {
      identity
          .streamNames()
          .forEach(name -> selectedHashes.add(TypeIdentity.hashName(getSiblingName(name))));
    }
  }

  /** Differs from {@code name}, because a scan of one record type does not concern its siblings. */
  private static String getSiblingName(String name) {
    return "sibling:" + name;
  }
}
