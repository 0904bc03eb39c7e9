package dev.tidemark.objects;

import org.jspecify.annotations.Nullable;

/** The value that an index entry {@linkplain Index#including includes}, and its member. */
public record Included<T, V>(Ref<T> reference, @Nullable V value) {}
