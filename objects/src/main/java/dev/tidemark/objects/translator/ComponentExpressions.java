package dev.tidemark.objects.translator;

import dev.tidemark.objects.Bytes;
import dev.tidemark.objects.Ref;
import dev.tidemark.objects.StoredField;
import dev.tidemark.objects.expression.KeyExpression;
import dev.tidemark.objects.expression.KeyOperator;
import dev.tidemark.objects.schema.FieldNames;
import dev.tidemark.objects.schema.ReachableTypes;
import dev.tidemark.objects.value.Codecs;
import dev.tidemark.objects.value.Conversion;
import dev.tidemark.objects.value.KeyCodec;
import dev.tidemark.objects.value.ScalarCodec;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Creates the {@link KeyExpression}s that read and construct the application's records. */
public final class ComponentExpressions {
  /** They return their only argument, or an equal copy. */
  private static final Set<String> COPYING_METHODS =
      Set.of(
          "java/util/List.copyOf",
          "java/util/Set.copyOf",
          "java/util/Map.copyOf",
          "java/util/Collections.unmodifiableList",
          "java/util/Collections.unmodifiableSet",
          "java/util/Collections.unmodifiableMap",
          "java/util/Objects.requireNonNull");

  private static final Set<Opcode> PLAIN_ACCESSOR_OPCODES =
      Set.of(
          Opcode.ALOAD_0,
          Opcode.CHECKCAST,
          Opcode.ARETURN,
          Opcode.IRETURN,
          Opcode.LRETURN,
          Opcode.DRETURN);

  private static final MethodTypeDesc EQUALS_SIGNATURE =
      MethodTypeDesc.of(ConstantDescs.CD_boolean, ConstantDescs.CD_Object);

  private ComponentExpressions() {}

  static Optional<RecordComponent> findComponent(Class<?> type, String name) {
    return type.isRecord()
        ? Arrays.stream(type.getRecordComponents())
            .filter(component -> component.getName().equals(name))
            .findFirst()
        : Optional.empty();
  }

  /**
   * Returns the stored value of {@code component} in the record {@code source}.
   *
   * @param resolvedType the component's type, with the type arguments of {@code source}
   */
  static KeyExpression readComponent(
      KeyExpression source, RecordComponent component, Type resolvedType) {
    if (component.getDeclaringRecord() == Ref.class) {
      return source; // A reference is evaluated as its OID.
    }
    Class<?> type = component.getType();
    if (Conversion.find(component) != null || type == char.class || type == Character.class) {
      throw new UntranslatableException(
          "reads %s, which is a char or has a converter".formatted(describeComponent(component)));
    }
    FieldNames names = FieldNames.fromComponent(component);
    if (source.operator() == KeyOperator.RECORD) {
      return source.operands().get(source.arguments().indexOf(names.name()));
    }
    List<String> allNames = new ArrayList<>(List.of(names.name()));
    allNames.addAll(names.aliases());
    List<KeyExpression> operands = new ArrayList<>(List.of(source));
    if (isKeptByConstructor(component) && (!isCollection(type) || isKeptByAccessor(component))) {
      findDefault(component, resolvedType).ifPresent(operands::add);
    }
    return new KeyExpression(KeyOperator.FIELD, operands, allNames);
  }

  /**
   * Returns whether the accessor of {@code component} receives the stored value, and may replace
   * it, as in {@code title == null ? "untitled" : title}. Other components are read as stored,
   * which is as their accessor returned them.
   */
  static boolean needsAccessorCode(RecordComponent component) {
    return !isCollection(component.getType()) && isKeptByConstructor(component);
  }

  /**
   * Returns whether {@code type} is or contains a type whose equal values may be stored
   * differently.
   */
  static boolean hasOverriddenEquals(Type type) {
    // URI.equals ignores the case of a host.
    return ReachableTypes.streamClasses(type)
        .anyMatch(
            part ->
                part == URI.class
                    || (part.isRecord() && part != Ref.class && !hasGeneratedEquals(part)));
  }

  /** The compiler's {@code equals} is one call of {@code ObjectMethods}. */
  private static boolean hasGeneratedEquals(Class<?> recordType) {
    return ClassFiles.findCode(recordType, "equals", EQUALS_SIGNATURE).orElse(List.of()).stream()
        .anyMatch(
            element ->
                element instanceof InvokeDynamicInstruction call
                    && call.bootstrapMethod().owner().displayName().equals("ObjectMethods"));
  }

  /** Returns the record that the canonical constructor of {@code type} makes of {@code values}. */
  static KeyExpression constructRecord(Class<?> type, List<KeyExpression> values) {
    List<String> names = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      if (!isKeptByConstructor(component)) {
        throw new UntranslatableException(
            "calls a constructor that may change " + describeComponent(component));
      }
      if (isCollection(component.getType()) && !isKeptByAccessor(component)) {
        throw new UntranslatableException(
            "creates a record whose accessor may change " + describeComponent(component));
      }
      names.add(FieldNames.fromComponent(component).name());
    }
    return new KeyExpression(KeyOperator.RECORD, values, names);
  }

  /** Returns {@code key}, with a list of its components in place of each record. */
  public static KeyExpression flattenKey(KeyExpression key, KeyCodec codec) {
    if (!codec.isRecord() || key.equals(KeyExpression.NULL)) {
      return key;
    }
    if (key.operator() == KeyOperator.IF) {
      List<KeyExpression> operands = key.operands();
      return new KeyExpression(
          KeyOperator.IF,
          List.of(
              operands.getFirst(),
              flattenKey(operands.get(1), codec),
              flattenKey(operands.getLast(), codec)),
          key.arguments());
    }
    RecordComponent[] components = codec.type().getRecordComponents();
    KeyExpression[] values = new KeyExpression[components.length];
    Arrays.setAll(
        values,
        index ->
            flattenKey(readKeyComponent(key, components[index]), codec.components().get(index)));
    return key.selectByNull(KeyExpression.NULL, KeyExpression.createNode(KeyOperator.LIST, values));
  }

  /** A query encodes the results of a key's accessors, so the index must hold those too. */
  private static KeyExpression readKeyComponent(KeyExpression key, RecordComponent component) {
    return isKeptByAccessor(component)
        ? readComponent(key, component, component.getType())
        : KeyTranslator.translateAccessor(key, component);
  }

  /** Applies {@link #flattenKey} to each element of the list {@code keys}. */
  public static KeyExpression flattenKeys(KeyExpression keys, KeyCodec codec) {
    if (!codec.isRecord()) {
      return keys;
    }
    KeyExpression key = flattenKey(KeyExpression.createVariable(1), codec);
    return KeyExpression.createNode(
        KeyOperator.FLAT_MAP, "1", keys, KeyExpression.createNode(KeyOperator.LIST, key));
  }

  static MethodTypeDesc getCanonicalSignature(Class<?> recordType) {
    List<Class<?>> parameterTypes =
        Arrays.stream(recordType.getRecordComponents())
            .<Class<?>>map(RecordComponent::getType)
            .toList();
    return MethodType.methodType(void.class, parameterTypes).describeConstable().orElseThrow();
  }

  /** Returns what a read passes to the constructor if the field is absent. */
  private static Optional<KeyExpression> findDefault(RecordComponent component, Type resolvedType) {
    StoredField annotation = component.getAnnotation(StoredField.class);
    String defaultText = annotation == null ? "" : annotation.defaultValue();
    if (resolvedType instanceof TypeVariable<?>) {
      return defaultText.isEmpty() ? Optional.of(KeyExpression.NULL) : Optional.empty();
    }
    Class<?> type = Codecs.getRawType(resolvedType);
    ScalarCodec scalar = ScalarCodec.find(type);
    if (scalar == null) {
      return Optional.of(isCollection(type) ? KeyExpression.EMPTY_LIST : KeyExpression.NULL);
    }
    Object value =
        defaultText.isEmpty() ? scalar.emptyValue() : scalar.textParser().apply(defaultText);
    return value instanceof Bytes
        ? Optional.empty()
        : Optional.of(value == null ? KeyExpression.NULL : KeyExpression.createConstant(value));
  }

  /** Returns whether the canonical constructor certainly assigns the argument that it was given. */
  private static boolean isKeptByConstructor(RecordComponent component) {
    Class<?> type = component.getDeclaringRecord();
    List<CodeElement> code =
        ClassFiles.findCode(type, ConstantDescs.INIT_NAME, getCanonicalSignature(type))
            .orElse(List.of());
    int slot = getParameterSlot(component);
    for (int index = 0; index < code.size(); index++) {
      boolean isChanged =
          switch (code.get(index)) {
            case IncrementInstruction increment -> increment.slot() == slot;
            case StoreInstruction store -> store.slot() == slot && !followsLoad(code, index, slot);
            case FieldInstruction field ->
                field.opcode() == Opcode.PUTFIELD
                    && field.name().equalsString(component.getName())
                    && !followsLoad(code, index, slot);
            default -> false;
          };
      if (isChanged) {
        return false;
      }
    }
    return !code.isEmpty();
  }

  /** Returns whether the accessor certainly returns its field, or a copy. */
  private static boolean isKeptByAccessor(RecordComponent component) {
    MethodTypeDesc signature =
        MethodTypeDesc.of(component.getType().describeConstable().orElseThrow());
    List<CodeElement> code =
        ClassFiles.findCode(component.getDeclaringRecord(), component.getName(), signature)
            .orElse(List.of());
    return !code.isEmpty()
        && code.stream()
            .allMatch(
                element ->
                    switch (element) {
                      case FieldInstruction field ->
                          field.opcode() == Opcode.GETFIELD
                              && field.name().equalsString(component.getName());
                      case InvokeInstruction call -> isCopyingCall(call);
                      case Instruction other -> PLAIN_ACCESSOR_OPCODES.contains(other.opcode());
                      default -> false;
                    });
  }

  private static boolean isCopyingCall(InvokeInstruction call) {
    return call.typeSymbol().parameterCount() == 1
        && COPYING_METHODS.contains(call.owner().asInternalName() + "." + call.name());
  }

  /** Returns whether the instruction at {@code index} gets the value of {@code slot}, or a copy. */
  private static boolean followsLoad(List<CodeElement> code, int index, int slot) {
    return switch (code.get(index - 1)) {
      case LoadInstruction load -> load.slot() == slot;
      case InvokeInstruction call -> isCopyingCall(call) && followsLoad(code, index - 1, slot);
      case Instruction other ->
          other.opcode() == Opcode.CHECKCAST && followsLoad(code, index - 1, slot);
      default -> false;
    };
  }

  private static boolean isCollection(Class<?> type) {
    return type == List.class || type == Set.class || type == Map.class;
  }

  private static int getParameterSlot(RecordComponent component) {
    return 1
        + Arrays.stream(component.getDeclaringRecord().getRecordComponents())
            .takeWhile(other -> !other.getName().equals(component.getName()))
            .mapToInt(other -> TypeKind.from(other.getType()).slotSize())
            .sum();
  }

  private static String describeComponent(RecordComponent component) {
    return component.getDeclaringRecord().getSimpleName() + "." + component.getName();
  }
}
