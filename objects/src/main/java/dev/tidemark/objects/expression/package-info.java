/** Index definitions as data, and their evaluation on stored fields. Not part of the API. */
package dev.tidemark.objects.expression;
