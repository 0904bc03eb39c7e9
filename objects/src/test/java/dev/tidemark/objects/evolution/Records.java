package dev.tidemark.objects.evolution;

import dev.tidemark.objects.Ref;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.LinkedHashMap;
import java.util.Map;

/** Reflection on generated records, independent of the product's. */
final class Records {
  private Records() {}

  static boolean isRecord(Object value) {
    return value instanceof Record && !(value instanceof Ref);
  }

  /** Returns the components in order, by the name that they had before any renaming. */
  static Map<String, Object> getComponents(Object instance) {
    Map<String, Object> values = new LinkedHashMap<>();
    try {
      for (RecordComponent component : instance.getClass().getRecordComponents()) {
        Method accessor = component.getAccessor();
        accessor.setAccessible(true);
        values.put(component.getName().replace("Renamed", ""), accessor.invoke(instance));
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
    return values;
  }

  static Object createInstance(Class<?> type, Object[] values) {
    Constructor<?> constructor = type.getDeclaredConstructors()[0];
    constructor.setAccessible(true);
    try {
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
