package dev.tidemark.objects;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reflective access to the components and canonical constructor of a record type. */
final class RecordShape {
  final List<RecordComponent> components;
  private final Method[] accessors;
  private final Constructor<?> constructor;

  RecordShape(Class<?> type) {
    components = List.of(type.getRecordComponents());
    accessors = components.stream().map(RecordComponent::getAccessor).toArray(Method[]::new);
    try {
      constructor =
          type.getDeclaredConstructor(
              components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new SchemaException(type.getName() + " has no canonical constructor", e);
    }
    constructor.setAccessible(true);
    Method.setAccessible(accessors, true);
  }

  @Nullable Object getComponent(Object instance, int index) {
    try {
      return accessors[index].invoke(instance);
    } catch (ReflectiveOperationException e) {
      throw new SchemaException(accessors[index] + " failed: " + e.getCause(), e);
    }
  }

  Object createInstance(@Nullable Object[] values) {
    try {
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new SchemaException(constructor + " failed: " + e.getCause(), e);
    }
  }
}
