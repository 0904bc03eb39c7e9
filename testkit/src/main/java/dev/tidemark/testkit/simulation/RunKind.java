package dev.tidemark.testkit.simulation;

/** What a run concentrates on. Its seed decides. */
public enum RunKind {
  /** Brief faults of every kind, with a fixed membership. */
  FAULTS,
  /** An operator changes the membership. Half of these runs have fewer faults. */
  MEMBERSHIP,
  /** A minority is sick for the whole fault phase, and nothing else goes wrong. */
  SICK_MINORITY
}
