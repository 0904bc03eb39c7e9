package dev.tidemark.replication;

import java.io.IOException;

/** The failure of a log whose member was removed from its cluster. It must never start again. */
public final class MemberRemovedException extends IOException {
  private static final long serialVersionUID = 1;

  public MemberRemovedException(int memberId) {
    super("Member " + memberId + " was removed from its cluster. Delete its data directory");
  }
}
