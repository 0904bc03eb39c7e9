package dev.tidemark.objects.expression;

import dev.tidemark.objects.StoredType;
import dev.tidemark.objects.text.TokenizerVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A function of a member's stored fields, as data. {@code KeyTranslator} derives it from a
 * declaration, and {@link KeyEvaluator} computes it without the application's classes.
 */
@StoredType(name = "tidemark.KeyExpression")
public record KeyExpression(
    KeyOperator operator, List<KeyExpression> operands, List<String> arguments) {
  public static final KeyExpression NULL = createNode(KeyOperator.NULL);
  public static final KeyExpression MEMBER = createVariable(0);
  public static final KeyExpression FALSE = createInteger(0);
  public static final KeyExpression TRUE = createInteger(1);
  public static final KeyExpression EMPTY_LIST = createNode(KeyOperator.LIST);

  private static final String GUARD_ARGUMENT = "throws";

  public static KeyExpression createNode(KeyOperator operator, KeyExpression... operands) {
    return new KeyExpression(operator, List.of(operands), List.of());
  }

  public static KeyExpression createNode(
      KeyOperator operator, String argument, KeyExpression... operands) {
    return new KeyExpression(operator, List.of(operands), List.of(argument));
  }

  public static KeyExpression createVariable(int number) {
    return createNode(KeyOperator.VARIABLE, Integer.toString(number));
  }

  public static KeyExpression createInteger(long value) {
    return createNode(KeyOperator.INTEGER, Long.toString(value));
  }

  /** Returns the constant with the stored form of a scalar {@code value}. */
  public static KeyExpression createConstant(Object value) {
    return switch (value) {
      case Boolean truth -> truth ? TRUE : FALSE;
      case Byte _, Short _, Integer _, Long _ -> createInteger(((Number) value).longValue());
      case Float _, Double _ ->
          createNode(KeyOperator.DECIMAL, Double.toString(((Number) value).doubleValue()));
      case Enum<?> constant -> createNode(KeyOperator.TEXT, constant.name());
      default -> createNode(KeyOperator.TEXT, value.toString());
    };
  }

  public static KeyExpression createIf(
      KeyExpression condition, KeyExpression ifTrue, KeyExpression ifFalse) {
    if (condition.operator == KeyOperator.INTEGER) {
      return condition.equals(TRUE) ? ifTrue : ifFalse;
    }
    return createNode(KeyOperator.IF, condition, ifTrue, ifFalse);
  }

  /** Returns {@code ifNull} if this is null, and otherwise {@code ifPresent}. */
  public KeyExpression selectByNull(KeyExpression ifNull, KeyExpression ifPresent) {
    // A null check that only repeats the propagation of null is no other function.
    if (ifNull.equals(NULL) && ifPresent.propagatesNullOf(this)) {
      return ifPresent;
    }
    return operator == KeyOperator.RECORD
        ? ifPresent
        : createIf(createNode(KeyOperator.EQUALS, this, NULL), ifNull, ifPresent);
  }

  /** Returns this expression and all inside it, lazily. */
  public Stream<KeyExpression> streamNodes() {
    return Stream.concat(Stream.of(this), operands.stream().flatMap(KeyExpression::streamNodes));
  }

  /**
   * Returns {@code value}, or null if {@code failure} holds. Such a <i>guard</i> stands for an
   * exception of the Java function. It is an {@link KeyOperator#IF} with an argument.
   */
  public static KeyExpression createGuard(KeyExpression failure, KeyExpression value) {
    return failure.equals(FALSE)
        ? value
        : createNode(KeyOperator.IF, GUARD_ARGUMENT, failure, NULL, value);
  }

  /** Returns the value of this guard, or this expression if it is no guard. */
  public KeyExpression skipGuard() {
    return operator == KeyOperator.IF && !arguments.isEmpty() ? operands.getLast() : this;
  }

  /** Returns the expression without guards, at any depth. */
  public KeyExpression removeGuards() {
    KeyExpression value = skipGuard();
    return new KeyExpression(
        value.operator,
        value.operands.stream().map(KeyExpression::removeGuards).toList(),
        value.arguments);
  }

  /** Returns the nodes of {@link #removeGuards}, lazily. */
  public Stream<KeyExpression> streamValueNodes() {
    KeyExpression value = skipGuard();
    return Stream.concat(
        Stream.of(value), value.operands.stream().flatMap(KeyExpression::streamValueNodes));
  }

  /** Returns the expression with this process's tokenizer. */
  KeyExpression withCurrentTokenizer() {
    return new KeyExpression(
        operator,
        operands.stream().map(KeyExpression::withCurrentTokenizer).toList(),
        usesTokenizer()
            ? List.of(TokenizerVersion.findLocalVersion(arguments.getFirst()))
            : arguments);
  }

  boolean usesTokenizer() {
    return operator == KeyOperator.WORDS || operator == KeyOperator.WORD;
  }

  /** Formats it for messages and commands, such as {@code lower_case[16](author.name)}. */
  @Override
  public String toString() {
    return switch (operator) {
      case NULL -> "null";
      case INTEGER, DECIMAL -> arguments.getFirst();
      case TEXT -> '"' + arguments.getFirst() + '"';
      case VARIABLE -> equals(MEMBER) ? "member" : "element" + arguments.getFirst();
      case FIELD -> formatField();
      default ->
          operator.name().toLowerCase(Locale.ROOT)
              + (arguments.isEmpty() ? "" : arguments.toString())
              + operands.stream().map(String::valueOf).collect(Collectors.joining(", ", "(", ")"));
    };
  }

  private String formatField() {
    List<String> parts = new ArrayList<>();
    if (!operands.getFirst().equals(MEMBER)) {
      parts.add(operands.getFirst().toString());
    }
    parts.add(String.join("|", arguments));
    if (operands.size() == 1) {
      return String.join(".", parts) + "!";
    }
    boolean hasDeclaredDefault = !List.of(NULL, FALSE, EMPTY_LIST).contains(operands.getLast());
    return String.join(".", parts) + (hasDeclaredDefault ? "?" + operands.getLast() : "");
  }

  private boolean propagatesNullOf(KeyExpression source) {
    return equals(source)
        || switch (operator) {
          case FIELD, STRIP, TRIM, LOWER_CASE, UPPER_CASE, WORDS, WORD ->
              operands.getFirst().propagatesNullOf(source);
          default -> false;
        };
  }
}
