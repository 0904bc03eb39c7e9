package dev.tidemark.objects.value;

import dev.tidemark.objects.SchemaException;
import dev.tidemark.objects.codec.Cbor;
import dev.tidemark.objects.codec.Encoded;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.dataformat.cbor.CBORGenerator;
import tools.jackson.dataformat.cbor.CBORParser;

/** The state of one encoding. It belongs to the calling thread. */
public final class Encoder {
  public final CBORGenerator generator;
  private final LongArrayList referencedOids = new LongArrayList();

  /** Null if no value is replaced, or if the transaction has seen no unknown fields. */
  private final @Nullable FieldInheritance inheritance;

  private final RecordChanges changes;

  /** Null if the encoded value is that of a map entry. */
  private final @Nullable Object wholeObject;

  private Encoder(
      CBORGenerator generator,
      @Nullable FieldInheritance inheritance,
      RecordChanges changes,
      @Nullable Object wholeObject) {
    this.generator = generator;
    this.inheritance = inheritance;
    this.changes = changes;
    this.wholeObject = wholeObject;
  }

  /**
   * Lets {@code writer} encode {@code value}, and adds the written records to {@code changes}.
   *
   * @param isWholeObject false for the value of a map entry
   * @throws SchemaException if {@code value} would not read back equal, or if it is ambiguous which
   *     record the unknown fields of the replaced value belong to
   */
  public static Encoded encode(
      Object value, boolean isWholeObject, RecordChanges changes, Consumer<Encoder> writer) {
    FieldInheritance inheritance =
        changes.previous == null || !changes.needsMatching
            ? null
            : new FieldInheritance(value, changes.previous, isWholeObject, changes.snapshotTid);
    ByteArrayOutputStream output = new ByteArrayOutputStream(256);
    Encoder encoder =
        new Encoder(
            Cbor.createGenerator(output), inheritance, changes, isWholeObject ? value : null);
    try (CBORGenerator _ = encoder.generator) {
      writer.accept(encoder);
    } catch (JacksonException | ClassCastException e) {
      String reason =
          e instanceof JacksonException cause ? cause.getOriginalMessage() : e.getMessage();
      throw new SchemaException("Cannot encode " + value.getClass().getName() + ": " + reason, e);
    }
    return new Encoded(output.toByteArray(), encoder.referencedOids.toLongArray());
  }

  void writeNullable(ValueCodec codec, @Nullable Object value) {
    if (value != null) {
      codec.write(this, value);
    } else if (codec.getEmptyValue() == null) {
      writeNull();
    } else {
      throw new SchemaException(
          "a null collection or Optional would read back as empty. Store an empty one, or declare an Optional of the collection");
    }
  }

  void writeNull() {
    generator.writeTag(Cbor.ABSENT_TAG);
    generator.writeNull();
  }

  public void writeReference(long oid) {
    generator.writeTag(Cbor.REFERENCE_TAG);
    generator.writeNumber(oid);
    listReference(oid);
  }

  /** Adds a reference to the envelope's list. */
  void listReference(long oid) {
    referencedOids.add(oid);
  }

  /** Writes the {@code ownFields} of {@code instance}, or those that it inherits. */
  @SuppressWarnings("ReferenceEquality")
  void writeUnknownFields(Object instance, @Nullable RetainedFields ownFields) {
    RetainedFields fields =
        inheritance == null ? ownFields : inheritance.resolveFields(instance, ownFields);
    Decoded replacedObject = instance == wholeObject ? changes.previous : null;
    changes.addInstance(
        instance,
        ownFields,
        replacedObject != null || (inheritance != null && inheritance.hasEqualMatch(instance)));
    if (fields == null) {
      return;
    }
    // An object that keeps its fields is the same record, whatever its components are.
    changes.keepFields(
        replacedObject != null && fields.isStoredIn(replacedObject.value())
            ? replacedObject.value()
            : fields.getOriginal(instance),
        fields);
    fields.values.forEach(
        (name, value) -> {
          generator.writeName(name);
          try (CBORParser parser = Cbor.createParser(ByteArrays.getArray(value))) {
            parser.nextToken();
            Cbor.copyValue(parser, generator, referencedOids::add);
          }
        });
  }
}
