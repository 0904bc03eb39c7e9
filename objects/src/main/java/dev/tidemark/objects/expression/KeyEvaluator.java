package dev.tidemark.objects.expression;

import dev.tidemark.objects.text.CaseMapping;
import dev.tidemark.objects.text.SplitPatterns;
import dev.tidemark.objects.text.TokenizedText;
import dev.tidemark.objects.text.TokenizerVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Computes {@link KeyExpression}s for one member. Its values are those of {@link StoredFields}, and
 * {@link TokenizedText} as a list. It belongs to the calling thread.
 */
public final class KeyEvaluator {
  /** A member lacks a field whose value only its constructor knows. */
  public static final class AbsentFieldException extends RuntimeException {
    private static final long serialVersionUID = 1;

    AbsentFieldException(String fieldName) {
      super(
          "it lacks the field %s, whose value its record's constructor may supply. Write it with the code version that has that component"
              .formatted(fieldName));
    }
  }

  private final StoredFields member;
  private final Map<String, @Nullable Object> elementByVariable = new HashMap<>(0);
  private final List<List<String>> absentFields = new ArrayList<>(0);

  public KeyEvaluator(StoredFields member) {
    this.member = member;
  }

  public StoredFields getMember() {
    return member;
  }

  /** Returns the fields that were read so far but were absent, each as the list of its names. */
  public List<List<String>> getAbsentFields() {
    return absentFields;
  }

  /**
   * Returns the value of {@code expression}.
   *
   * @throws ClassCastException if a stored value has another type than its operator needs
   * @throws IndexOutOfBoundsException if a text or list is too short
   */
  public @Nullable Object evaluateExpression(KeyExpression expression) {
    List<KeyExpression> operands = expression.operands();
    return switch (expression.operator()) {
      case VARIABLE ->
          expression.equals(KeyExpression.MEMBER)
              ? member
              : elementByVariable.get(expression.arguments().getFirst());
      case FIELD -> readField(expression);
      case IF -> {
        boolean isTrue = Objects.equals(evaluateExpression(operands.getFirst()), 1L);
        yield evaluateExpression(operands.get(isTrue ? 1 : 2));
      }
      case FLAT_MAP -> mapElements(expression);
      default -> {
        List<@Nullable Object> values = new ArrayList<>(operands.size());
        operands.forEach(operand -> values.add(evaluateExpression(operand)));
        yield applyOperator(expression, values);
      }
    };
  }

  /** Returns the elements of a list, and none for null. */
  public Iterable<? extends @Nullable Object> evaluateList(KeyExpression expression) {
    return (Iterable<?>) Objects.requireNonNullElse(evaluateExpression(expression), List.of());
  }

  private @Nullable Object readField(KeyExpression field) {
    StoredFields source = (StoredFields) evaluateExpression(field.operands().getFirst());
    if (source == null) {
      return null;
    }
    for (String name : field.arguments()) {
      if (source.valueByName().containsKey(name)) {
        return source.valueByName().get(name);
      }
    }
    if (field.operands().size() == 1) {
      throw new AbsentFieldException(field.arguments().getFirst());
    }
    absentFields.add(field.arguments());
    return evaluateExpression(field.operands().getLast());
  }

  private List<@Nullable Object> mapElements(KeyExpression flatMap) {
    String variable = flatMap.arguments().getFirst();
    Object enclosingElement = elementByVariable.get(variable);
    List<@Nullable Object> results = new ArrayList<>();
    for (Object element : evaluateList(flatMap.operands().getFirst())) {
      elementByVariable.put(variable, element);
      evaluateList(flatMap.operands().getLast()).forEach(results::add);
    }
    elementByVariable.put(variable, enclosingElement);
    return results;
  }

  private static @Nullable Object applyOperator(
      KeyExpression expression, List<@Nullable Object> values) {
    List<String> arguments = expression.arguments();
    return switch (expression.operator()) {
      case NULL -> null;
      case TEXT -> arguments.getFirst();
      case INTEGER -> Long.valueOf(arguments.getFirst());
      case DECIMAL -> Double.valueOf(arguments.getFirst());
      case LIST -> values;
      case RECORD -> {
        Map<String, @Nullable Object> valueByName = new HashMap<>();
        for (int index = 0; index < values.size(); index++) {
          valueByName.put(arguments.get(index), values.get(index));
        }
        yield new StoredFields(valueByName);
      }
      case EQUALS -> encodeTruth(Objects.equals(values.getFirst(), values.getLast()));
      case CONCATENATE -> values.stream().map(String::valueOf).collect(Collectors.joining());
      default -> values.contains(null) ? null : applyToPresentValues(expression, values);
    };
  }

  @SuppressWarnings("NullAway") // The caller has checked that values has no null.
  private static @Nullable Object applyToPresentValues(
      KeyExpression expression, List<@Nullable Object> values) {
    Object first = values.getFirst();
    Object last = values.getLast();
    String argument = expression.arguments().isEmpty() ? "" : expression.arguments().getFirst();
    return switch (expression.operator()) {
      case LESS -> encodeTruth((Long) first < (Long) last);
      case COMPARE -> Long.valueOf(Long.compare((Long) first, (Long) last));
      case NEGATE -> Long.valueOf(-(Long) first);
      case NEGATE_INT -> Long.valueOf(-((Long) first).intValue());
      case MINIMUM -> Long.valueOf(Math.min((Long) first, (Long) last));
      case SIZE -> Long.valueOf(((List<?>) first).size());
      case ELEMENT -> ((List<?>) first).get(((Long) last).intValue());

      case LENGTH -> Long.valueOf(((String) first).length());
      case SUBSTRING ->
          ((String) first).substring(((Long) values.get(1)).intValue(), ((Long) last).intValue());
      case STRIP -> ((String) first).strip();
      case TRIM -> ((String) first).trim();
      case SPLIT -> SplitPatterns.splitText((String) first, argument);
      case LOWER_CASE -> CaseMapping.toLowerCase((String) first, Integer.parseInt(argument));
      case UPPER_CASE -> CaseMapping.toUpperCase((String) first, Integer.parseInt(argument));
      case WORDS -> new TokenizedText((String) first, TokenizerVersion.hasSearchKeys(argument));
      case WORD -> TokenizedText.createKey((String) first);
      default -> throw new IllegalArgumentException(expression.operator() + " accepts null");
    };
  }

  private static Long encodeTruth(boolean isTrue) {
    return isTrue ? 1L : 0L;
  }
}
