/**
 * The codecs of records, keys and headers, unknown fields, and the cache of decoded objects. Not
 * part of the API.
 */
package dev.tidemark.objects.value;
