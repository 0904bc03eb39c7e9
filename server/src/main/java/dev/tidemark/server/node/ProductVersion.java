package dev.tidemark.server.node;

import java.util.Objects;

/** The release that this code belongs to. */
public final class ProductVersion {
  private ProductVersion() {}

  /** Returns the version in the jar's manifest, or {@code development} outside a jar. */
  public static String read() {
    return Objects.requireNonNullElse(
        ProductVersion.class.getPackage().getImplementationVersion(), "development");
  }
}
