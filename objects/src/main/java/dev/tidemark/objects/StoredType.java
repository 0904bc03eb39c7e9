package dev.tidemark.objects;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Controls how a record type is stored. Without {@link #name}, the stored name is the simple class
 * name, and another class of that simple name cannot read the data. On an enum, only the names
 * apply, and only to the keys of sorted collections.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface StoredType {
  /** The stored type name. Set it to the old simple name to rename or move the class. */
  String name() default "";

  /** Other stored names that are read as this type. */
  String[] aliases() default {};

  /** Stored fields that no running code needs. A write drops them; other unknown fields survive. */
  String[] removedFields() default {};
}
