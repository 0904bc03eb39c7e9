package dev.tidemark.objects;

import java.lang.reflect.Type;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts a sorted map's values. Nodes hold them encoded, so a write leaves the others intact. */
interface EntryValueCodec {
  /** The values of a set. */
  EntryValueCodec NONE =
      new EntryValueCodec() {
        @Override
        public Encoded encode(Object value, @Nullable TreeEntry previous) {
          return new Encoded(Encoded.NO_DATA, Encoded.NO_OIDS);
        }

        @Override
        public Object decode(TreeEntry entry) {
          return true;
        }
      };

  /** A reference needs no bytes besides the entry's reference list. */
  EntryValueCodec REFERENCE =
      new EntryValueCodec() {
        @Override
        public Encoded encode(Object value, @Nullable TreeEntry previous) {
          return Encoded.ofReference(((Ref<?>) value).oid());
        }

        @Override
        public Object decode(TreeEntry entry) {
          if (entry.value().length > 0 || entry.referencedOids().length == 0) {
            throw new SchemaException("The stored map value is not a reference");
          }
          return new Ref<>(entry.referencedOids()[0]);
        }
      };

  static EntryValueCodec create(Type type) {
    if (Codecs.getRawType(type) == Ref.class) {
      return REFERENCE;
    }
    ValueCodec codec = Codecs.createCodec(type);
    return new EntryValueCodec() {
      @Override
      public Encoded encode(Object value, @Nullable TreeEntry previous) {
        boolean mayHaveUnknownFields = previous != null && !(codec instanceof ScalarCodec);
        return Encoder.encode(
            codec,
            value,
            mayHaveUnknownFields ? decodeEntry(Objects.requireNonNull(previous)) : null);
      }

      @Override
      public Object decode(TreeEntry entry) {
        return decodeEntry(entry).value();
      }

      private Decoded decodeEntry(TreeEntry entry) {
        return Decoder.decode(
            entry.value(), decoder -> Objects.requireNonNull(decoder.readNullable(codec)));
      }
    };
  }

  /**
   * Encodes {@code value} as the replacement of {@code previous}, whose unknown fields it keeps.
   */
  Encoded encode(Object value, @Nullable TreeEntry previous);

  Object decode(TreeEntry entry);
}
