package dev.tidemark.protocol;

/** The labels of the commits that maintain maps without changing what an application stored. */
public final class MapLabels {
  /** A batch of an index build or drop. Its entries follow from the members. */
  public static final String INDEX_BATCH = "tidemark index";

  /** A commit that hands the nodes of an older or imported map to the servers (M0). */
  public static final String HANDOVER = "map handover";

  private MapLabels() {}
}
