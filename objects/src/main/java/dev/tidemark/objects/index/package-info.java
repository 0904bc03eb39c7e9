/**
 * The stored definitions of collections, and the computation and sorting of index entries. Not part
 * of the API.
 */
package dev.tidemark.objects.index;
