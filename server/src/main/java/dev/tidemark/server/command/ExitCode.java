package dev.tidemark.server.command;

import java.util.Arrays;

/** The exit codes of every command. Scripts rely on them, so a number never changes its meaning. */
public enum ExitCode {
  SUCCESS(0),
  /** Any failure without a code of its own. */
  FAILURE(1),
  /** A wrong flag, configuration value, path or input file. */
  USAGE(2),
  /** A server cannot be reached or does not serve. */
  UNAVAILABLE(3),
  /** Stored data is damaged, or replicas disagree. */
  CORRUPTION(4),
  DISK_FULL(5),
  /** A directory or port belongs to another process, or an output already exists. */
  IN_USE(6),
  /** A certificate or its role was refused. */
  PERMISSION_DENIED(7),
  /** A checked run found a broken promise. */
  VIOLATION(8);

  private final int code;

  ExitCode(int code) {
    this.code = code;
  }

  public int getCode() {
    return code;
  }

  /** Returns the constant for a process's exit status, or {@link #FAILURE} if there is none. */
  public static ExitCode findByCode(int code) {
    return Arrays.stream(values()).filter(value -> value.code == code).findFirst().orElse(FAILURE);
  }
}
