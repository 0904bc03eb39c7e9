package dev.tidemark.objects;

import dev.tidemark.client.ReadTransaction;
import dev.tidemark.objects.codec.Encoded;
import dev.tidemark.objects.index.StoredCollection;
import dev.tidemark.objects.schema.TypeIdentity;
import dev.tidemark.objects.schema.TypeNames;
import dev.tidemark.objects.value.Codecs;
import dev.tidemark.objects.value.Conversion;
import dev.tidemark.objects.value.Decoded;
import dev.tidemark.objects.value.Decoder;
import dev.tidemark.objects.value.Encoder;
import dev.tidemark.objects.value.Membership;
import dev.tidemark.objects.value.ObjectHeader;
import dev.tidemark.objects.value.RecordChanges;
import dev.tidemark.objects.value.RecordCodec;
import dev.tidemark.objects.value.ResolvedType;
import dev.tidemark.objects.value.TypeFilter;
import dev.tidemark.objects.value.ValueSource;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/**
 * The registered types, and the stored form of a whole object ({@link ObjectHeader}). Immutable.
 */
final class ObjectCodec {
  private static final ClassValue<ObjectHeader> HEADERS =
      new ClassValue<>() {
        @Override
        protected ObjectHeader computeValue(Class<?> type) {
          return ObjectHeader.createHeader(type);
        }
      };

  /** Reserves the name of nodes, which only their map reads. */
  @StoredType(name = "tidemark.TreeNode")
  private record Node() {}

  private static final List<Class<?>> BUILT_IN_TYPES =
      List.of(
          ObjectSnapshot.Roots.class,
          PersistentCounter.Directory.class,
          PersistentCounter.Cell.class,
          PersistentBlob.Manifest.class,
          StoredCollection.class,
          TaskDirectory.class,
          Node.class);

  /** See {@link ObjectDatabase#assumeDeclaredTypes}. */
  final boolean assumesDeclaredTypes;

  private final TypeNames names;

  /** Registers {@code types} and the target of every {@code Ref} that is reachable from them. */
  ObjectCodec(Collection<Class<?>> types) {
    this(new TypeNames(), false);
    Set<Type> visitedTypes = new HashSet<>();
    for (Class<?> type : Stream.concat(BUILT_IN_TYPES.stream(), types.stream()).toList()) {
      names.addType(type);
      visitType(type, null, visitedTypes);
    }
  }

  private ObjectCodec(TypeNames names, boolean assumesDeclaredTypes) {
    this.names = names;
    this.assumesDeclaredTypes = assumesDeclaredTypes;
  }

  ObjectCodec assumeDeclaredTypes() {
    return new ObjectCodec(names, true);
  }

  boolean isRegistered(String typeName) {
    return names.findType(typeName) != null;
  }

  /**
   * Encodes {@code value} as a new object, or as the replacement of {@code previous}.
   *
   * @throws SchemaException if it would not read back equal, or cannot replace {@code previous}
   */
  Encoded encodeObject(Object value, @Nullable Decoded previous) {
    FieldLossCheck check = new FieldLossCheck();
    if (previous != null) {
      check.recordRead(previous);
    }
    return encodeObject(value, previous, null, check);
  }

  /** Also stores {@code membership}, unless it is null, and adds the write to {@code check}. */
  Encoded encodeObject(
      Object value,
      @Nullable Decoded previous,
      @Nullable Membership membership,
      FieldLossCheck check) {
    ObjectHeader header = createHeader(value.getClass(), previous).withMembership(membership);
    return check.encodeWrite(previous, changes -> writeObject(value, header, changes));
  }

  private static Encoded writeObject(Object value, ObjectHeader header, RecordChanges changes) {
    return Encoder.encode(
        value,
        true,
        changes,
        encoder -> {
          header.writeHeader(encoder);
          encoder.generator.writeStartObject();
          RecordCodec.getInstance(value.getClass()).writeFields(encoder, value, true);
          encoder.generator.writeEndArray();
        });
  }

  Decoded decodeObject(long oid, byte[] data) {
    try {
      if (!ObjectHeader.isTypedObject(data)) {
        throw new SchemaException("it was not written as a typed object");
      }
      return Decoder.decode(
          data, new ValueSource(oid, snapshot -> findObject(snapshot, oid)), this::readObject);
    } catch (SchemaException e) {
      throw createDecodingException(oid, e);
    }
  }

  /** Returns the filter of a scan or feed, or throws unless objects can have {@code type}. */
  TypeFilter createFilter(Class<?> type) {
    return new TypeFilter(names, type);
  }

  /** Applies {@code test} to an object's header. Returns false if it is not a typed object. */
  static boolean testHeader(long oid, byte[] data, Predicate<ObjectHeader> test) {
    try {
      return ObjectHeader.isTypedObject(data)
          && test.test(
              (ObjectHeader)
                  Decoder.decode(data, new ValueSource(oid, _ -> null), ObjectHeader::readHeader)
                      .value());
    } catch (SchemaException e) {
      throw createDecodingException(oid, e);
    }
  }

  private ObjectHeader createHeader(Class<?> type, @Nullable Decoded previous) {
    names.getName(type); // Throws unless it is registered.
    ObjectHeader header = HEADERS.get(type);
    if (previous == null) {
      return header;
    }
    Class<?> previousType = previous.value().getClass();
    List<Integer> formerHashes = previous.formerTypeHashes();
    if (previousType != type) {
      // The type argument of a Ref is erased, so only the two classes can show that it is wrong.
      if (!TypeFilter.canReplace(type, previousType)) {
        throw new SchemaException(
            "A %s cannot replace a %s: the reference has the wrong type. To change an object's type, let both implement one sealed interface, or create a new object"
                .formatted(type.getName(), previousType.getName()));
      }
      Stream<Integer> addedHashes =
          TypeIdentity.getInstance(previousType).streamNames().map(TypeIdentity::hashName);
      formerHashes = Stream.concat(formerHashes.stream(), addedHashes).distinct().toList();
    }
    return formerHashes.isEmpty() ? header : header.withFormerTypes(formerHashes);
  }

  private @Nullable Decoded findObject(ReadTransaction snapshot, long oid) {
    byte[] data = snapshot.loadVersion(oid).data();
    return data == null ? null : decodeObject(oid, data);
  }

  private Object readObject(Decoder decoder) {
    ObjectHeader header = ObjectHeader.readHeader(decoder);
    decoder.recordHeader(header);
    Class<?> type = names.getType(header.typeName());
    if (type == Node.class) {
      throw new SchemaException("it is a node of a sorted collection or a counter");
    }
    // Only this library declares the built-in types, which keep the first format.
    decoder.setAssumesDeclaredTypes(assumesDeclaredTypes || header.isBuiltIn());
    if (header.formatVersion() == ObjectHeader.FIRST_FORMAT_VERSION) {
      decoder.acceptUntyped("the object");
    }
    decoder.expectToken(JsonToken.START_OBJECT);
    return RecordCodec.getInstance(type).readFields(decoder, true);
  }

  private static SchemaException createDecodingException(long oid, SchemaException cause) {
    return new SchemaException("Cannot decode object " + oid + ": " + cause.getMessage(), cause);
  }

  /**
   * Checks and registers what {@code type} reaches, except inside the type of {@code conversion}.
   */
  private void visitType(Type type, @Nullable Conversion conversion, Set<Type> visitedTypes) {
    Class<?> rawType = Codecs.getRawType(type);
    if (conversion != null && rawType == conversion.type()) {
      return;
    }
    List<Type> arguments = ResolvedType.listArguments(type);
    if (rawType.isRecord() && rawType != Ref.class) {
      if (visitedTypes.add(type)) {
        RecordCodec.getInstance(type).checkComponents();
        for (RecordComponent component : rawType.getRecordComponents()) {
          Type componentType = ResolvedType.resolveComponent(component, arguments);
          visitType(componentType, Conversion.find(component), visitedTypes);
        }
      }
    } else if (rawType.isInterface() && rawType.isSealed()) {
      for (Class<?> subtype : rawType.getPermittedSubclasses()) {
        visitType(subtype, null, visitedTypes);
      }
    } else {
      for (Type argument : arguments) {
        Class<?> rawArgument = Codecs.getRawType(argument);
        if (rawType == Ref.class && rawArgument != Object.class) {
          names.addType(rawArgument);
          // A whole object does not store its type arguments.
          visitType(rawArgument, null, visitedTypes);
        } else {
          visitType(argument, conversion, visitedTypes);
        }
      }
    }
  }
}
