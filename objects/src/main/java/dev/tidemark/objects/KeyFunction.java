package dev.tidemark.objects;

import java.io.Serializable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A lambda or method reference in the declaration of an {@link Index}. It is never called: the
 * declaration translates its code into data, which the collection stores. It is {@link
 * Serializable} only because that makes the compiler record which method implements it.
 */
@FunctionalInterface
public interface KeyFunction<T, R extends @Nullable Object> extends Function<T, R>, Serializable {}
