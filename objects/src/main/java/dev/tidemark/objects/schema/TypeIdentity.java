package dev.tidemark.objects.schema;

import dev.tidemark.objects.SchemaException;
import dev.tidemark.objects.StoredType;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * What stored data says about the record type that wrote it. Immutable.
 *
 * <p>The type ID has the hash of the stored name in its high 32 bits. Its low 32 bits are the hash
 * of the qualified class name, or 0 if {@link StoredType#name} is set. So two classes that only
 * share a simple name are told apart, and an explicit name on either side declares them one type.
 */
public final class TypeIdentity {
  /** The CBOR map key of a type ID. No Java component can have this name. */
  public static final String ID_FIELD = "@";

  /** The CBOR map key of the stored name of a sealed interface's record. */
  public static final String NAME_FIELD = "@type";

  private static final ClassValue<TypeIdentity> INSTANCES =
      new ClassValue<>() {
        @Override
        protected TypeIdentity computeValue(Class<?> type) {
          return new TypeIdentity(type);
        }
      };

  public final String name;
  public final List<String> aliases;
  public final long id;
  private final Class<?> type;
  private final List<Integer> aliasHashes;

  private TypeIdentity(Class<?> type) {
    this.type = type;
    StoredType annotation = type.getAnnotation(StoredType.class);
    String explicitName = annotation == null ? "" : annotation.name();
    name = explicitName.isEmpty() ? type.getSimpleName() : explicitName;
    aliases = annotation == null ? List.of() : List.of(annotation.aliases());
    aliasHashes = aliases.stream().map(TypeIdentity::hashName).toList();
    int classHash = explicitName.isEmpty() ? hashName(type.getName()) | 1 : 0;
    id = ((long) hashName(name) << Integer.SIZE) | Integer.toUnsignedLong(classHash);
  }

  public static TypeIdentity getInstance(Class<?> type) {
    return INSTANCES.get(type);
  }

  public static int hashName(String name) {
    CRC32C checksum = new CRC32C();
    checksum.update(name.getBytes(StandardCharsets.UTF_8));
    return (int) checksum.getValue();
  }

  public Stream<String> streamNames() {
    return Stream.concat(Stream.of(name), aliases.stream());
  }

  public boolean hasExplicitName() {
    return (int) id == 0;
  }

  /** Returns whether {@code storedId} has this type's name or one of its aliases. */
  boolean matchesName(long storedId) {
    return getNameHash(storedId) == getNameHash(id) || aliasHashes.contains(getNameHash(storedId));
  }

  /** Throws a {@link SchemaException} unless this type may read a record with {@code storedId}. */
  public void checkId(long storedId) {
    if (storedId == id) {
      return;
    }
    if (!matchesName(storedId)) {
      throw new SchemaException(
          "the stored record does not have the type %s. If %s was renamed, annotate it with @StoredType(name = \"<its former simple name>\")"
              .formatted(name, type.getName()));
    }
    if (getNameHash(storedId) == getNameHash(id) && (int) storedId != 0 && !hasExplicitName()) {
      throw new SchemaException(
          "the stored %s was written by a class other than %s. If the class was moved, annotate it with @StoredType(name = \"%s\"); if it is a different type, give it a different name"
              .formatted(name, type.getName(), name));
    }
  }

  /** Throws a {@link SchemaException} unless this type may read a {@code storedName}. */
  public void checkName(String storedName) {
    if (!name.equals(storedName) && !aliases.contains(storedName)) {
      throw new SchemaException(
          "the stored record has the type %s, not %s. Declare a sealed interface that permits both"
              .formatted(storedName, name));
    }
  }

  private static int getNameHash(long id) {
    return (int) (id >> Integer.SIZE);
  }
}
