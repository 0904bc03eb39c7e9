package dev.tidemark.objects;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reflective access to the components and canonical constructor of a record type. Thread-safe. */
final class RecordShape {
  private static final ClassValue<RecordShape> INSTANCES =
      new ClassValue<>() {
        @Override
        protected RecordShape computeValue(Class<?> type) {
          return new RecordShape(type);
        }
      };

  final List<RecordComponent> components;

  /** False until an instance has {@link UnknownFields}, which saves a lookup per written record. */
  volatile boolean mayHaveUnknownFields;

  private final Method[] accessors;
  private final Field[] fields;
  private final Constructor<?> constructor;

  private RecordShape(Class<?> type) {
    components = List.of(type.getRecordComponents());
    accessors = components.stream().map(RecordComponent::getAccessor).toArray(Method[]::new);
    fields = new Field[accessors.length];
    try {
      constructor =
          type.getDeclaredConstructor(
              components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
      for (int index = 0; index < fields.length; index++) {
        fields[index] = type.getDeclaredField(components.get(index).getName());
      }
    } catch (ReflectiveOperationException e) {
      throw new SchemaException(type.getName() + " is not a well-formed record: " + e, e);
    }
    constructor.setAccessible(true);
    Method.setAccessible(accessors, true);
    Field.setAccessible(fields, true);
  }

  static RecordShape getInstance(Class<?> type) {
    return INSTANCES.get(type);
  }

  /** Passes {@code root} and every non-null value inside it to {@code visitor}. */
  static void visitValues(@Nullable Object root, Consumer<Object> visitor) {
    if (root == null) {
      return;
    }
    visitor.accept(root);
    switch (root) {
      case Optional<?> optional -> visitValues(optional.orElse(null), visitor);
      case Record instance -> {
        RecordShape shape = getInstance(instance.getClass());
        for (int index = 0; index < shape.fields.length; index++) {
          visitValues(shape.getField(instance, index), visitor);
        }
      }
      case Collection<?> elements -> elements.forEach(element -> visitValues(element, visitor));
      case Map<?, ?> entries ->
          entries.forEach(
              (key, value) -> {
                visitValues(key, visitor);
                visitValues(value, visitor);
              });
      default -> {}
    }
  }

  /** Returns the results of the accessors. */
  @Nullable Object[] getComponents(Object instance) {
    @Nullable Object[] values = new Object[accessors.length];
    for (int index = 0; index < values.length; index++) {
      try {
        values[index] = accessors[index].invoke(instance);
      } catch (ReflectiveOperationException e) {
        throw new SchemaException(accessors[index] + " failed: " + e.getCause(), e);
      }
    }
    return values;
  }

  /** Returns the private field, which an overridden accessor may hide. */
  @Nullable Object getField(Object instance, int index) {
    try {
      return fields[index].get(instance);
    } catch (IllegalAccessException e) {
      throw new SchemaException(fields[index] + " is not accessible", e);
    }
  }

  Object createInstance(@Nullable Object[] values) {
    try {
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new SchemaException(constructor + " failed: " + e.getCause(), e);
    }
  }

  /**
   * Throws unless a read, which passes {@code values} to the constructor, gives an equal record.
   */
  void checkReconstructible(Object instance, @Nullable Object[] values) {
    if (!createInstance(values).equals(instance)) {
      throw new SchemaException(
          instance.getClass().getName()
              + " would not read back equal: its canonical constructor, applied to the results of its accessors, gives a different value. Make the constructor idempotent, and return each component unchanged");
    }
  }
}
