package dev.tidemark.objects;

/** How much of its key type the stored handle of a sorted collection identifies. */
enum KeyDescription {
  /** Version 0.1 stored no component names, and several components have the same layout. */
  AMBIGUOUS,
  /** The order of the components, but neither one enum from another nor from a string. */
  WITHOUT_TYPE_NAMES,
  COMPLETE
}
