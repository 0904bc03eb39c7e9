package dev.tidemark.objects;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Controls how a record component is stored. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface StoredField {
  /** The stored field name. Set it to the old component name to rename the component. */
  String name() default "";

  /** Other stored names that are read as this field. */
  String[] aliases() default {};

  /**
   * The value of a scalar or enum component that the stored record lacks, as text. Without it the
   * component is 0, false, empty (collections and {@code Optional}) or null, unless the record has
   * an unknown field of a compatible type: that may be this component renamed, so the read throws.
   */
  String defaultValue() default "";

  /** Declares that 0, false, empty or null is the default, even beside such an unknown field. */
  boolean defaultToEmpty() default false;

  /** Stores a type that is otherwise refused, as the component or inside its containers. */
  Class<? extends ValueConverter<?, ?>> converter() default NoConverter.class;

  /** The default of {@link #converter}. */
  interface NoConverter extends ValueConverter<Void, Void> {}
}
