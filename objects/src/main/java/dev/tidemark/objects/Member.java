package dev.tidemark.objects;

/** An object of an {@link IndexedCollection}. */
public record Member<T>(Ref<T> reference, T value) {}
