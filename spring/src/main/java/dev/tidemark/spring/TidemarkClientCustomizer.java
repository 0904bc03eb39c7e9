package dev.tidemark.spring;

import dev.tidemark.client.TidemarkClientBuilder;

/** A bean that changes the client's builder, after the properties have been applied. */
@FunctionalInterface
public interface TidemarkClientCustomizer {
  void customize(TidemarkClientBuilder builder);
}
