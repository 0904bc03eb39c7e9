package dev.tidemark.objects.evolution;

import java.util.List;
import java.util.Random;

/**
 * Generates the source of versions of one application. All index one function of one field, and
 * differ in that field's names, default and presence. Each is a {@link IndexedVersion}.
 */
final class IndexedVersionGenerator {
  /** The templates name the field's value {@code $v}, and a sample's number {@code number}. */
  private record FieldType(
      String name,
      String sample,
      String isEmpty,
      String fallback,
      String defaultText,
      List<String> texts) {}

  private static final List<FieldType> FIELD_TYPES =
      List.of(
          new FieldType(
              "String",
              "\"Text\" + number",
              "$v == null",
              "\"General\"",
              "General",
              List.of(
                  "$v",
                  "$v + \"x\"",
                  "$v.isBlank() ? \"a\" : \"b\"",
                  "$v == null ? null : $v.trim()")),
          new FieldType(
              "Integer",
              "number + 1",
              "$v == null",
              "7",
              "7",
              List.of("$v >= 3 ? \"a\" : \"b\"", "$v < 3 ? \"a\" : \"b\"", "\"\" + $v")),
          new FieldType(
              "List<String>",
              "List.of(\"Tag\" + number)",
              "$v.isEmpty()",
              "List.of(\"General\")",
              "",
              List.of("\"\" + $v.size()", "$v.isEmpty() ? null : $v.getFirst()")));

  /** The stored name, and then any alias. */
  private static final List<List<String>> NAMES =
      List.of(
          List.of("slug"),
          List.of("slug"),
          List.of("slug", "path"),
          List.of("path", "slug"),
          List.of("path"));

  private enum DefaultSource {
    NONE,
    ANNOTATION,
    CONSTRUCTOR,
    ACCESSOR
  }

  private enum Position {
    MEMBER,
    NESTED,
    GENERIC
  }

  private final Random random;
  private final FieldType type;
  private final Position position;
  private final String text;
  private final boolean hasRecordKey;

  IndexedVersionGenerator(Random random) {
    this.random = random;
    type = chooseElement(FIELD_TYPES);
    position = chooseElement(List.of(Position.values()));
    text = chooseElement(type.texts());
    hasRecordKey = random.nextInt(3) == 0;
  }

  /** Returns a version from before the field. It declares no index. */
  String generateFirstVersion(String className) {
    return formatVersion(className, "", "", "", "null");
  }

  String generateVersion(String className) {
    List<String> names = chooseElement(NAMES);
    DefaultSource source = chooseElement(List.of(DefaultSource.values()));
    String annotation =
        "@StoredField(name = \"%s\"%s, %s)"
            .formatted(
                names.getFirst(),
                names.size() > 1 ? ", aliases = \"" + names.getLast() + "\"" : "",
                source == DefaultSource.ANNOTATION && !type.defaultText().isEmpty()
                    ? "defaultValue = \"" + type.defaultText() + "\""
                    : "defaultToEmpty = " + random.nextBoolean());
    String supplied =
        "(%s ? %s : value)".formatted(type.isEmpty().replace("$v", "value"), type.fallback());
    String body =
        position == Position.GENERIC
            ? ""
            : switch (source) {
              case NONE, ANNOTATION -> "";
              case CONSTRUCTOR ->
                  "%s { value = %s; }"
                      .formatted(position == Position.MEMBER ? "Root" : "Part", supplied);
              case ACCESSOR -> "public %s value() { return %s; }".formatted(type.name(), supplied);
            };
    String component =
        ", %s %s value".formatted(annotation, position == Position.GENERIC ? "T" : type.name());
    String key =
        text.replace("$v", position == Position.MEMBER ? "root.value()" : "root.part().value()");
    return formatVersion(
        className,
        component,
        body,
        ", " + type.sample(),
        hasRecordKey ? "new Key(" + key + ")" : key);
  }

  private String formatVersion(
      String className, String component, String body, String argument, String key) {
    boolean isGeneric = position == Position.GENERIC;
    String records =
        position == Position.MEMBER
            ? "@StoredType(name = \"Root\") record Root(boolean flag%s) { %s }"
                .formatted(component, body)
            : """
              @StoredType(name = "Root") record Root(Part%s part) {}
              @StoredType(name = "Part") record Part%s(boolean flag%s) { %s }"""
                .formatted(
                    isGeneric ? "<" + type.name() + ">" : "",
                    isGeneric ? "<T>" : "",
                    component,
                    body);
    String member =
        position == Position.MEMBER
            ? "new Root(true%s)".formatted(argument)
            : "new Root(number == 0 ? null : new Part%s(true%s))"
                .formatted(isGeneric ? "<>" : "", argument);
    return """
        class %1$s implements %2$s<%1$s.Root, %3$s> {
          %4$s
          record Key(String text) {
            public String text() { return text.toLowerCase(Locale.ROOT); }
            public boolean equals(Object other) { return other instanceof Key key && text().equals(key.text()); }
            public int hashCode() { return text().hashCode(); }
          }
          public Class<Root> getMemberType() { return Root.class; }
          public Class<%3$s> getKeyType() { return %3$s.class; }
          public KeyFunction<Root, %3$s> getKeyFunction() { return root -> %5$s; }
          public Root createMember(int number) { return %6$s; }
        }
        """
        .formatted(
            className,
            IndexedVersion.class.getName(),
            hasRecordKey ? className + ".Key" : "String",
            records,
            key,
            member);
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
