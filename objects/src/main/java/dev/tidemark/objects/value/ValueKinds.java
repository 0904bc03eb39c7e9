package dev.tidemark.objects.value;

import dev.tidemark.objects.SchemaException;

/**
 * Compares the {@linkplain EntryValueCodec#getValueKind kind of values} in a stored handle with the
 * declared one. All values of a map have one kind, so a write need not read what it replaces.
 */
public record ValueKinds(String stored, String declared) {
  /** Throws unless this code version may add values to the map, or remove them unread. */
  public void checkWritable() {
    if (!stored.equals(declared)) {
      throw new SchemaException(
          "The collection's stored value kind is \"%s\", but the component declares \"%s\"; a PersistentSortedSet has \"none\". Declare the type that created it, or build a new collection"
              .formatted(stored, declared));
    }
  }
}
