package dev.tidemark.examples.publisher;

/** The author of any number of articles. */
public record Author(String name) {}
