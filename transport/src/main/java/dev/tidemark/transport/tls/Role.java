package dev.tidemark.transport.tls;

/** What the other end of a connection may do. Each role includes those before it. */
public enum Role {
  READ,
  WRITE,
  ADMIN,
  SERVER;

  public boolean includes(Role other) {
    return compareTo(other) >= 0;
  }
}
