/** Words and letter case, at fixed versions of Unicode. Not part of the API. */
package dev.tidemark.objects.text;
