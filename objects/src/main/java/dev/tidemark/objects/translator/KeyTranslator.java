package dev.tidemark.objects.translator;

import dev.tidemark.objects.KeyFunction;
import dev.tidemark.objects.Ref;
import dev.tidemark.objects.Words;
import dev.tidemark.objects.expression.KeyExpression;
import dev.tidemark.objects.expression.KeyOperator;
import dev.tidemark.objects.value.ResolvedType;
import java.lang.classfile.CodeElement;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.MethodType;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Translates one {@link KeyFunction} into a {@link KeyExpression}, by running its code on symbolic
 * values. It decides what a call means: a component, a method of {@link LibraryCalls}, or a method
 * of the application, which a {@link SymbolicFrame} runs. It belongs to the calling thread.
 *
 * <p>A symbolic value is a {@link TypedExpression}, a {@code KeyExpression} of null or a number, a
 * {@link Closure}, or a Java object that is known at the declaration, such as a {@code Locale}.
 */
public final class KeyTranslator {
  /** These two limits end loops, recursion and the repeated doubling of an expression. */
  private static final int MAX_INSTRUCTION_COUNT = 2000;

  private static final int MAX_NODE_COUNT = 500;
  private static final int MAX_CALL_DEPTH = 32;

  record MethodName(ClassDesc owner, String name, MethodTypeDesc signature, boolean isStatic) {
    @Override
    public String toString() {
      return owner.displayName() + "." + name;
    }
  }

  /** A lambda or method reference, with the symbolic values that it has captured. */
  record Closure(MethodName method, List<Object> capturedValues) {}

  final NullDereferences dereferences = new NullDereferences();

  private final Class<?> memberType;
  private final boolean isMultiValued;
  private final ClassLoader loader;
  private int instructionCount;
  private int callDepth;
  private int variableCount;
  private boolean removesDuplicates;
  private boolean readsSizeOrIndex;

  private KeyTranslator(Class<?> memberType, boolean isMultiValued, ClassLoader loader) {
    this.memberType = memberType;
    this.isMultiValued = isMultiValued;
    this.loader = loader;
  }

  /** Returns the expression of {@code function}, or throws an {@link UntranslatableException}. */
  public static KeyExpression translateFunction(
      Class<?> memberType, boolean isMultiValued, KeyFunction<?, ?> function) {
    KeyTranslator translator =
        new KeyTranslator(memberType, isMultiValued, function.getClass().getClassLoader());
    return translator.finishTranslation(
        translator.applyClosure(
            readClosure(function), new TypedExpression(KeyExpression.MEMBER, memberType)));
  }

  /** Returns what the accessor of {@code component} returns for the record {@code source}. */
  static KeyExpression translateAccessor(KeyExpression source, RecordComponent component) {
    Class<?> type = component.getDeclaringRecord();
    KeyTranslator translator = new KeyTranslator(type, false, type.getClassLoader());
    TypedExpression receiver = new TypedExpression(source, type);
    // The caller has tested source for null.
    NullDereferences.Outcome outcome =
        translator.dereferences.runConditionalCode(
            source, () -> TypedExpression.fromValue(translator.callAccessor(receiver, component)));
    translator.dereferences.recordFailure(outcome.failure());
    return translator.finishTranslation(outcome.value());
  }

  private KeyExpression finishTranslation(TypedExpression result) {
    if (removesDuplicates && readsSizeOrIndex) {
      throw new UntranslatableException("removes duplicates, and also calls size, get or getFirst");
    }
    return dereferences.guardResult(result.expression());
  }

  /** Returns the expression of a symbolic value that is data. */
  static KeyExpression toExpression(Object value) {
    return switch (value) {
      case TypedExpression typed -> toExpression(typed.expression());
      case KeyExpression expression -> {
        if (expression.streamValueNodes().skip(MAX_NODE_COUNT).findAny().isPresent()) {
          throw new UntranslatableException("has over %s operations".formatted(MAX_NODE_COUNT));
        }
        yield expression;
      }
      case String _, Boolean _, Integer _, Long _, Double _, Enum<?> _ ->
          KeyExpression.createConstant(value);
      default -> throw new UntranslatableException("uses the value " + value);
    };
  }

  /** Returns the symbolic value of a captured variable or a constant. */
  static Object toSymbolicValue(@Nullable Object value) {
    return value == null ? KeyExpression.NULL : value;
  }

  /** Returns the result of the symbolic {@code function} for {@code argument}. */
  TypedExpression applyClosure(Object function, TypedExpression argument) {
    if (!(function instanceof Closure closure)) {
      throw new UntranslatableException("passes a function that is no lambda of its own code");
    }
    List<Object> arguments = new ArrayList<>(closure.capturedValues());
    arguments.add(argument);
    return TypedExpression.fromValue(callMethod(closure.method(), arguments));
  }

  /**
   * Returns the joined lists that {@code body} gives for the elements of {@code list}. An element
   * for which it fails is omitted from a list of keys, and makes a single key null.
   */
  TypedExpression mapElements(TypedExpression list, UnaryOperator<TypedExpression> body) {
    int number = ++variableCount;
    TypedExpression element =
        new TypedExpression(KeyExpression.createVariable(number), list.getTypeArgument(0));
    NullDereferences.Outcome outcome =
        dereferences.runConditionalCode(KeyExpression.MEMBER, () -> body.apply(element));
    variableCount--;
    UnaryOperator<KeyExpression> joinLists =
        results ->
            KeyExpression.createNode(
                KeyOperator.FLAT_MAP, Integer.toString(number), list.expression(), results);
    KeyExpression results = outcome.value().expression();
    if (isMultiValued) {
      results = KeyExpression.createGuard(outcome.failure(), results);
    } else if (!outcome.failure().equals(KeyExpression.FALSE)) {
      KeyExpression failures =
          joinLists.apply(
              KeyExpression.createIf(
                  outcome.failure(),
                  KeyExpression.createNode(KeyOperator.LIST, KeyExpression.TRUE),
                  KeyExpression.EMPTY_LIST));
      dereferences.recordFailure(
          KeyExpression.createNode(
              KeyOperator.LESS,
              KeyExpression.createInteger(0),
              KeyExpression.createNode(KeyOperator.SIZE, failures)));
    }
    return TypedExpression.createList(joinLists.apply(results), outcome.value().getTypeArgument(0));
  }

  /**
   * Notes a removal of duplicates. It has no operator, because stored records lack Java's {@code
   * equals}, and an index ignores repeated keys. Only a size or an index could show the difference.
   */
  void recordDuplicateRemoval() {
    removesDuplicates = true;
  }

  void recordSizeOrIndexRead() {
    readsSizeOrIndex = true;
  }

  /** Returns {@code component} of the symbolic record {@code source}. */
  static TypedExpression readComponent(Object source, RecordComponent component) {
    TypedExpression typed = TypedExpression.fromValue(source);
    Type type = ResolvedType.resolveComponent(component, ResolvedType.listArguments(typed.type()));
    return new TypedExpression(
        ComponentExpressions.readComponent(typed.expression(), component, type), type);
  }

  /** Returns the result of a call. The receiver, if any, is the first of {@code arguments}. */
  Object callMethod(MethodName method, List<Object> arguments) {
    Class<?> owner = loadClass(method.owner());
    if (method.name().equals(ConstantDescs.INIT_NAME)) {
      if (!owner.isRecord()
          || owner == Ref.class
          || !method.signature().equals(ComponentExpressions.getCanonicalSignature(owner))) {
        throw new UntranslatableException(
            "creates a %s without a record's canonical constructor"
                .formatted(owner.getSimpleName()));
      }
      return new TypedExpression(
          ComponentExpressions.constructRecord(
              owner, arguments.stream().map(KeyTranslator::toExpression).toList()),
          owner);
    }
    // An empty Optional is null too, but its methods accept that.
    if (!method.isStatic() && owner != Optional.class) {
      dereferences.recordDereference(arguments.getFirst());
    }
    if (isLibraryClass(owner)
        || (owner.isEnum() && !method.isStatic() && method.name().matches("name|equals"))) {
      return LibraryCalls.translateCall(this, owner, method, arguments);
    }
    if (method.isStatic() || method.name().startsWith("lambda$") || owner.isEnum()) {
      return runMethod(owner, method, arguments);
    }
    boolean isMember =
        arguments.getFirst() instanceof TypedExpression receiver
            && receiver.expression().equals(KeyExpression.MEMBER);
    Class<?> receiverType = isMember ? memberType : owner;
    List<Object> results =
        streamRecordTypes(receiverType, method)
            .map(type -> callRecordMethod(type, owner, method, arguments))
            .toList();
    if (results.stream()
            .map(result -> result instanceof TypedExpression typed ? typed.expression() : result)
            .distinct()
            .count()
        != 1) {
      throw new UntranslatableException(
          "calls %s, which differs between the types that implement it".formatted(method));
    }
    return results.getFirst();
  }

  Class<?> loadClass(ClassDesc name) {
    String descriptor = name.descriptorString();
    try {
      return Class.forName(
          descriptor.substring(1, descriptor.length() - 1).replace('/', '.'), false, loader);
    } catch (ClassNotFoundException e) {
      throw new UntranslatableException("uses " + name.displayName(), e);
    }
  }

  void countInstruction() {
    if (++instructionCount > MAX_INSTRUCTION_COUNT) {
      throw new UntranslatableException(
          "runs over %s instructions".formatted(MAX_INSTRUCTION_COUNT));
    }
  }

  private Object callRecordMethod(
      Class<?> recordType, Class<?> owner, MethodName method, List<Object> arguments) {
    Optional<RecordComponent> component =
        ComponentExpressions.findComponent(recordType, method.name());
    if (component.isPresent() && method.signature().parameterCount() == 0) {
      return callAccessor(arguments.getFirst(), component.get());
    }
    Class<?> implementingType =
        Stream.concat(
                Arrays.stream(recordType.getDeclaredMethods()),
                Arrays.stream(recordType.getMethods()))
            .filter(candidate -> hasName(candidate, method))
            .findFirst()
            .<Class<?>>map(Method::getDeclaringClass)
            .orElse(owner);
    return runMethod(implementingType, method, arguments);
  }

  private Object callAccessor(Object receiver, RecordComponent component) {
    if (!ComponentExpressions.needsAccessorCode(component)) {
      return readComponent(receiver, component);
    }
    Class<?> type = component.getDeclaringRecord();
    MethodName accessor =
        new MethodName(
            type.describeConstable().orElseThrow(),
            component.getName(),
            MethodTypeDesc.of(component.getType().describeConstable().orElseThrow()),
            false);
    return runMethod(type, accessor, List.of(receiver));
  }

  private Object runMethod(Class<?> type, MethodName method, List<Object> arguments) {
    // The constants of an enum that is not final may override its methods.
    boolean isOverridable = type.isEnum() && type.isSealed() && !method.isStatic();
    List<CodeElement> code =
        ClassFiles.findCode(type, method.name(), method.signature())
            .filter(_ -> !isOverridable)
            .orElseThrow(
                () ->
                    new UntranslatableException(
                        "calls %s, whose code is unknown".formatted(method)));
    if (++callDepth > MAX_CALL_DEPTH) {
      throw new UntranslatableException("calls %s recursively".formatted(method));
    }
    Object result = new SymbolicFrame(this, code, method, arguments).runFrom(0);
    callDepth--;
    return result;
  }

  private static boolean hasName(Method candidate, MethodName method) {
    return candidate.getName().equals(method.name())
        && MethodType.methodType(candidate.getReturnType(), candidate.getParameterTypes())
            .descriptorString()
            .equals(method.signature().descriptorString());
  }

  private static Stream<Class<?>> streamRecordTypes(Class<?> type, MethodName method) {
    if (type.isRecord()) {
      return Stream.of(type);
    }
    if (!type.isInterface() || !type.isSealed()) {
      throw new UntranslatableException(
          "calls %s, which is no method of a record".formatted(method));
    }
    return Arrays.stream(type.getPermittedSubclasses())
        .flatMap(subtype -> streamRecordTypes(subtype, method));
  }

  private static boolean isLibraryClass(Class<?> type) {
    return type == Words.class || type.getName().startsWith("java.");
  }

  private static Closure readClosure(KeyFunction<?, ?> function) {
    SerializedLambda lambda;
    try {
      Method replacement = function.getClass().getDeclaredMethod("writeReplace");
      replacement.setAccessible(true);
      lambda = (SerializedLambda) replacement.invoke(function);
    } catch (InaccessibleObjectException e) {
      throw new UntranslatableException("is in a package that its module does not open", e);
    } catch (ReflectiveOperationException | ClassCastException e) {
      throw new UntranslatableException("is no lambda or method reference", e);
    }
    List<Object> capturedValues = new ArrayList<>();
    for (int index = 0; index < lambda.getCapturedArgCount(); index++) {
      capturedValues.add(toSymbolicValue(lambda.getCapturedArg(index)));
    }
    MethodName method =
        new MethodName(
            ClassDesc.ofInternalName(lambda.getImplClass()),
            lambda.getImplMethodName(),
            MethodTypeDesc.ofDescriptor(lambda.getImplMethodSignature()),
            lambda.getImplMethodKind() == MethodHandleInfo.REF_invokeStatic);
    return new Closure(method, capturedValues);
  }
}
