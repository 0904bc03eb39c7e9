package dev.tidemark.objects;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.objects.value.ObjectHeader;
import dev.tidemark.objects.value.TypeFilter;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Decides whether an object has the type of a scan, a feed or {@code findReference}. A writer that
 * is limited to one collection chooses the headers of its members, but not their collection, which
 * the primary takes from the first reference. So a member has only a type that its collection
 * admits. One thread uses it at a time.
 */
final class TypeSelector {
  private final ObjectSnapshot snapshot;
  private final TypeFilter filter;

  /** The member types of each collection that has none of the selected type; otherwise empty. */
  private final Map<Long, Set<String>> unrelatedTypesByOid = new HashMap<>();

  TypeSelector(ObjectSnapshot snapshot, TypeFilter filter) {
    this.snapshot = snapshot;
    this.filter = filter;
  }

  /**
   * Returns whether {@code object} exists and has the selected type.
   *
   * @throws SchemaException if it may have that type, but this code version cannot read it
   */
  boolean isSelected(ObjectVersion object) {
    byte[] data = object.data();
    try {
      return data != null
          && ObjectCodec.testHeader(object.oid(), data, filter::isSelected)
          && isAdmitted(object);
    } catch (SchemaException unreadable) {
      if (isAdmitted(object)) {
        throw unreadable;
      }
      return false;
    }
  }

  /** Returns whether an earlier version of {@code object} had the selected type. */
  boolean wasSelected(ObjectVersion object) {
    ObjectHeader header = ObjectHeader.findHeader(object);
    return header != null && filter.wasSelected(header);
  }

  private boolean isAdmitted(ObjectVersion object) {
    long[] references = object.referencedOids();
    if (!object.kind().isProtected() || references.length == 0) {
      return true;
    }
    Set<String> types =
        unrelatedTypesByOid.computeIfAbsent(references[0], this::readUnrelatedTypes);
    if (types.isEmpty()) {
      return true;
    }
    ObjectHeader header = ObjectHeader.findHeader(object);
    return header != null && types.contains(header.typeName());
  }

  private Set<String> readUnrelatedTypes(long collectionOid) {
    ObjectVersion definitions = snapshot.findVersion(collectionOid);
    if (definitions == null || !ObjectHeader.isCollection(definitions)) {
      return Set.of();
    }
    Set<String> types = CollectionVersion.getVersion(snapshot, collectionOid).stored.memberTypes();
    return filter.overlapsTypes(types) ? Set.of() : types;
  }
}
