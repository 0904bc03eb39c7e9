package dev.tidemark.objects.translator;

import static dev.tidemark.objects.expression.KeyExpression.EMPTY_LIST;
import static dev.tidemark.objects.expression.KeyExpression.FALSE;
import static dev.tidemark.objects.expression.KeyExpression.MEMBER;
import static dev.tidemark.objects.expression.KeyExpression.NULL;
import static dev.tidemark.objects.expression.KeyExpression.TRUE;
import static dev.tidemark.objects.expression.KeyExpression.createIf;
import static dev.tidemark.objects.expression.KeyExpression.createNode;

import dev.tidemark.objects.expression.KeyExpression;
import dev.tidemark.objects.expression.KeyOperator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The <i>failure</i> of the code that a {@link KeyTranslator} has run: the condition under which it
 * dereferences null, and so has no result in Java. The condition evaluates its parts in the order
 * of the code, and only those that the code reaches. It belongs to the calling thread.
 */
final class NullDereferences {
  /** The result of code that runs only under a condition, and that code's own failure. */
  record Outcome(TypedExpression value, KeyExpression failure) {}

  /** The operators that can give null although no dereference has failed. */
  private static final Set<KeyOperator> NULLABLE_OPERATORS =
      Set.of(
          KeyOperator.NULL,
          KeyOperator.VARIABLE,
          KeyOperator.FIELD,
          KeyOperator.ELEMENT,
          KeyOperator.IF);

  /** Without these, a null reaches the key, or the element or component that depends on it. */
  private static final Set<KeyOperator> NULL_HIDING_OPERATORS =
      Set.of(KeyOperator.IF, KeyOperator.EQUALS, KeyOperator.CONCATENATE, KeyOperator.SIZE);

  /** The expressions that are not null on the current path. */
  private Set<KeyExpression> presentValues = new HashSet<>(Set.of(MEMBER));

  private KeyExpression failure = FALSE;

  /** Notes that the code throws if the symbolic {@code value} is null. */
  void recordDereference(Object value) {
    if (value instanceof TypedExpression || value instanceof KeyExpression) {
      TypedExpression typed = TypedExpression.fromValue(value);
      if (isNullable(typed) && presentValues.add(typed.expression())) {
        recordFailure(createNode(KeyOperator.EQUALS, typed.expression(), NULL));
      }
    }
  }

  void recordFailure(KeyExpression condition) {
    failure = createOr(failure, condition);
  }

  /** Runs conditional {@code code}, in which {@code presentValue} is not null. */
  Outcome runConditionalCode(KeyExpression presentValue, Supplier<TypedExpression> code) {
    Set<KeyExpression> enclosingValues = presentValues;
    KeyExpression enclosingFailure = failure;
    presentValues = new HashSet<>(enclosingValues);
    presentValues.add(presentValue);
    failure = FALSE;
    TypedExpression value = code.get();
    Outcome outcome = new Outcome(value, failure);
    presentValues = enclosingValues;
    failure = enclosingFailure;
    return outcome;
  }

  /** Returns the function's {@code result}, with a guard if a failure could give a key. */
  KeyExpression guardResult(KeyExpression result) {
    return result
            .streamValueNodes()
            .anyMatch(node -> NULL_HIDING_OPERATORS.contains(node.operator()))
        ? KeyExpression.createGuard(omitPropagatedNulls(failure, result), result)
        : result.removeGuards();
  }

  private boolean isNullable(TypedExpression value) {
    KeyExpression expression = value.expression();
    if (expression.operator() == KeyOperator.FIELD
        && presentValues.contains(expression.operands().getFirst())) {
      boolean isPrimitive = value.type() instanceof Class<?> type && type.isPrimitive();
      return !isPrimitive && !expression.operands().getLast().equals(EMPTY_LIST);
    }
    return NULLABLE_OPERATORS.contains(expression.operator());
  }

  /** Returns {@code failure} without the cases in which {@code result} has no key anyway. */
  private static KeyExpression omitPropagatedNulls(KeyExpression failure, KeyExpression result) {
    List<KeyExpression> operands = failure.operands();
    if (failure.operator() == KeyOperator.EQUALS) {
      return hasNoKeyWithout(result, operands.getFirst()) ? FALSE : failure;
    }
    if (failure.operator() != KeyOperator.IF) {
      return failure;
    }
    KeyExpression condition = operands.getFirst();
    if (operands.get(1).equals(TRUE)) {
      return createOr(
          omitPropagatedNulls(condition, result), omitPropagatedNulls(operands.getLast(), result));
    }
    boolean isShared =
        result.operator() == KeyOperator.IF && result.operands().getFirst().equals(condition);
    KeyExpression ifTrue =
        omitPropagatedNulls(operands.get(1), isShared ? result.operands().get(1) : result);
    KeyExpression ifFalse =
        omitPropagatedNulls(operands.getLast(), isShared ? result.operands().getLast() : result);
    return ifTrue.equals(FALSE) && ifFalse.equals(FALSE)
        ? FALSE
        : createIf(condition, ifTrue, ifFalse);
  }

  /** Returns whether {@code result} is null or an empty list whenever {@code value} is null. */
  private static boolean hasNoKeyWithout(KeyExpression result, KeyExpression value) {
    List<KeyExpression> operands = result.operands();
    return switch (result.operator()) {
      case NULL -> true;
      case FLAT_MAP -> hasNoKeyWithout(operands.getFirst(), value);
      case IF ->
          hasNoKeyWithout(operands.get(1), value) && hasNoKeyWithout(operands.getLast(), value);
      default -> isNullWithout(result, value);
    };
  }

  private static boolean isNullWithout(KeyExpression result, KeyExpression value) {
    return result.equals(value)
        || switch (result.operator()) {
          case IF, FLAT_MAP, LIST, RECORD, EQUALS, CONCATENATE -> false;
          default -> result.operands().stream().anyMatch(operand -> isNullWithout(operand, value));
        };
  }

  private static KeyExpression createOr(KeyExpression first, KeyExpression second) {
    return second.equals(FALSE) ? first : createIf(first, TRUE, second);
  }
}
