package dev.tidemark.objects;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The registered types, and the stored form of a whole object. Immutable.
 *
 * <pre>
 * tag 55799 (self-described CBOR)  [formatVersion, typeName, {field: value, ...}]
 * </pre>
 */
final class ObjectCodec implements ValueCodec {
  private static final int SELF_DESCRIBED_TAG = 55799;
  private static final byte[] PREFIX = {(byte) 0xd9, (byte) 0xd9, (byte) 0xf7, (byte) 0x83};
  private static final int FORMAT_VERSION = 1;
  private static final List<Class<?>> BUILT_IN_TYPES =
      List.of(
          ObjectSnapshot.Roots.class,
          PersistentCounter.Directory.class,
          PersistentCounter.Cell.class,
          TreeNode.class);

  private final TypeNames names = new TypeNames();

  /** Registers {@code types} and the target of every {@code Ref} that is reachable from them. */
  ObjectCodec(Collection<Class<?>> types) {
    Set<Type> visitedTypes = new HashSet<>(Set.of(TreeNode.class));
    for (Class<?> type : Stream.concat(BUILT_IN_TYPES.stream(), types.stream()).toList()) {
      names.addType(type);
      visitType(type, visitedTypes);
    }
  }

  Encoded encodeObject(Object value, @Nullable Decoded previous) {
    return Encoder.encode(this, value, previous);
  }

  Decoded decodeObject(long oid, byte[] data) {
    try {
      if (!isTypedObject(data)) {
        throw new SchemaException("it was not written as a typed object");
      }
      return Decoder.decode(data, this::read);
    } catch (SchemaException e) {
      throw new SchemaException("Cannot decode object " + oid + ": " + e.getMessage(), e);
    }
  }

  /** Returns whether {@code data} holds a {@code type}, without decoding its fields. */
  boolean isInstance(byte[] data, Class<?> type) {
    if (!isTypedObject(data)) {
      return false;
    }
    Class<?> storedType =
        names.findType((String) Decoder.decode(data, ObjectCodec::readHeader).value());
    return storedType != null && type.isAssignableFrom(storedType);
  }

  /** Throws a {@link SchemaException} unless objects can have the type {@code type}. */
  void checkRegistered(Class<?> type) {
    if (type.isSealed()) {
      Arrays.stream(type.getPermittedSubclasses()).forEach(this::checkRegistered);
    } else {
      names.getName(type);
    }
  }

  @Override
  public void write(Encoder encoder, Object value, @Nullable Object previous) {
    encoder.generator.writeTag(SELF_DESCRIBED_TAG);
    encoder.generator.writeStartArray(value, 3);
    encoder.generator.writeNumber(FORMAT_VERSION);
    encoder.generator.writeString(names.getName(value.getClass()));
    getBodyCodec(value.getClass()).write(encoder, value, previous);
    encoder.generator.writeEndArray();
  }

  @Override
  public Object read(Decoder decoder) {
    Class<?> type = names.getType(readHeader(decoder));
    decoder.parser.nextToken();
    return getBodyCodec(type).read(decoder);
  }

  private static ValueCodec getBodyCodec(Class<?> type) {
    return type == TreeNode.class ? TreeNode.CODEC : RecordCodec.getInstance(type);
  }

  private static boolean isTypedObject(byte[] data) {
    return data.length > PREFIX.length
        && Arrays.equals(data, 0, PREFIX.length, PREFIX, 0, PREFIX.length);
  }

  private static String readHeader(Decoder decoder) {
    int version = decoder.parser.nextIntValue(-1);
    if (version != FORMAT_VERSION) {
      throw new SchemaException(
          "object format " + version + " is not supported; expected " + FORMAT_VERSION);
    }
    decoder.parser.nextToken();
    return decoder.readString();
  }

  private void visitType(Type type, Set<Type> visitedTypes) {
    if (!visitedTypes.add(type)) {
      return;
    }
    Class<?> rawType = Codecs.getRawType(type);
    if (type instanceof ParameterizedType parameterized) {
      for (Type argument : parameterized.getActualTypeArguments()) {
        if (rawType == Ref.class && Codecs.getRawType(argument) != Object.class) {
          names.addType(Codecs.getRawType(argument));
        }
        visitType(argument, visitedTypes);
      }
    } else if (rawType.isRecord()) {
      RecordCodec.getInstance(rawType).checkComponents();
      for (RecordComponent component : rawType.getRecordComponents()) {
        visitType(component.getGenericType(), visitedTypes);
      }
    } else if (rawType.isInterface() && rawType.isSealed()) {
      for (Class<?> subtype : rawType.getPermittedSubclasses()) {
        visitType(subtype, visitedTypes);
      }
    }
  }
}
