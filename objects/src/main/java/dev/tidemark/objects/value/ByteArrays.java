package dev.tidemark.objects.value;

import dev.tidemark.objects.Bytes;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;

/** Converts between arrays and {@link Bytes} without a copy, which the API must not allow. */
public final class ByteArrays {
  private static final VarHandle ARRAY;
  private static final MethodHandle CONSTRUCTOR;

  static {
    try {
      MethodHandles.Lookup lookup =
          MethodHandles.privateLookupIn(Bytes.class, MethodHandles.lookup());
      ARRAY = lookup.findVarHandle(Bytes.class, "array", byte[].class);
      CONSTRUCTOR =
          lookup.findConstructor(Bytes.class, MethodType.methodType(void.class, byte[].class));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Bytes lacks its array field or its constructor", e);
    }
  }

  private ByteArrays() {}

  /** Takes ownership of {@code array}. */
  public static Bytes wrapArray(byte[] array) {
    try {
      return (Bytes) CONSTRUCTOR.invokeExact(array);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new LinkageError("The constructor of Bytes threw a checked exception", e);
    }
  }

  /** The caller must not modify the result. */
  static byte[] getArray(Bytes bytes) {
    return (byte[]) ARRAY.get(bytes);
  }
}
