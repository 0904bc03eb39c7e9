/** The components and stored names of record types. Not part of the API. */
package dev.tidemark.objects.schema;
