/**
 * The byte-level parts of index queries: conditions, cursors, page tokens and counts. It is not
 * part of the API, and imports nothing from the package above.
 */
package dev.tidemark.objects.query;
