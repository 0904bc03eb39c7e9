/** A small publisher: articles, and indexes by slug, section, author, date and word. */
package dev.tidemark.examples.publisher;
