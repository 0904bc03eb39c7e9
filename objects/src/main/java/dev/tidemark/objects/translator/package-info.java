/** Translates the bytecode of key functions into key expressions. Not part of the API. */
package dev.tidemark.objects.translator;
