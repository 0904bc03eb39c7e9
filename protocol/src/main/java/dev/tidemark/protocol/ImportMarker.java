package dev.tidemark.protocol;

/**
 * The object that exists while an import is unfinished. Servers then refuse every load of another
 * object, every allocation of OIDs, and every vote that neither writes nor read-checks the marker.
 * As an object it is replicated and backed up like the imported data. It can be stored again after
 * its deletion.
 */
public final class ImportMarker {
  /** Needs no allocation. A database that has issued this OID treats it as an ordinary object. */
  public static final long OID = Limits.MAX_OID;

  /** The label of the commits of {@code tidemark import}. */
  public static final String LABEL = "tidemark import";

  private static final String ZODB_LABEL = "tidemark-zodb import";

  private ImportMarker() {}

  /**
   * Returns whether a commit with {@code label} may store the marker. Any commit may delete it
   * while it exists.
   */
  public static boolean isImportLabel(String label) {
    return label.equals(LABEL) || label.equals(ZODB_LABEL);
  }
}
