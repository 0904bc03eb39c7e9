package dev.tidemark.objects;

import static dev.tidemark.objects.KeyExpression.EMPTY_LIST;
import static dev.tidemark.objects.KeyExpression.FALSE;
import static dev.tidemark.objects.KeyExpression.NULL;
import static dev.tidemark.objects.KeyExpression.TRUE;
import static dev.tidemark.objects.KeyExpression.createIf;
import static dev.tidemark.objects.KeyExpression.createInteger;
import static dev.tidemark.objects.KeyExpression.createNode;

import dev.tidemark.objects.KeyTranslator.MethodName;
import java.lang.constant.ConstantDescs;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One call of a method of the JDK or of {@link Words}, and the methods that a {@link KeyFunction}
 * may call. An array, a collection and a stream are all a list. An {@code Optional} is its content
 * or null, and a map is a list of pairs, as they are stored.
 */
final class LibraryCalls {
  /** The languages in which Java converts case differently than in {@link Locale#ROOT}. */
  private static final Set<String> SPECIAL_CASE_LANGUAGES = Set.of("tr", "az", "lt");

  /** The parts of a regular expression whose meaning follows the JDK's version of Unicode. */
  private static final Pattern UNICODE_DEPENDENT_SYNTAX = Pattern.compile("\\\\[pPbBXN]|\\(\\?");

  private final KeyTranslator translator;
  private final MethodName method;
  private final List<Object> arguments;

  /** The method's name, and the number of its arguments with the receiver. */
  private final String selector;

  private LibraryCalls(KeyTranslator translator, MethodName method, List<Object> arguments) {
    this.translator = translator;
    this.method = method;
    this.arguments = arguments;
    selector = method.name() + "/" + arguments.size();
  }

  /** Returns the symbolic result of {@code method}, which belongs to {@code owner}. */
  static Object translateCall(
      KeyTranslator translator, Class<?> owner, MethodName method, List<Object> arguments) {
    Object result =
        new LibraryCalls(translator, method, arguments)
            .findResult(owner.isEnum() ? "Enum" : owner.getSimpleName());
    if (result == null) {
      throw new UntranslatableException("calls " + method);
    }
    return result;
  }

  private @Nullable Object findResult(String className) {
    return switch (className) {
      case "String" -> findStringResult();
      case "Optional" -> findOptionalResult();
      case "List", "Set", "Collection", "Arrays", "Stream" -> findListResult(className);
      default -> findOtherResult(className);
    };
  }

  private @Nullable Object findOtherResult(String className) {
    return switch (className + "." + selector) {
      case "Words.splitText/1" -> createNode(KeyOperator.WORDS, Words.VERSION, getOperand(0));
      case "Words.createKey/1" -> createNode(KeyOperator.WORD, Words.VERSION, getOperand(0));
      case "Integer.valueOf/1", "Long.valueOf/1", "Double.valueOf/1", "Boolean.valueOf/1" ->
          hasPrimitiveParameter() ? arguments.getFirst() : null;
      case "Integer.intValue/1",
          "Integer.longValue/1",
          "Long.longValue/1",
          "Double.doubleValue/1",
          "Boolean.booleanValue/1",
          "Enum.name/1",
          "UUID.toString/1",
          "URI.toString/1",
          "LocalDate.toString/1",
          "Objects.requireNonNull/1",
          "Objects.requireNonNull/2" ->
          arguments.getFirst();
      case "Enum.equals/2" -> createEquality(getOperand(1));
      case "Objects.isNull/1" -> getOperand(0).selectByNull(TRUE, FALSE);
      case "Objects.nonNull/1" -> getOperand(0).selectByNull(FALSE, TRUE);
      case "Objects.requireNonNullElse/2" -> createFallback();
      case "Math.min/2" ->
          Set.of(ConstantDescs.CD_int, ConstantDescs.CD_long)
                  .contains(method.signature().returnType())
              ? createNode(KeyOperator.MINIMUM, getOperand(0), getOperand(1))
              : null;
      case "Map.keySet/1" -> selectFromPairs(0);
      case "Map.values/1" -> selectFromPairs(1);
      case "Collectors.toList/0" -> List.class;
      case "Collectors.toSet/0" -> Set.class;
      default -> null;
    };
  }

  private @Nullable Object findStringResult() {
    return switch (selector) {
      case "toLowerCase/1", "toLowerCase/2" -> createCaseConversion(KeyOperator.LOWER_CASE);
      case "toUpperCase/1", "toUpperCase/2" -> createCaseConversion(KeyOperator.UPPER_CASE);
      case "strip/1" -> createNode(KeyOperator.STRIP, getOperand(0));
      case "trim/1" -> createNode(KeyOperator.TRIM, getOperand(0));
      case "length/1" -> createLength(getOperand(0));
      case "isEmpty/1" -> createIsZero(createLength(getOperand(0)));
      case "isBlank/1" -> createIsZero(createLength(createNode(KeyOperator.STRIP, getOperand(0))));
      case "equals/2" -> createEquality(getOperand(1));
      case "substring/2" ->
          createNode(
              KeyOperator.SUBSTRING, getOperand(0), getOperand(1), createLength(getOperand(0)));
      case "substring/3" ->
          createNode(KeyOperator.SUBSTRING, getOperand(0), getOperand(1), getOperand(2));
      case "split/2" ->
          arguments.getLast() instanceof String regex
                  && !UNICODE_DEPENDENT_SYNTAX.matcher(regex).find()
              ? createNode(KeyOperator.SPLIT, Pattern.compile(regex).pattern(), getOperand(0))
              : null;
      default -> null;
    };
  }

  private @Nullable Object findOptionalResult() {
    return switch (selector) {
      case "of/1", "ofNullable/1", "get/1", "orElseThrow/1" -> getOperand(0);
      case "empty/0" -> NULL;
      case "orElse/2" -> createFallback();
      case "isPresent/1" -> getOperand(0).selectByNull(FALSE, TRUE);
      case "isEmpty/1" -> getOperand(0).selectByNull(TRUE, FALSE);
      case "map/2", "flatMap/2" -> getOperand(0).selectByNull(NULL, applyFunction(getOperand(0)));
      case "filter/2" ->
          getOperand(0)
              .selectByNull(NULL, createIf(applyFunction(getOperand(0)), getOperand(0), NULL));
      case "stream/1" -> getOperand(0).selectByNull(EMPTY_LIST, createList(getOperand(0)));
      default -> null;
    };
  }

  private @Nullable Object findListResult(String className) {
    if (method.name().equals("of") || method.name().equals("copyOf")) {
      KeyExpression list =
          method.name().equals("copyOf")
                  || (arguments.size() == 1 && method.signature().parameterType(0).isArray())
              ? getOperand(0)
              : createList(
                  arguments.stream()
                      .map(KeyTranslator::toExpression)
                      .toArray(KeyExpression[]::new));
      return switch (className) {
        case "Set" -> createNode(KeyOperator.DISTINCT, list);
        case "List", "Stream" -> list;
        default -> null;
      };
    }
    return switch (selector) {
      case "stream/1", "toList/1", "asList/1" -> getOperand(0);
      case "distinct/1" -> createNode(KeyOperator.DISTINCT, getOperand(0));
      case "collect/2" ->
          arguments.getLast().equals(Set.class)
              ? createNode(KeyOperator.DISTINCT, getOperand(0))
              : (arguments.getLast().equals(List.class) ? getOperand(0) : null);
      case "size/1" -> createNode(KeyOperator.SIZE, getOperand(0));
      case "isEmpty/1" -> createIsZero(createNode(KeyOperator.SIZE, getOperand(0)));
      case "get/2" -> createNode(KeyOperator.ELEMENT, getOperand(0), getOperand(1));
      case "getFirst/1" -> createNode(KeyOperator.ELEMENT, getOperand(0), createInteger(0));
      case "concat/2" ->
          translator.mapElements(createList(getOperand(0), getOperand(1)), list -> list);
      case "map/2" ->
          translator.mapElements(getOperand(0), element -> createList(applyFunction(element)));
      case "flatMap/2" -> translator.mapElements(getOperand(0), this::applyFunction);
      case "filter/2" ->
          translator.mapElements(
              getOperand(0),
              element -> createIf(applyFunction(element), createList(element), EMPTY_LIST));
      default -> null;
    };
  }

  private KeyExpression createCaseConversion(KeyOperator operator) {
    Object argument = arguments.size() == 1 ? Locale.getDefault() : arguments.getLast();
    if (!(argument instanceof Locale locale)
        || SPECIAL_CASE_LANGUAGES.contains(locale.getLanguage())) {
      throw new UntranslatableException(
          "calls %s with the locale %s instead of Locale.ROOT".formatted(method, argument));
    }
    return createNode(operator, Integer.toString(CaseMapping.VERSION), getOperand(0));
  }

  private KeyExpression createFallback() {
    return getOperand(0).selectByNull(getOperand(1), getOperand(0));
  }

  private KeyExpression createEquality(KeyExpression other) {
    return createNode(KeyOperator.EQUALS, getOperand(0), other);
  }

  private KeyExpression selectFromPairs(int indexInPair) {
    return translator.mapElements(
        getOperand(0),
        pair -> createList(createNode(KeyOperator.ELEMENT, pair, createInteger(indexInPair))));
  }

  private KeyExpression applyFunction(KeyExpression argument) {
    return translator.applyClosure(arguments.getLast(), argument);
  }

  private KeyExpression getOperand(int index) {
    return KeyTranslator.toExpression(arguments.get(index));
  }

  private boolean hasPrimitiveParameter() {
    return method.signature().parameterType(0).isPrimitive();
  }

  private static KeyExpression createLength(KeyExpression text) {
    return createNode(KeyOperator.LENGTH, text);
  }

  private static KeyExpression createIsZero(KeyExpression number) {
    return createNode(KeyOperator.EQUALS, number, createInteger(0));
  }

  private static KeyExpression createList(KeyExpression... elements) {
    return createNode(KeyOperator.LIST, elements);
  }
}
