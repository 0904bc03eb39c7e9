package dev.tidemark.objects;

import dev.tidemark.objects.expression.IndexDefinition;
import dev.tidemark.objects.expression.IndexDefinition.Kind;
import dev.tidemark.objects.expression.IndexDefinition.Projection;
import dev.tidemark.objects.expression.KeyExpression;
import dev.tidemark.objects.expression.KeyLayout;
import dev.tidemark.objects.expression.KeyOperator;
import dev.tidemark.objects.value.KeyCodec;
import dev.tidemark.tree.EntryField;
import dev.tidemark.tree.EntryField.Part;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Finds where the entries of one index hold the values that joins need. Thread-safe. */
final class JoinFields {
  /** One scalar of a key, a sort value or an included value. */
  private record Scalar(String layout, @Nullable KeyExpression expression) {}

  private record FunctionKey(Class<?> functionClass, Class<?> keyType) {}

  /** The member's OID. */
  final EntryField memberField;

  private final List<Scalar> keyScalars = new ArrayList<>();
  private final List<Scalar> includedScalars = new ArrayList<>();

  /** A translation takes far longer than a query. */
  private final Map<FunctionKey, EntryField> fieldByFunction = new ConcurrentHashMap<>(0);

  JoinFields(IndexDefinition definition) {
    boolean isMultiValued = definition.kind() == Kind.MULTI_VALUED;
    keyScalars.addAll(listScalars(definition.key(), !isMultiValued));
    definition.order().ifPresent(order -> keyScalars.addAll(listScalars(order, true)));
    definition.included().ifPresent(value -> includedScalars.addAll(listScalars(value, true)));
    memberField =
        isMultiValued
            ? new EntryField(Part.KEY, formatTypes(keyScalars), EntryField.INTEGER)
            : EntryField.FIRST_REFERENCE;
  }

  /** Returns the field of {@code source}'s entries that has the result of {@code function}. */
  EntryField getField(Index<?, ?, ?> source, KeyFunction<?, ?> function, KeyCodec keyCodec) {
    FunctionKey key = new FunctionKey(function.getClass(), keyCodec.type());
    EntryField field = fieldByFunction.get(key);
    if (field == null) {
      field = locateField(source.name, source.translateValue(keyCodec, function));
      fieldByFunction.put(key, field);
    }
    return field;
  }

  private EntryField locateField(String indexName, Projection value) {
    List<Scalar> scalars = listScalars(value, true);
    for (Part part : List.of(Part.KEY, Part.VALUE)) {
      List<Scalar> stored = part == Part.KEY ? keyScalars : includedScalars;
      int start = Collections.indexOfSubList(stored, scalars);
      if (start >= 0) {
        return new EntryField(part, formatTypes(stored.subList(0, start)), formatTypes(scalars));
      }
    }
    throw new IllegalArgumentException(
        "A join needs %s in the entries of the index %s. Declare an index that has it in its key or sort value, or with including"
            .formatted(value.expression(), indexName));
  }

  private static List<Scalar> listScalars(Projection projection, boolean hasExpressions) {
    List<KeyExpression> expressions = new ArrayList<>();
    // A guard gives no key, so it does not matter where the entries hold the value.
    KeyExpression value = projection.expression().removeGuards();
    collectComponents(value, expressions);
    List<String> layouts = projection.getKeyLayout().listScalarLayouts();
    List<Scalar> scalars = new ArrayList<>();
    for (String layout : layouts) {
      // A record that a condition selects is comparable only as a whole.
      KeyExpression expression =
          expressions.size() == layouts.size()
              ? expressions.get(scalars.size())
              : KeyExpression.createNode(
                  KeyOperator.ELEMENT, value, KeyExpression.createInteger(scalars.size()));
      scalars.add(new Scalar(layout, hasExpressions ? expression : null));
    }
    return scalars;
  }

  /** A null record gives no key, so its null check does not matter. */
  private static void collectComponents(KeyExpression value, List<KeyExpression> components) {
    List<KeyExpression> operands = value.operands();
    if (value.operator() == KeyOperator.LIST) {
      operands.forEach(operand -> collectComponents(operand, components));
    } else if (value.operator() == KeyOperator.IF
        && operands.get(1).equals(KeyExpression.NULL)
        && operands.getLast().operator() == KeyOperator.LIST) {
      collectComponents(operands.getLast(), components);
    } else {
      components.add(value);
    }
  }

  private static String formatTypes(List<Scalar> scalars) {
    StringBuilder types = new StringBuilder();
    scalars.forEach(scalar -> types.append(KeyLayout.getElementTypes(scalar.layout())));
    return types.toString();
  }
}
