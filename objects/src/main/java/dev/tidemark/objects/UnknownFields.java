package dev.tidemark.objects;

import dev.tidemark.objects.value.RetainedFields;

/**
 * The stored fields of one record instance that its Java type lacks, because another code version
 * wrote them. They follow the decoded instance wherever the application stores it.
 *
 * <p>A new instance may be a modified copy of such a record or a different record. So a transaction
 * that has seen one refuses a new instance of its type, or of another subtype of its sealed
 * interface, unless {@link #copyFields} or {@link #clearFields} says which it is. The replacement
 * of a whole object or of an equal record needs neither.
 */
public final class UnknownFields {
  private UnknownFields() {}

  /**
   * Returns a record that equals {@code modified} and has the unknown fields of {@code original}.
   * Store the result, not {@code modified}.
   *
   * @throws IllegalArgumentException unless the two have one class, or share a sealed interface
   * @throws SchemaException if {@code modified} has a component with the name of one of the fields
   */
  public static <T extends Record> T copyFields(Record original, T modified) {
    return RetainedFields.copyFields(original, modified);
  }

  /**
   * Returns a record that equals {@code value}, has no unknown fields, and inherits none from the
   * record that it replaces. Store the result, not {@code value}.
   */
  public static <T extends Record> T clearFields(T value) {
    return RetainedFields.clearFields(value);
  }
}
