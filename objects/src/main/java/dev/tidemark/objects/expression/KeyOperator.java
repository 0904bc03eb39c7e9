package dev.tidemark.objects.expression;

/**
 * What a {@link KeyExpression} computes. Definitions store these names, so a meaning never changes.
 * Unless a constant says otherwise, a null operand gives null. Truth values are 0 and 1.
 */
public enum KeyOperator {
  /** The member if the argument is 0, and otherwise the element of that {@link #FLAT_MAP}. */
  VARIABLE,
  /**
   * The field of a record that has one of the names in the arguments. A second operand is the value
   * of an absent field; without it, a member that lacks the field cannot be indexed.
   */
  FIELD,
  /** The second operand if the first is 1, and otherwise the third. It ignores any argument. */
  IF,
  /**
   * Joins the lists that the second operand gives for each element of the first. The argument
   * numbers the element's {@link #VARIABLE}. A null list counts as empty.
   */
  FLAT_MAP,

  NULL,
  /** The constant in the argument, as are the next two. */
  TEXT,
  INTEGER,
  DECIMAL,

  /** A list of the operands, which may be null. */
  LIST,
  /** A record whose fields have the names in the arguments. The operands may be null. */
  RECORD,
  /** Accepts null operands. */
  EQUALS,
  /** Joins texts and integers, and "null" for null. */
  CONCATENATE,

  LESS,
  COMPARE,
  NEGATE,
  /** Negates in 32 bits, so that the lowest {@code int} stays as it is. */
  NEGATE_INT,
  MINIMUM,

  SIZE,
  ELEMENT,

  LENGTH,
  SUBSTRING,
  STRIP,
  TRIM,
  /** Splits at the regular expression in the argument. */
  SPLIT,
  /** The argument is the version of {@code CaseMapping}. */
  LOWER_CASE,
  UPPER_CASE,
  /** {@code Words.splitText}. The argument is a {@code TokenizerVersion}. */
  WORDS,
  /** {@code Words.createKey}, with such an argument. */
  WORD
}
