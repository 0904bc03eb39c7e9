package dev.tidemark.objects.value;

import dev.tidemark.client.MapHandle;
import dev.tidemark.client.NodeCache;
import dev.tidemark.objects.Ref;
import dev.tidemark.objects.SchemaException;
import dev.tidemark.objects.codec.Cbor;
import dev.tidemark.objects.codec.Encoded;
import dev.tidemark.tree.TreeEntry;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Converts a sorted map's values. Nodes hold them encoded, so a write leaves the others intact. */
public sealed interface EntryValueCodec {
  /** The values of a set. */
  EntryValueCodec NONE = new WithoutBytes(false, 0);

  /** A reference needs no bytes besides the entry's reference list. */
  EntryValueCodec REFERENCE = new WithoutBytes(true, 0);

  static EntryValueCodec create(Type type) {
    return Codecs.getRawType(type) == Ref.class
        ? REFERENCE
        : new Inline(Codecs.createCodec(type), 0);
  }

  /** Returns the codec for entries whose key is encoded by {@code keyCodec}. */
  EntryValueCodec withKeyCodec(KeyCodec keyCodec);

  /** Encodes {@code value}, and adds the written records to {@code changes}. */
  Encoded encode(Object value, RecordChanges changes);

  /** For {@code assumesDeclaredTypes}, see {@code ObjectDatabase.assumeDeclaredTypes}. */
  Decoded decode(MapHandle map, TreeEntry entry, boolean assumesDeclaredTypes);

  /** Returns whether a stored value may have fields that its replacement must keep. */
  boolean needsPreviousEntry();

  /** Names the values' kind in a stored handle. No compatible change of their type alters it. */
  String getValueKind();

  /** The length of the entry's reference list tells a set's entry from one with a reference. */
  record WithoutBytes(boolean isReference, int keyReferenceCount) implements EntryValueCodec {
    @Override
    public EntryValueCodec withKeyCodec(KeyCodec keyCodec) {
      return new WithoutBytes(isReference, keyCodec.referenceCount());
    }

    @Override
    public boolean needsPreviousEntry() {
      return false;
    }

    @Override
    public String getValueKind() {
      return isReference ? "reference" : "none";
    }

    @Override
    public Encoded encode(Object value, RecordChanges changes) {
      return isReference
          ? Encoded.ofReference(((Ref<?>) value).oid())
          : new Encoded(Encoded.NO_DATA, Encoded.NO_OIDS);
    }

    @Override
    public Decoded decode(MapHandle map, TreeEntry entry, boolean assumesDeclaredTypes) {
      if (entry.value().length > 0
          || entry.referencedOids().length != keyReferenceCount + (isReference ? 1 : 0)) {
        throw new SchemaException(
            isReference
                ? "The stored map value is not a reference. Declare the value type that wrote it"
                : "The stored entry has a value. Declare the collection as a PersistentSortedMap");
      }
      return new Decoded(
          isReference ? new Ref<>(entry.referencedOids()[0]) : true, List.of(), true, 0);
    }
  }

  /** The value's CBOR, except that a present {@code Optional} of a reference is a reference. */
  record Inline(ValueCodec codec, int keyReferenceCount) implements EntryValueCodec {
    @Override
    public EntryValueCodec withKeyCodec(KeyCodec keyCodec) {
      return new Inline(codec, keyCodec.referenceCount());
    }

    @Override
    public boolean needsPreviousEntry() {
      return !(codec instanceof ScalarCodec);
    }

    @Override
    public String getValueKind() {
      // A double also accepts INTEGER, which precedes FLOAT.
      Cbor.Kind kind =
          Arrays.stream(Cbor.Kind.values()).filter(codec::acceptsKind).findFirst().orElseThrow();
      return switch (kind) {
        case NULL -> "none";
        case BOOLEAN -> "boolean";
        case INTEGER, FLOAT -> "number";
        case TEXT -> "text";
        case BYTES -> "bytes";
        case REFERENCE -> "reference";
        case ARRAY -> "collection";
        case MAP -> "record";
      };
    }

    @Override
    public Encoded encode(Object value, RecordChanges changes) {
      Encoded encoded =
          Encoder.encode(value, false, changes, encoder -> codec.write(encoder, value));
      return codec.acceptsKind(Cbor.Kind.REFERENCE) && encoded.referencedOids().length == 1
          ? Encoded.ofReference(encoded.referencedOids()[0])
          : encoded;
    }

    @Override
    public Decoded decode(MapHandle map, TreeEntry entry, boolean assumesDeclaredTypes) {
      try {
        return Decoder.decode(
            entry.value().length > 0 ? entry.value() : encodeReference(entry),
            createSource(map, entry.key(), assumesDeclaredTypes),
            decoder -> {
              decoder.setAssumesDeclaredTypes(assumesDeclaredTypes);
              return Objects.requireNonNull(decoder.readNullable(codec), "it is an empty Optional");
            });
      } catch (RuntimeException e) {
        throw new SchemaException("Cannot decode the map value: " + e.getMessage(), e);
      }
    }

    private ValueSource createSource(MapHandle map, byte[] key, boolean assumesDeclaredTypes) {
      return new ValueSource(
          map.rootOid(),
          snapshot -> {
            TreeEntry entry = snapshot.openMap(map, NodeCache.NONE).findEntry(key);
            return entry == null ? null : decode(map, entry, assumesDeclaredTypes);
          });
    }

    private byte[] encodeReference(TreeEntry entry) {
      if (entry.referencedOids().length == keyReferenceCount) {
        throw new SchemaException(
            "the entry has none. Declare the collection as a PersistentSortedSet");
      }
      long oid = entry.referencedOids()[0];
      return Encoder.encode(
              entry,
              false,
              new RecordChanges(null, 0, false),
              encoder -> encoder.writeReference(oid))
          .data();
    }
  }
}
