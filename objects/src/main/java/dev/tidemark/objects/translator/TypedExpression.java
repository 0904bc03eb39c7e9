package dev.tidemark.objects.translator;

import dev.tidemark.objects.expression.KeyExpression;
import dev.tidemark.objects.expression.KeyOperator;
import dev.tidemark.objects.value.Codecs;
import dev.tidemark.objects.value.ResolvedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A symbolic value with its static Java type. Stored values have no types: an empty {@code
 * Optional} is null, and an enum is text. So a null test or a comparison is translated only if its
 * operands' types make it mean the same for stored values.
 *
 * @param type {@link Void} for the null literal. An array or a stream counts as a {@code List}
 */
record TypedExpression(KeyExpression expression, Type type) {
  /** Converts a symbolic value that is data. A bare {@link KeyExpression} is null or a number. */
  static TypedExpression fromValue(Object value) {
    KeyExpression expression = KeyTranslator.toExpression(value);
    return new TypedExpression(
        expression,
        switch (value) {
          case TypedExpression typed -> typed.type;
          case KeyExpression _ -> expression.equals(KeyExpression.NULL) ? Void.class : Number.class;
          case Enum<?> constant -> constant.getDeclaringClass();
          default -> value.getClass();
        });
  }

  static TypedExpression createList(KeyExpression expression, Type elementType) {
    return new TypedExpression(expression, new ResolvedType(List.class, List.of(elementType)));
  }

  /** Returns the {@code Optional} that is empty if {@code content} is null. */
  static TypedExpression createOptional(KeyExpression content, Type contentType) {
    return new TypedExpression(content, new ResolvedType(Optional.class, List.of(contentType)));
  }

  /** Returns the type of a value that has either type, of which one may be a null literal's. */
  static Type mergeTypes(Type first, Type second) {
    List<Type> secondArguments = ResolvedType.listArguments(second);
    if (first instanceof ParameterizedType generic
        && generic.getActualTypeArguments().length == secondArguments.size()) {
      return new ResolvedType(
          Codecs.getRawType(generic),
          IntStream.range(0, secondArguments.size())
              .mapToObj(
                  index ->
                      mergeTypes(
                          generic.getActualTypeArguments()[index], secondArguments.get(index)))
              .toList());
    }
    return first.equals(Void.class) ? second : first;
  }

  /** Returns the type argument at {@code index}, or {@code Object} if that is unknown. */
  Type getTypeArgument(int index) {
    List<Type> arguments = ResolvedType.listArguments(type);
    return index < arguments.size() ? arguments.get(index) : Object.class;
  }

  TypedExpression readElement(KeyExpression index) {
    return new TypedExpression(
        KeyExpression.createNode(KeyOperator.ELEMENT, expression, index), getTypeArgument(0));
  }

  /** Returns the expression, or throws unless it is null exactly if the Java value is null. */
  KeyExpression toNullTestOperand() {
    boolean mayBeOptional =
        type instanceof ParameterizedType generic
            ? generic.getRawType().equals(Optional.class)
            : !(type instanceof Class<?>) || type.equals(Object.class);
    if (mayBeOptional) {
      throw new UntranslatableException(
          "compares an Optional with null, or puts it into another Optional instead of calling flatMap");
    }
    return expression;
  }

  /** Translates {@code equals}, or with {@code isIdentity} the operator {@code ==}. */
  KeyExpression createEquality(TypedExpression other, boolean isIdentity) {
    boolean isEnum = type instanceof Class<?> rawType && rawType.isEnum();
    if (type.equals(Void.class) || other.type.equals(Void.class)) {
      return KeyExpression.createNode(
          KeyOperator.EQUALS, toNullTestOperand(), other.toNullTestOperand());
    }
    if (!type.equals(other.type) || (isIdentity && !isEnum)) {
      throw new UntranslatableException(
          "compares a %s and a %s with %s"
              .formatted(
                  type.getTypeName(), other.type.getTypeName(), isIdentity ? "==" : "equals"));
    }
    return KeyExpression.createNode(KeyOperator.EQUALS, expression, other.expression);
  }
}
