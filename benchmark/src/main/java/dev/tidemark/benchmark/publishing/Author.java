package dev.tidemark.benchmark.publishing;

record Author(String name) {}
