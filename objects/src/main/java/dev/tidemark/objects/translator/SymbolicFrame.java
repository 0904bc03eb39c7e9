package dev.tidemark.objects.translator;

import static dev.tidemark.objects.translator.KeyTranslator.toExpression;

import dev.tidemark.objects.expression.KeyExpression;
import dev.tidemark.objects.expression.KeyOperator;
import dev.tidemark.objects.translator.KeyTranslator.Closure;
import dev.tidemark.objects.translator.KeyTranslator.MethodName;
import dev.tidemark.objects.translator.NullDereferences.Outcome;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandleInfo;
import java.lang.reflect.Field;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * One path through the bytecode of a method, on the symbolic values of a {@link KeyTranslator}. At
 * a conditional jump, a copy follows the other path, and both results form one {@link
 * KeyOperator#IF}.
 */
final class SymbolicFrame {
  /** The types whose stored form is their text in a concatenation. */
  private static final Set<ClassDesc> CONCATENATED_TYPES =
      Set.of(
          ConstantDescs.CD_String,
          ConstantDescs.CD_int,
          ConstantDescs.CD_long,
          ConstantDescs.CD_Integer,
          ConstantDescs.CD_Long);

  private final KeyTranslator translator;
  private final List<CodeElement> code;
  private final Map<Integer, Object> valueBySlot = new HashMap<>();
  private final List<Object> stack = new ArrayList<>();

  SymbolicFrame(
      KeyTranslator translator, List<CodeElement> code, MethodName method, List<Object> arguments) {
    this.translator = translator;
    this.code = code;
    Iterator<Object> values = arguments.iterator();
    int slot = 0;
    if (!method.isStatic()) {
      valueBySlot.put(slot++, values.next());
    }
    for (ClassDesc type : method.signature().parameterList()) {
      valueBySlot.put(slot, values.next());
      slot += TypeKind.from(type).slotSize();
    }
  }

  private SymbolicFrame(SymbolicFrame original) {
    translator = original.translator;
    code = original.code;
    valueBySlot.putAll(original.valueBySlot);
    stack.addAll(original.stack);
  }

  /** Runs the code from {@code firstIndex}, and returns the method's result. */
  Object runFrom(int firstIndex) {
    for (int index = firstIndex; ; index++) {
      switch (code.get(index)) {
        case LabelTarget _ -> {}
        case ReturnInstruction result -> {
          return result.typeKind() == TypeKind.VOID ? KeyExpression.NULL : popValue();
        }
        case BranchInstruction branch -> {
          return runBranch(branch, index);
        }
        case Instruction instruction -> runInstruction(instruction);
        default -> throw new UntranslatableException("catches exceptions");
      }
    }
  }

  private Object runBranch(BranchInstruction branch, int index) {
    int targetIndex = findLabel(branch.target());
    if (targetIndex < index) {
      throw new UntranslatableException("has a loop");
    }
    Opcode opcode = branch.opcode();
    if (opcode == Opcode.GOTO) {
      return runFrom(targetIndex);
    }
    boolean isBinary = opcode.name().startsWith("IF_");
    TypedExpression right = isBinary ? popTyped() : TypedExpression.fromValue(0);
    TypedExpression left = popTyped();
    NullDereferences dereferences = translator.dereferences;
    Outcome jumped =
        dereferences.runConditionalCode(
            opcode == Opcode.IFNONNULL ? left.expression() : KeyExpression.MEMBER,
            () -> TypedExpression.fromValue(new SymbolicFrame(this).runFrom(targetIndex)));
    Outcome continued =
        dereferences.runConditionalCode(
            opcode == Opcode.IFNULL ? left.expression() : KeyExpression.MEMBER,
            () -> TypedExpression.fromValue(runFrom(index + 1)));
    if (!jumped.failure().equals(KeyExpression.FALSE)
        || !continued.failure().equals(KeyExpression.FALSE)) {
      dereferences.recordFailure(
          selectBranch(opcode, left, right, jumped.failure(), continued.failure()));
    }
    return new TypedExpression(
        selectBranch(
            opcode, left, right, jumped.value().expression(), continued.value().expression()),
        TypedExpression.mergeTypes(jumped.value().type(), continued.value().type()));
  }

  private static KeyExpression selectBranch(
      Opcode opcode,
      TypedExpression left,
      TypedExpression right,
      KeyExpression jumped,
      KeyExpression continued) {
    KeyExpression isEqual =
        opcode == Opcode.IF_ACMPEQ || opcode == Opcode.IF_ACMPNE
            ? left.createEquality(right, /* isIdentity= */ true)
            : KeyExpression.createNode(KeyOperator.EQUALS, left.expression(), right.expression());
    KeyExpression isLess =
        KeyExpression.createNode(KeyOperator.LESS, left.expression(), right.expression());
    KeyExpression isGreater =
        KeyExpression.createNode(KeyOperator.LESS, right.expression(), left.expression());
    return switch (opcode) {
      case IFNULL -> left.toNullTestOperand().selectByNull(jumped, continued);
      case IFNONNULL -> left.toNullTestOperand().selectByNull(continued, jumped);
      case IFEQ, IF_ICMPEQ, IF_ACMPEQ -> KeyExpression.createIf(isEqual, jumped, continued);
      case IFNE, IF_ICMPNE, IF_ACMPNE -> KeyExpression.createIf(isEqual, continued, jumped);
      case IFLT, IF_ICMPLT -> KeyExpression.createIf(isLess, jumped, continued);
      case IFGE, IF_ICMPGE -> KeyExpression.createIf(isLess, continued, jumped);
      case IFGT, IF_ICMPGT -> KeyExpression.createIf(isGreater, jumped, continued);
      case IFLE, IF_ICMPLE -> KeyExpression.createIf(isGreater, continued, jumped);
      default -> throw createOpcodeException(opcode);
    };
  }

  private void runInstruction(Instruction instruction) {
    translator.countInstruction();
    switch (instruction) {
      case LoadInstruction load -> stack.add(Objects.requireNonNull(valueBySlot.get(load.slot())));
      case StoreInstruction store -> valueBySlot.put(store.slot(), popValue());
      case ConstantInstruction constant ->
          stack.add(
              constant.opcode() == Opcode.ACONST_NULL
                  ? KeyExpression.NULL
                  : constant.constantValue());
      case FieldInstruction field -> stack.add(readField(field));
      case InvokeInstruction call -> runCall(call);
      case InvokeDynamicInstruction call -> stack.add(runDynamicCall(call));
      default -> runOpcode(instruction.opcode());
    }
  }

  private void runOpcode(Opcode opcode) {
    switch (opcode) {
      case CHECKCAST, I2L, I2D, F2D -> {}
      case DUP -> stack.add(stack.getLast());
      case POP -> popValue();
      case NEW -> stack.add(opcode);
      case INEG -> stack.add(KeyExpression.createNode(KeyOperator.NEGATE_INT, popExpression()));
      case LNEG -> stack.add(KeyExpression.createNode(KeyOperator.NEGATE, popExpression()));
      case LCMP -> {
        KeyExpression right = popExpression();
        stack.add(KeyExpression.createNode(KeyOperator.COMPARE, popExpression(), right));
      }
      case ANEWARRAY -> {
        if (!(popValue() instanceof Integer length)) {
          throw new UntranslatableException("creates an array of a variable length");
        }
        stack.add(createList(Collections.nCopies(length, KeyExpression.NULL), Void.class));
      }
      case AALOAD -> {
        KeyExpression elementIndex = popExpression();
        stack.add(popTyped().readElement(elementIndex));
      }
      case AASTORE -> initializeElement();
      default -> throw createOpcodeException(opcode);
    }
  }

  /** Accepts only an array initializer, which keeps the array on the stack. */
  @SuppressWarnings("ReferenceEquality")
  private void initializeElement() {
    TypedExpression element = popTyped();
    if (!(popValue() instanceof Integer elementIndex)
        || !(popValue() instanceof TypedExpression array)
        || array.expression().operator() != KeyOperator.LIST
        || stack.isEmpty()
        || stack.getLast() != array
        || valueBySlot.values().stream().anyMatch(value -> value == array)) {
      throw new UntranslatableException("changes an array");
    }
    List<KeyExpression> elements = new ArrayList<>(array.expression().operands());
    elements.set(elementIndex, element.expression());
    stack.set(
        stack.size() - 1,
        createList(elements, TypedExpression.mergeTypes(array.getTypeArgument(0), element.type())));
  }

  private void runCall(InvokeInstruction call) {
    MethodName method =
        new MethodName(
            call.owner().asSymbol(),
            call.name().stringValue(),
            call.typeSymbol(),
            call.opcode() == Opcode.INVOKESTATIC);
    boolean isConstructor = method.name().equals(ConstantDescs.INIT_NAME);
    int receiverCount = method.isStatic() || isConstructor ? 0 : 1;
    if (call.opcode() == Opcode.INVOKESPECIAL && !isConstructor) {
      throw new UntranslatableException("calls %s through super".formatted(method));
    }
    Object result =
        translator.callMethod(
            method, popValues(receiverCount + method.signature().parameterCount()));
    if (isConstructor) {
      popValues(2); // The results of NEW and DUP.
    }
    if (isConstructor || !method.signature().returnType().equals(ConstantDescs.CD_void)) {
      stack.add(result);
    }
  }

  private Object runDynamicCall(InvokeDynamicInstruction call) {
    List<Object> values = popValues(call.typeSymbol().parameterCount());
    List<ConstantDesc> constants = call.bootstrapArgs();
    String factoryName = call.bootstrapMethod().owner().displayName();
    if (factoryName.equals("LambdaMetafactory")
        && constants.get(1) instanceof DirectMethodHandleDesc handle) {
      MethodName method =
          new MethodName(
              handle.owner(),
              handle.methodName(),
              MethodTypeDesc.ofDescriptor(handle.lookupDescriptor()),
              handle.refKind() == MethodHandleInfo.REF_invokeStatic);
      return new Closure(method, values);
    }
    if (!factoryName.equals("StringConcatFactory")) {
      throw new UntranslatableException("has a switch, or calls " + call.name());
    }
    if (!CONCATENATED_TYPES.containsAll(call.typeSymbol().parameterList())) {
      throw new UntranslatableException("concatenates a value that is no String, int or long");
    }
    return new TypedExpression(
        createConcatenation(constants.iterator(), values.iterator()), String.class);
  }

  /** The first of {@code constants} is the recipe of {@code StringConcatFactory}. */
  private static KeyExpression createConcatenation(
      Iterator<ConstantDesc> constants, Iterator<Object> values) {
    List<KeyExpression> parts = new ArrayList<>();
    for (String part : ((String) constants.next()).splitWithDelimiters("[\u0001\u0002]", 0)) {
      switch (part) {
        case "" -> {}
        case "\u0001" -> parts.add(toExpression(values.next()));
        case "\u0002" -> parts.add(toExpression(constants.next()));
        default -> parts.add(toExpression(part));
      }
    }
    return new KeyExpression(KeyOperator.CONCATENATE, parts, List.of());
  }

  private Object readField(FieldInstruction instruction) {
    Class<?> owner = translator.loadClass(instruction.owner().asSymbol());
    String name = instruction.name().stringValue();
    String description = "uses the field %s.%s".formatted(owner.getSimpleName(), name);
    if (instruction.opcode() == Opcode.GETFIELD) {
      translator.dereferences.recordDereference(stack.getLast());
      return ComponentExpressions.findComponent(owner, name)
          .map(component -> KeyTranslator.readComponent(popValue(), component))
          .orElseThrow(() -> new UntranslatableException(description));
    }
    try {
      Field field = owner.getDeclaredField(name);
      if (instruction.opcode() != Opcode.GETSTATIC || !Modifier.isFinal(field.getModifiers())) {
        throw new UntranslatableException(description + ", which is not final");
      }
      field.setAccessible(true);
      Object value = field.get(null);
      if (value == null) {
        throw new UntranslatableException(description + ", which is not initialized yet");
      }
      return value;
    } catch (ReflectiveOperationException | InaccessibleObjectException e) {
      throw new UntranslatableException(description, e);
    }
  }

  private int findLabel(Label label) {
    int index = 0;
    while (!(code.get(index) instanceof LabelTarget target && target.label().equals(label))) {
      index++;
    }
    return index;
  }

  private Object popValue() {
    return stack.removeLast();
  }

  private KeyExpression popExpression() {
    return toExpression(popValue());
  }

  private TypedExpression popTyped() {
    return TypedExpression.fromValue(popValue());
  }

  private List<Object> popValues(int count) {
    List<Object> top = stack.subList(stack.size() - count, stack.size());
    List<Object> values = List.copyOf(top);
    top.clear();
    return values;
  }

  private static TypedExpression createList(List<KeyExpression> elements, Type elementType) {
    return TypedExpression.createList(
        new KeyExpression(KeyOperator.LIST, elements, List.of()), elementType);
  }

  private static UntranslatableException createOpcodeException(Opcode opcode) {
    return new UntranslatableException(
        "uses the JVM instruction " + opcode.name().toLowerCase(Locale.ROOT));
  }
}
