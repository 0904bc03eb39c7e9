package dev.tidemark.objects.translator;

import static dev.tidemark.objects.expression.KeyExpression.EMPTY_LIST;
import static dev.tidemark.objects.expression.KeyExpression.FALSE;
import static dev.tidemark.objects.expression.KeyExpression.NULL;
import static dev.tidemark.objects.expression.KeyExpression.TRUE;
import static dev.tidemark.objects.expression.KeyExpression.createIf;
import static dev.tidemark.objects.expression.KeyExpression.createInteger;
import static dev.tidemark.objects.expression.KeyExpression.createNode;

import dev.tidemark.objects.Words;
import dev.tidemark.objects.expression.KeyExpression;
import dev.tidemark.objects.expression.KeyOperator;
import dev.tidemark.objects.schema.ObjectInitializers;
import dev.tidemark.objects.text.CaseMapping;
import dev.tidemark.objects.text.SplitPatterns;
import dev.tidemark.objects.text.TokenizerVersion;
import dev.tidemark.objects.translator.KeyTranslator.MethodName;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One call of a method of the JDK or of {@link Words}, and the methods that a {@code KeyFunction}
 * may call. An array, a collection and a stream are all a list. An {@code Optional} is its content
 * or null, and a map is a list of pairs, as they are stored.
 */
final class LibraryCalls {
  /** The languages in which Java converts case differently than in {@link Locale#ROOT}. */
  private static final Set<String> SPECIAL_CASE_LANGUAGES = Set.of("tr", "az", "lt");

  /** The parts of a regular expression whose meaning follows the JDK's version of Unicode. */
  private static final Pattern UNICODE_DEPENDENT_SYNTAX = Pattern.compile("\\\\[pPbBXN]|\\(\\?");

  /** They throw if their first argument is null, or their receiver is an empty {@code Optional}. */
  private static final Set<String> NULL_REJECTING_METHODS =
      Set.of(
          "Objects.requireNonNull",
          "Optional.of",
          "Optional.get",
          "Optional.orElseThrow",
          "Words.splitText",
          "Words.createKey");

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
    String className = owner.isEnum() ? "Enum" : owner.getSimpleName();
    if (NULL_REJECTING_METHODS.contains(className + "." + method.name())) {
      translator.dereferences.recordDereference(arguments.getFirst());
    }
    Object result = new LibraryCalls(translator, method, arguments).findResult(className);
    if (result == null) {
      throw new UntranslatableException("calls " + method);
    }
    return result instanceof KeyExpression text
            && method.signature().returnType().equals(ConstantDescs.CD_String)
        ? new TypedExpression(text, String.class)
        : result;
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
      case "Words.splitText/1" ->
          TypedExpression.createList(
              createWordNode(KeyOperator.WORDS, Words.VERSION), String.class);
      case "Words.createKey/1" -> createWordNode(KeyOperator.WORD, TokenizerVersion.WORDS_ONLY);
      case "Integer.valueOf/1", "Long.valueOf/1", "Double.valueOf/1", "Boolean.valueOf/1" ->
          hasPrimitiveParameter() ? arguments.getFirst() : null;
      case "Integer.intValue/1",
          "Integer.longValue/1",
          "Long.longValue/1",
          "Double.doubleValue/1",
          "Boolean.booleanValue/1",
          "Objects.requireNonNull/1",
          "Objects.requireNonNull/2" ->
          arguments.getFirst();
      case "Enum.name/1", "UUID.toString/1", "URI.toString/1", "LocalDate.toString/1" ->
          getOperand(0);
      case "Enum.equals/2" -> createEquality();
      case "Objects.isNull/1" -> getTyped(0).toNullTestOperand().selectByNull(TRUE, FALSE);
      case "Objects.nonNull/1" -> getTyped(0).toNullTestOperand().selectByNull(FALSE, TRUE);
      case "Objects.requireNonNullElse/2" ->
          createFallback(getTyped(0).toNullTestOperand(), getTyped(0).type());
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
      case "equals/2" -> createEquality();
      case "substring/2" ->
          createNode(
              KeyOperator.SUBSTRING, getOperand(0), getOperand(1), createLength(getOperand(0)));
      case "substring/3" ->
          createNode(KeyOperator.SUBSTRING, getOperand(0), getOperand(1), getOperand(2));
      case "split/2" ->
          arguments.getLast() instanceof String regex
                  && !UNICODE_DEPENDENT_SYNTAX.matcher(regex).find()
              ? createSplit(Pattern.compile(regex).pattern())
              : null;
      default -> null;
    };
  }

  private @Nullable Object findOptionalResult() {
    return switch (selector) {
      case "of/1", "ofNullable/1" -> wrapInOptional(getTyped(0));
      case "get/1", "orElseThrow/1" -> getContent();
      case "empty/0" -> TypedExpression.createOptional(NULL, Void.class);
      case "orElse/2" -> createFallback(getOperand(0), getContent().type());
      case "isPresent/1" -> getOperand(0).selectByNull(FALSE, TRUE);
      case "isEmpty/1" -> getOperand(0).selectByNull(TRUE, FALSE);
      case "map/2" -> selectIfPresent(NULL, () -> wrapInOptional(applyFunction(getContent())));
      case "flatMap/2" -> selectIfPresent(NULL, () -> applyFunction(getContent()));
      case "filter/2" -> selectIfPresent(NULL, () -> filterValue(getContent(), getTyped(0), NULL));
      case "stream/1" -> selectIfPresent(EMPTY_LIST, () -> createList(List.of(getContent())));
      default -> null;
    };
  }

  private @Nullable Object findListResult(String className) {
    if (method.name().equals("of") && !className.equals("Arrays")) {
      return arguments.size() == 1 && method.signature().parameterType(0).isArray()
          ? getTyped(0)
          : createList(arguments.stream().map(TypedExpression::fromValue).toList());
    }
    return switch (selector) {
      case "stream/1", "toList/1", "asList/1" -> getTyped(0);
      case "copyOf/1" -> className.equals("Set") ? removeDuplicates() : getTyped(0);
      case "distinct/1" -> removeDuplicates();
      case "collect/2" ->
          arguments.getLast().equals(Set.class)
              ? removeDuplicates()
              : (arguments.getLast().equals(List.class) ? getTyped(0) : null);
      case "size/1" -> createNode(KeyOperator.SIZE, getIndexedList().expression());
      case "isEmpty/1" -> createIsZero(createNode(KeyOperator.SIZE, getOperand(0)));
      case "get/2" -> getIndexedList().readElement(getOperand(1));
      case "getFirst/1" -> getIndexedList().readElement(createInteger(0));
      case "concat/2" ->
          translator.mapElements(createList(List.of(getTyped(0), getTyped(1))), list -> list);
      case "map/2" ->
          translator.mapElements(
              getTyped(0), element -> createList(List.of(applyFunction(element))));
      case "flatMap/2" -> translator.mapElements(getTyped(0), this::applyFunction);
      case "filter/2" ->
          translator.mapElements(
              getTyped(0),
              element -> filterValue(element, createList(List.of(element)), EMPTY_LIST));
      default -> null;
    };
  }

  private TypedExpression createSplit(String regex) {
    if (SplitPatterns.needsRecursion(regex)) {
      throw new UntranslatableException(
          "splits at %s, which repeats a group, so that a long text can overflow the stack. A character class, a possessive quantifier or a bound of up to 100 does not"
              .formatted(regex));
    }
    return TypedExpression.createList(
        createNode(KeyOperator.SPLIT, regex, getOperand(0)), String.class);
  }

  private KeyExpression createWordNode(KeyOperator operator, String version) {
    ObjectInitializers.initializeWordClasses();
    return createNode(operator, version, getOperand(0));
  }

  private KeyExpression createCaseConversion(KeyOperator operator) {
    Object argument = arguments.size() == 1 ? Locale.getDefault() : arguments.getLast();
    if (!(argument instanceof Locale locale)
        || SPECIAL_CASE_LANGUAGES.contains(locale.getLanguage())) {
      throw new UntranslatableException(
          "calls %s with the locale %s instead of Locale.ROOT".formatted(method, argument));
    }
    CaseMapping.loadCharacterData();
    return createNode(operator, Integer.toString(CaseMapping.VERSION), getOperand(0));
  }

  private TypedExpression createFallback(KeyExpression value, Type type) {
    return new TypedExpression(
        value.selectByNull(getOperand(1), value),
        TypedExpression.mergeTypes(type, getTyped(1).type()));
  }

  private KeyExpression createEquality() {
    return getTyped(0).createEquality(getTyped(1), /* isIdentity= */ false);
  }

  private TypedExpression selectFromPairs(int indexInPair) {
    Type type = getTyped(0).getTypeArgument(indexInPair);
    return translator.mapElements(
        getTyped(0),
        pair ->
            TypedExpression.createList(
                createNode(
                    KeyOperator.LIST, pair.readElement(createInteger(indexInPair)).expression()),
                type));
  }

  /** Returns {@code ifPresent}, or {@code ifEmpty} if the receiver is an empty {@code Optional}. */
  private TypedExpression selectIfPresent(
      KeyExpression ifEmpty, Supplier<TypedExpression> ifPresent) {
    KeyExpression content = getOperand(0);
    NullDereferences.Outcome outcome =
        translator.dereferences.runConditionalCode(content, ifPresent);
    if (!outcome.failure().equals(FALSE)) {
      translator.dereferences.recordFailure(content.selectByNull(FALSE, outcome.failure()));
    }
    return new TypedExpression(
        content.selectByNull(ifEmpty, outcome.value().expression()), outcome.value().type());
  }

  /**
   * Returns {@code ifTrue} or {@code ifFalse}, by the result of the predicate for {@code value}.
   */
  private TypedExpression filterValue(
      TypedExpression value, TypedExpression ifTrue, KeyExpression ifFalse) {
    return new TypedExpression(
        createIf(applyFunction(value).expression(), ifTrue.expression(), ifFalse), ifTrue.type());
  }

  private TypedExpression removeDuplicates() {
    Type elementType = getTyped(0).getTypeArgument(0);
    if (ComponentExpressions.hasOverriddenEquals(elementType)) {
      throw new UntranslatableException(
          "removes duplicates of %s, which is or contains a URI or a record that overrides equals"
              .formatted(elementType.getTypeName()));
    }
    translator.recordDuplicateRemoval();
    return getTyped(0);
  }

  private TypedExpression getIndexedList() {
    translator.recordSizeOrIndexRead();
    return getTyped(0);
  }

  private TypedExpression applyFunction(TypedExpression argument) {
    return translator.applyClosure(arguments.getLast(), argument);
  }

  /** Returns the content of the receiver, which is an {@code Optional}. */
  private TypedExpression getContent() {
    return new TypedExpression(getOperand(0), getTyped(0).getTypeArgument(0));
  }

  private TypedExpression getTyped(int index) {
    return TypedExpression.fromValue(arguments.get(index));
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

  private static TypedExpression wrapInOptional(TypedExpression content) {
    return TypedExpression.createOptional(content.toNullTestOperand(), content.type());
  }

  private static TypedExpression createList(List<TypedExpression> elements) {
    return TypedExpression.createList(
        new KeyExpression(
            KeyOperator.LIST,
            elements.stream().map(TypedExpression::expression).toList(),
            List.of()),
        elements.stream()
            .map(TypedExpression::type)
            .reduce(Void.class, TypedExpression::mergeTypes));
  }
}
