package dev.tidemark.objects.value;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.objects.SchemaException;
import dev.tidemark.objects.schema.TypeIdentity;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/**
 * What a stored object says before its fields.
 *
 * <pre>
 * tag 55799  [formatVersion, typeName, {fields}]
 * tag 55799  [2, typeName, [relatedHash, ...], [formerTypeHash, ...], {fields}]
 * tag 55799  [2, typeName, [relatedHash, ...], [formerTypeHash, ...], [membership], {fields}]
 * </pre>
 *
 * @param formatVersion 2 if the absence of {@code relatedHashes} means that the type has none
 * @param relatedHashes tell code that lacks the type whether a scan concerns it; see {@link
 *     TypeFilter}
 * @param formerTypeHashes the hashes of the stored names of the other types that this object has
 *     had
 * @param membership null unless the object is a member of an indexed collection
 */
public record ObjectHeader(
    int formatVersion,
    String typeName,
    List<Integer> relatedHashes,
    List<Integer> formerTypeHashes,
    @Nullable Membership membership) {
  public static final String COLLECTION_TYPE_NAME = "tidemark.Collection";

  public static final int FIRST_FORMAT_VERSION = 1;
  static final int FORMAT_VERSION = 2;

  private static final String BUILT_IN_PREFIX = "tidemark.";
  private static final int SELF_DESCRIBED_TAG = 55799;

  /** That tag, and the start of an array of 3, 5 or 6 elements. */
  private static final IntSet PREFIXES = IntSet.of(0xd9d9f783, 0xd9d9f785, 0xd9d9f786);

  /** Returns the header of a new object. The built-in types keep the bytes of the first format. */
  public static ObjectHeader createHeader(Class<?> type) {
    String name = TypeIdentity.getInstance(type).name;
    return name.startsWith(BUILT_IN_PREFIX)
        ? new ObjectHeader(FIRST_FORMAT_VERSION, name, List.of(), List.of(), null)
        : new ObjectHeader(
            FORMAT_VERSION, name, TypeFilter.getRelatedHashes(type), List.of(), null);
  }

  public static boolean isTypedObject(byte[] data) {
    return data.length > Integer.BYTES && PREFIXES.contains(ByteBuffer.wrap(data).getInt());
  }

  /** Returns the membership in the header of {@code object}, which may hold any bytes, or null. */
  public static @Nullable Membership findMembership(ObjectVersion object) {
    ObjectHeader header = findHeader(object);
    return header == null ? null : header.membership;
  }

  /** Returns whether {@code object} holds the definitions of an indexed collection. */
  public static boolean isCollection(ObjectVersion object) {
    ObjectHeader header = findHeader(object);
    return header != null && header.typeName.equals(COLLECTION_TYPE_NAME);
  }

  /**
   * Returns {@code target} with every other type that {@code last} has or had among its former
   * types, so that the feeds of those types report a deletion. Either may hold any bytes.
   */
  public static ObjectVersion inheritFormerTypes(ObjectVersion last, ObjectVersion target) {
    ObjectHeader lastHeader = findHeader(last);
    ObjectHeader header = findHeader(target);
    if (lastHeader == null || header == null) {
      return target;
    }
    Set<Integer> hashes = new LinkedHashSet<>(header.formerTypeHashes);
    hashes.addAll(lastHeader.formerTypeHashes);
    if (!lastHeader.typeName.equals(header.typeName)) {
      hashes.add(TypeIdentity.hashName(lastHeader.typeName));
    }
    if (hashes.size() == header.formerTypeHashes.size()) {
      return target;
    }
    return new ObjectVersion(
        target.oid(),
        target.startTid(),
        target.endTid(),
        header.withFormerTypes(List.copyOf(hashes)).replaceHeader(target),
        target.referencedOids(),
        target.referencesComplete(),
        target.kind());
  }

  /** Returns this header, followed by the unchanged fields of the typed {@code object}. */
  private byte[] replaceHeader(ObjectVersion object) {
    byte[] data = Objects.requireNonNull(object.data());
    int fieldsOffset =
        (Integer)
            Decoder.decode(
                    data,
                    new ValueSource(object.oid(), _ -> null),
                    decoder -> {
                      readHeader(decoder);
                      return (int) decoder.parser.currentTokenLocation().getByteOffset();
                    })
                .value();
    // The generator requires the array's last element, so a null of one byte stands for the fields.
    byte[] head =
        Encoder.encode(
                this,
                /* isWholeObject= */ false,
                new RecordChanges(null, 0, /* needsMatching= */ false),
                encoder -> {
                  writeHeader(encoder);
                  encoder.generator.writeNull().writeEndArray();
                })
            .data();
    return ByteBuffer.allocate(head.length - 1 + data.length - fieldsOffset)
        .put(head, 0, head.length - 1)
        .put(data, fieldsOffset, data.length - fieldsOffset)
        .array();
  }

  /** Reads from the object's first token, and stops at the first token of its fields. */
  public static ObjectHeader readHeader(Decoder decoder) {
    int version = decoder.parser.nextIntValue(-1);
    if (version < FIRST_FORMAT_VERSION || version > FORMAT_VERSION) {
      throw new SchemaException(
          "object format %s is not supported; expected %s or %s"
              .formatted(version, FIRST_FORMAT_VERSION, FORMAT_VERSION));
    }
    decoder.parser.nextToken();
    String name = decoder.readString();
    return decoder.parser.nextToken() == JsonToken.START_ARRAY
        ? new ObjectHeader(
            version, name, readHashes(decoder), readHashes(decoder), readMembership(decoder))
        : new ObjectHeader(version, name, List.of(), List.of(), null);
  }

  public boolean isBuiltIn() {
    return typeName.startsWith(BUILT_IN_PREFIX);
  }

  public ObjectHeader withFormerTypes(List<Integer> hashes) {
    return new ObjectHeader(formatVersion, typeName, relatedHashes, hashes, membership);
  }

  public ObjectHeader withMembership(@Nullable Membership newMembership) {
    return newMembership == null
        ? this
        : new ObjectHeader(formatVersion, typeName, relatedHashes, formerTypeHashes, newMembership);
  }

  /** Opens the object's array. The caller writes the fields and closes it. */
  public void writeHeader(Encoder encoder) {
    boolean hasHashes =
        !relatedHashes.isEmpty() || !formerTypeHashes.isEmpty() || membership != null;
    encoder.generator.writeTag(SELF_DESCRIBED_TAG);
    encoder.generator.writeStartArray(this, membership != null ? 6 : hasHashes ? 5 : 3);
    encoder.generator.writeNumber(formatVersion);
    encoder.generator.writeString(typeName);
    if (hasHashes) {
      writeHashes(encoder, relatedHashes);
      writeHashes(encoder, formerTypeHashes);
    }
    if (membership != null) {
      membership.writeMembership(encoder);
    }
  }

  public static @Nullable ObjectHeader findHeader(ObjectVersion object) {
    byte[] data = object.data();
    try {
      return data == null || !isTypedObject(data)
          ? null
          : (ObjectHeader)
              Decoder.decode(
                      data, new ValueSource(object.oid(), _ -> null), ObjectHeader::readHeader)
                  .value();
    } catch (SchemaException _) {
      return null; // An application's own bytes may have the same prefix.
    }
  }

  private static @Nullable Membership readMembership(Decoder decoder) {
    if (!decoder.parser.hasToken(JsonToken.START_ARRAY)) {
      return null;
    }
    Membership membership = Membership.readMembership(decoder);
    decoder.parser.nextToken();
    return membership;
  }

  private static void writeHashes(Encoder encoder, List<Integer> hashes) {
    encoder.generator.writeStartArray(hashes, hashes.size());
    for (int hash : hashes) {
      encoder.generator.writeNumber(hash);
    }
    encoder.generator.writeEndArray();
  }

  private static List<Integer> readHashes(Decoder decoder) {
    decoder.expectToken(JsonToken.START_ARRAY);
    List<Integer> hashes = new ArrayList<>();
    while (decoder.advanceToElement()) {
      hashes.add(decoder.parser.getIntValue());
    }
    decoder.parser.nextToken();
    return hashes;
  }
}
