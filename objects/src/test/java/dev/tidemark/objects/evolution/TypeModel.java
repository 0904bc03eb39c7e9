package dev.tidemark.objects.evolution;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A Java type that {@link CodeVersion} compiles. */
sealed interface TypeModel {
  /** Returns the type's source text, and adds the declarations that it needs by name. */
  String generateSource(Map<String, String> declarations);

  /** Like {@link #generateSource}, for a type argument. */
  default String generateBoxedSource(Map<String, String> declarations) {
    return switch (generateSource(declarations)) {
      case "boolean" -> "Boolean";
      case "int" -> "Integer";
      case "long" -> "Long";
      case "double" -> "Double";
      case String source -> source;
    };
  }

  record ScalarType(String name) implements TypeModel {
    @Override
    public String generateSource(Map<String, String> declarations) {
      return name;
    }
  }

  record EnumType(String name, List<String> constants) implements TypeModel {
    @Override
    public String generateSource(Map<String, String> declarations) {
      declarations.put(name, "enum %s {%s}".formatted(name, String.join(", ", constants)));
      return name;
    }
  }

  record ContainerType(String name, List<TypeModel> arguments) implements TypeModel {
    @Override
    public String generateSource(Map<String, String> declarations) {
      return arguments.stream()
          .map(argument -> argument.generateBoxedSource(declarations))
          .collect(Collectors.joining(", ", name + "<", ">"));
    }
  }

  /** The digits of {@code name} identify the component in all code versions. */
  record Component(String annotation, String name, TypeModel type) {}

  /** The record has no {@code StoredType} annotation if {@code storedName} is empty. */
  record RecordType(String name, String storedName, List<Component> components, String body)
      implements TypeModel {
    RecordType(String name, String storedName, List<Component> components) {
      this(name, storedName, components, "");
    }

    RecordType withComponents(List<Component> newComponents) {
      return new RecordType(name, storedName, newComponents, body);
    }

    @Override
    public String generateSource(Map<String, String> declarations) {
      return declareRecord(declarations, "");
    }

    String declareRecord(Map<String, String> declarations, String implementsClause) {
      String parameters =
          components.stream()
              .map(
                  item ->
                      String.join(
                          " ",
                          item.annotation(),
                          item.type().generateSource(declarations),
                          item.name()))
              .collect(Collectors.joining(", "));
      String annotation = storedName.isEmpty() ? "" : "@StoredType(name = \"" + storedName + "\")";
      declarations.put(
          name,
          "%s public record %s(%s) %s {%s}"
              .formatted(annotation, name, parameters, implementsClause, body));
      return name;
    }
  }

  record SealedType(String name, List<RecordType> subtypes) implements TypeModel {
    @Override
    public String generateSource(Map<String, String> declarations) {
      declarations.put(name, "sealed interface " + name + " {}");
      subtypes.forEach(subtype -> subtype.declareRecord(declarations, "implements " + name));
      return name;
    }
  }
}
