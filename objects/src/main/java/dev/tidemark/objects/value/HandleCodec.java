package dev.tidemark.objects.value;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Names the codec of a collection's handle, whose class lies in the package above this one. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface HandleCodec {
  /** A class with a constructor that takes the handle's type arguments as a {@code Type[]}. */
  Class<? extends ValueCodec> value();
}
