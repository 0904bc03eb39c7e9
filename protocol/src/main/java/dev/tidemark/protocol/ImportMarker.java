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

  /**
   * A marker of this kind lets the votes that read-check it create the nodes of maps, which the
   * servers do not verify (M0). So only a database in which no object was ever written accepts it,
   * and a byte-level delete cannot put its partial maps into service.
   */
  public static final ObjectKind NODE_ADMITTING_KIND = ObjectKind.PROTECTED;

  private static final String ZODB_LABEL = "tidemark-zodb import";

  private ImportMarker() {}

  /**
   * Returns whether a commit with {@code label} may store the marker. Any commit may delete a plain
   * one while it exists.
   */
  public static boolean isImportLabel(String label) {
    return label.equals(LABEL) || label.equals(ZODB_LABEL);
  }
}
