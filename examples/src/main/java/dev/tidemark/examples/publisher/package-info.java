/** A small publisher: articles, with declared indexes by slug, section, date and word. */
package dev.tidemark.examples.publisher;
