package dev.tidemark.objects.value;

import dev.tidemark.objects.SchemaException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A parameterized type in which the type variables of a generic record have been replaced. */
public record ResolvedType(Class<?> rawType, List<Type> arguments) implements ParameterizedType {
  /**
   * Ends a record such as {@code Nest<T>(Nest<List<T>> inner)}, which has infinitely many types.
   */
  private static final int MAX_DEPTH = 8;

  /**
   * Returns the type of {@code component} in a record whose type arguments are {@code arguments}.
   */
  public static Type resolveComponent(RecordComponent component, List<Type> arguments) {
    if (arguments.isEmpty()) {
      return component.getGenericType();
    }
    List<TypeVariable<?>> variables = List.of(component.getDeclaringRecord().getTypeParameters());
    Type type = replaceVariables(component.getGenericType(), variables, arguments);
    if (computeDepth(type) > MAX_DEPTH) {
      throw new SchemaException("its type arguments nest more than " + MAX_DEPTH + " deep");
    }
    return type;
  }

  public static List<Type> listArguments(Type type) {
    return type instanceof ParameterizedType generic
        ? List.of(generic.getActualTypeArguments())
        : List.of();
  }

  @Override
  public Type[] getActualTypeArguments() {
    return arguments.toArray(Type[]::new);
  }

  @Override
  public Type getRawType() {
    return rawType;
  }

  @Override
  public @Nullable Type getOwnerType() {
    return rawType.getDeclaringClass();
  }

  private static Type replaceVariables(
      Type type, List<TypeVariable<?>> variables, List<Type> arguments) {
    return switch (type) {
      case TypeVariable<?> variable -> arguments.get(variables.indexOf(variable));
      case ParameterizedType generic ->
          new ResolvedType(
              Codecs.getRawType(generic),
              Arrays.stream(generic.getActualTypeArguments())
                  .map(argument -> replaceVariables(argument, variables, arguments))
                  .toList());
      default -> type;
    };
  }

  private static int computeDepth(Type type) {
    return 1 + listArguments(type).stream().mapToInt(ResolvedType::computeDepth).max().orElse(0);
  }
}
