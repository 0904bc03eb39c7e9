package dev.tidemark.examples.publisher;

public record Author(String name) {}
