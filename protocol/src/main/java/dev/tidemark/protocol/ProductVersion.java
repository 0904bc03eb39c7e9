package dev.tidemark.protocol;

/** The release that this code belongs to. */
public final class ProductVersion {
  /** A constant, since a jar's manifest is lost on the module path and in a shaded jar. */
  public static final String CURRENT = "0.5.0";

  private ProductVersion() {}
}
