/**
 * Typed objects on top of the byte-level client: Java records linked by {@link
 * dev.tidemark.objects.Ref}, and persistent collections. Start at {@link
 * dev.tidemark.objects.ObjectDatabase}.
 */
package dev.tidemark.objects;
