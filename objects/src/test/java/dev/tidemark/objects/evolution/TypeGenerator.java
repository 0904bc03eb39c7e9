package dev.tidemark.objects.evolution;

import dev.tidemark.objects.evolution.TypeModel.Component;
import dev.tidemark.objects.evolution.TypeModel.ContainerType;
import dev.tidemark.objects.evolution.TypeModel.EnumType;
import dev.tidemark.objects.evolution.TypeModel.RecordType;
import dev.tidemark.objects.evolution.TypeModel.ScalarType;
import dev.tidemark.objects.evolution.TypeModel.SealedType;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Generates random types, and changes of them. */
final class TypeGenerator {
  enum Change {
    NONE,
    ADD_COMPONENT,
    REORDER_COMPONENTS,
    RENAME_COMPONENT_WITH_ANNOTATION,
    RENAME_RECORD_WITH_ANNOTATION,
    INT_TO_LONG,
    WRAP_IN_OPTIONAL,
    SET_TO_LIST,
    ADD_CONSTANT,
    ADD_SUBTYPE,
    NARROW_SEALED_TYPE,
    RENAME_COMPONENT,
    RENAME_RECORD,
    REPLACE_COMPONENT,
    REPLACE_TYPE;

    /** Returns whether the changed code must read every value of the unchanged code. */
    boolean isCompatible() {
      return compareTo(ADD_SUBTYPE) <= 0;
    }
  }

  record TypePair(Change change, TypeModel oldType, TypeModel newType) {}

  private static final List<String> KEY_SCALARS =
      List.of("boolean int long double String Bytes Instant LocalDate UUID Ref<Object>".split(" "));
  private static final List<String> SCALARS =
      Stream.concat(
              KEY_SCALARS.stream(),
              Stream.of("Boolean Integer Long Double Duration BigDecimal BigInteger".split(" ")))
          .toList();

  private final Random random;
  private final boolean generatesKeys;
  private int nameCount;

  TypeGenerator(Random random, boolean generatesKeys) {
    this.random = random;
    this.generatesKeys = generatesKeys;
  }

  /** Returns every scalar type, and one or more of every other kind. */
  List<TypeModel> listBasicTypes() {
    List<TypeModel> types = new ArrayList<>();
    (generatesKeys ? KEY_SCALARS : SCALARS).forEach(name -> types.add(new ScalarType(name)));
    TypeModel text = new ScalarType("String");
    List<Component> components = List.of(new Component("", "field0", text));
    types.add(createEnum());
    types.add(new RecordType("Annotated", "Annotated", components));
    types.add(new RecordType("Unannotated", "", components));
    types.add(new RecordType("Unannotated", "", components));
    if (!generatesKeys) {
      TypeModel list = createContainer("List", text);
      TypeModel optional = createContainer("Optional", new ScalarType("long"));
      types.addAll(
          List.of(
              list,
              optional,
              createContainer("Set", text),
              createContainer("Map", text, text),
              createContainer("List", list),
              createContainer("Optional", list),
              createContainer("Optional", optional),
              new SealedType(
                  "Choice",
                  List.of(
                      new RecordType("Annotated", "Annotated", components),
                      new RecordType("Other", "Other", components)))));
    }
    return types;
  }

  /** Returns a type, and that type with {@code change} applied at a random position. */
  TypePair createPair(Change change) {
    while (true) {
      TypeModel oldType = createType(generatesKeys ? 2 : 3);
      List<TypeModel> nodes = new ArrayList<>();
      var _ =
          transformType(
              oldType,
              node -> {
                nodes.add(node);
                return node;
              });
      int[] remainingCount = {random.nextInt(nodes.size())};
      TypeModel newType =
          transformType(
              oldType, node -> remainingCount[0]-- == 0 ? applyChange(change, node) : node);
      if (change == Change.NONE || !newType.equals(oldType)) {
        return new TypePair(change, oldType, newType);
      }
    }
  }

  /** Adds a component to every record of the new type, so that old code meets unknown fields. */
  TypePair addComponents(TypePair pair) {
    TypeModel newType =
        transformType(pair.newType(), node -> applyChange(Change.ADD_COMPONENT, node));
    return new TypePair(pair.change(), pair.oldType(), newType);
  }

  private TypeModel createType(int depth) {
    if (depth == 0 || random.nextInt(5) == 0) {
      return random.nextInt(8) == 0
          ? createEnum()
          : new ScalarType(pickElement(generatesKeys ? KEY_SCALARS : SCALARS));
    }
    return switch (generatesKeys ? 0 : random.nextInt(8)) {
      case 0, 1, 2 -> createRecord(depth);
      case 3 -> new SealedType(createName("Sealed"), createList(2, () -> createRecord(depth)));
      case 4 -> createContainer("Map", createType(depth - 1), createType(depth - 1));
      default ->
          createContainer(pickElement(List.of("List", "Set", "Optional")), createType(depth - 1));
    };
  }

  private TypeModel applyChange(Change change, TypeModel type) {
    return switch (type) {
      case TypeModel _ when change == Change.REPLACE_TYPE -> createType(random.nextInt(2));
      case TypeModel _ when change == Change.WRAP_IN_OPTIONAL -> createContainer("Optional", type);
      case ScalarType(String name) when change == Change.INT_TO_LONG && name.equals("int") ->
          new ScalarType("long");
      case ContainerType(String name, var arguments)
          when change == Change.SET_TO_LIST && name.equals("Set") ->
          new ContainerType("List", arguments);
      case EnumType(String name, var constants) when change == Change.ADD_CONSTANT ->
          new EnumType(name, prependElement("GREEN", constants));
      case SealedType(String name, var subtypes) when change == Change.ADD_SUBTYPE ->
          new SealedType(name, prependElement(createRecord(1), subtypes));
      case SealedType(var _, var subtypes) when change == Change.NARROW_SEALED_TYPE ->
          pickElement(subtypes);
      case RecordType original -> changeRecord(change, original);
      default -> type;
    };
  }

  private RecordType changeRecord(Change change, RecordType type) {
    List<Component> components = type.components();
    Component first = components.getFirst();
    List<Component> others = components.subList(1, components.size());
    String renamed = first.name() + "Renamed";
    return switch (change) {
      case ADD_COMPONENT -> type.withComponents(prependElement(createComponent(1), components));
      case REPLACE_COMPONENT -> type.withComponents(prependElement(createComponent(1), others));
      case REORDER_COMPONENTS -> type.withComponents(components.reversed());
      case RENAME_COMPONENT ->
          type.withComponents(prependElement(new Component("", renamed, first.type()), others));
      case RENAME_COMPONENT_WITH_ANNOTATION -> {
        String annotation = "@StoredField(name = \"" + first.name() + "\")";
        yield type.withComponents(
            prependElement(new Component(annotation, renamed, first.type()), others));
      }
      case RENAME_RECORD -> new RecordType(type.name() + "Renamed", "", components);
      case RENAME_RECORD_WITH_ANNOTATION ->
          new RecordType(type.name() + "Renamed", type.storedName(), components);
      default -> type;
    };
  }

  /** Applies {@code function} to every node, children first. A subtype must stay a record. */
  private static TypeModel transformType(TypeModel type, UnaryOperator<TypeModel> function) {
    return function.apply(
        switch (type) {
          case ContainerType(String name, var arguments) ->
              new ContainerType(
                  name, arguments.stream().map(item -> transformType(item, function)).toList());
          case RecordType original ->
              original.withComponents(
                  original.components().stream()
                      .map(
                          item ->
                              new Component(
                                  item.annotation(),
                                  item.name(),
                                  transformType(item.type(), function)))
                      .toList());
          case SealedType(String name, var subtypes) ->
              new SealedType(
                  name,
                  subtypes.stream()
                      .map(
                          item ->
                              transformType(item, function) instanceof RecordType changed
                                  ? changed
                                  : item)
                      .toList());
          case ScalarType _, EnumType _ -> type;
        });
  }

  private RecordType createRecord(int depth) {
    String name = createName("Record");
    return new RecordType(
        name, name, createList(random.nextInt(1, 4), () -> createComponent(depth - 1)));
  }

  private Component createComponent(int depth) {
    return new Component("", createName("field"), createType(depth));
  }

  private EnumType createEnum() {
    return new EnumType(createName("Color"), List.of("RED", "BLUE"));
  }

  private String createName(String prefix) {
    return prefix + ++nameCount;
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static TypeModel createContainer(String name, TypeModel... arguments) {
    return new ContainerType(name, List.of(arguments));
  }

  private static <T> List<T> createList(int size, Supplier<T> supplier) {
    return Stream.generate(supplier).limit(size).toList();
  }

  private static <T> List<T> prependElement(T element, List<T> elements) {
    return Stream.concat(Stream.of(element), elements.stream()).toList();
  }
}
