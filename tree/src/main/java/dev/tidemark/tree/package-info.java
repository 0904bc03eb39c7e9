/**
 * B+trees of byte keys and opaque values, with one object per node: the stored format, lookups, and
 * the operations that clients send and servers apply. Nothing here does I/O, and nobody modifies an
 * array after passing it in or getting it back.
 */
package dev.tidemark.tree;
