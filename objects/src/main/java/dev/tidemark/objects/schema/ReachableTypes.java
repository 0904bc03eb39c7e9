package dev.tidemark.objects.schema;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The classes of the values that a value of some type can contain. Thread-safe. */
public final class ReachableTypes {
  private static final ClassValue<List<FieldNames>> ALIASED_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<FieldNames> computeValue(Class<?> type) {
          return streamClasses(type)
              .filter(Class::isRecord)
              .flatMap(recordType -> Arrays.stream(recordType.getRecordComponents()))
              .map(FieldNames::fromComponent)
              .filter(names -> !names.aliases().isEmpty())
              .toList();
        }
      };

  private ReachableTypes() {}

  /** Returns the components that have aliases, at any depth of {@code type}. */
  public static List<FieldNames> listAliasedFields(Class<?> type) {
    return ALIASED_FIELDS.get(type);
  }

  /** Returns the class of {@code type}, and those of its arguments, subtypes and components. */
  public static Stream<Class<?>> streamClasses(Type type) {
    Set<Type> visitedTypes = new HashSet<>();
    addTypes(type, visitedTypes);
    return visitedTypes.stream().filter(Class.class::isInstance).map(each -> (Class<?>) each);
  }

  private static void addTypes(Type type, Set<Type> visitedTypes) {
    if (!visitedTypes.add(type)) {
      return;
    }
    Stream<? extends Type> parts =
        switch (type) {
          case ParameterizedType generic ->
              Stream.concat(
                  Stream.of(generic.getRawType()), Stream.of(generic.getActualTypeArguments()));
          case WildcardType wildcard -> Stream.of(wildcard.getUpperBounds());
          case Class<?> rawType when rawType.isSealed() ->
              Stream.of(rawType.getPermittedSubclasses());
          case Class<?> rawType when rawType.isRecord() ->
              Stream.of(rawType.getRecordComponents()).map(RecordComponent::getGenericType);
          default -> Stream.empty();
        };
    parts.forEach(part -> addTypes(part, visitedTypes));
  }
}
