/**
 * What the typed layer and imports need beyond the API. Only {@code dev.tidemark.objects} reads it
 * as a module.
 */
package dev.tidemark.client.internal;
