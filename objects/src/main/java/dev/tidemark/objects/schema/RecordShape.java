package dev.tidemark.objects.schema;

import dev.tidemark.objects.SchemaException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reflective access to the components and canonical constructor of a record type. Thread-safe. */
public final class RecordShape {
  private static final ClassValue<RecordShape> INSTANCES =
      new ClassValue<>() {
        @Override
        protected RecordShape computeValue(Class<?> type) {
          return new RecordShape(type);
        }
      };

  public final List<RecordComponent> components;

  /**
   * False until an instance has {@code RetainedFields}, which saves a lookup per written record.
   */
  public volatile boolean mayHaveUnknownFields;

  private final Class<?> type;
  private final MethodHandle[] accessors;
  private final MethodHandle[] fields;
  private final MethodHandle constructor;

  private RecordShape(Class<?> type) {
    this.type = type;
    components = List.of(type.getRecordComponents());
    accessors = new MethodHandle[components.size()];
    fields = new MethodHandle[components.size()];
    MethodHandles.Lookup lookup = MethodHandles.lookup();
    MethodType getterType = MethodType.genericMethodType(1);
    try {
      Class<?>[] parameterTypes =
          components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new);
      constructor =
          lookup
              .unreflectConstructor(makeAccessible(type.getDeclaredConstructor(parameterTypes)))
              .asSpreader(Object[].class, parameterTypes.length)
              .asType(MethodType.methodType(Object.class, Object[].class));
      for (int index = 0; index < fields.length; index++) {
        RecordComponent component = components.get(index);
        accessors[index] =
            lookup.unreflect(makeAccessible(component.getAccessor())).asType(getterType);
        fields[index] =
            lookup
                .unreflectGetter(makeAccessible(type.getDeclaredField(component.getName())))
                .asType(getterType);
      }
    } catch (ReflectiveOperationException e) {
      throw new SchemaException(type.getName() + " is not a well-formed record: " + e, e);
    }
  }

  public static RecordShape getInstance(Class<?> type) {
    return INSTANCES.get(type);
  }

  /** Passes {@code root} and every non-null value inside it to {@code visitor}. */
  public static void visitValues(@Nullable Object root, Consumer<Object> visitor) {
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
  public @Nullable Object[] getComponents(Object instance) {
    @Nullable Object[] values = new Object[accessors.length];
    for (int index = 0; index < values.length; index++) {
      values[index] = invokeGetter(accessors, instance, index);
    }
    return values;
  }

  /** Returns the private field, which an overridden accessor may hide. */
  public @Nullable Object getField(Object instance, int index) {
    return invokeGetter(fields, instance, index);
  }

  /** Returns whether the field or the accessor of a component gives {@code expected}. */
  public boolean hasComponent(Object instance, int index, @Nullable Object expected) {
    return Objects.equals(expected, getField(instance, index))
        || Objects.equals(expected, invokeGetter(accessors, instance, index));
  }

  public Object createInstance(@Nullable Object[] values) {
    try {
      return constructor.invokeExact(values);
    } catch (Throwable e) {
      throw createFailure("The constructor of " + type.getName(), e);
    }
  }

  /**
   * Throws unless a read, which passes {@code values} to the constructor, gives an equal record.
   */
  public void checkReconstructible(Object instance, @Nullable Object[] values) {
    Object copy = createInstance(values);
    boolean isEqual = copy.equals(instance);
    // An overridden equals may ignore a component, which a read compares too.
    for (int index = 0; isEqual && index < values.length; index++) {
      isEqual = hasComponent(copy, index, values[index]);
    }
    if (!isEqual) {
      throw new SchemaException(
          instance.getClass().getName()
              + " would not read back equal: its canonical constructor, applied to the results of its accessors, gives a different value. Make the constructor idempotent, and return each component unchanged");
    }
  }

  private @Nullable Object invokeGetter(MethodHandle[] getters, Object instance, int index) {
    try {
      return getters[index].invokeExact(instance);
    } catch (Throwable e) {
      throw createFailure(type.getName() + "." + components.get(index).getName() + "()", e);
    }
  }

  private static SchemaException createFailure(String memberName, Throwable cause) {
    if (cause instanceof VirtualMachineError error) {
      throw error;
    }
    return new SchemaException(memberName + " failed: " + cause, cause);
  }

  private static <T extends AccessibleObject> T makeAccessible(T member) {
    member.setAccessible(true);
    return member;
  }
}
