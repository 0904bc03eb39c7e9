/**
 * The byte-level encodings of values and keys: CBOR settings, order-preserving keys and the text of
 * an instant. It is not part of the API, and imports nothing from the package above.
 */
package dev.tidemark.objects.codec;
