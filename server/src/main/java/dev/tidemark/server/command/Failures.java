package dev.tidemark.server.command;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.replication.MemberRemovedException;
import dev.tidemark.server.state.FormatLevelException;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.transport.control.ControlException;
import java.io.IOException;
import java.net.BindException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import org.jspecify.annotations.Nullable;

/** Finds the message and exit code for an exception. */
public final class Failures {
  private Failures() {}

  /**
   * Returns the expected failure among the causes of {@code failure}, or null if it is a defect.
   */
  public static @Nullable CommandException classify(Throwable failure) {
    Throwable ioFailure = null;
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      CommandException expected = classifyCause(cause, failure);
      if (expected != null) {
        return expected;
      }
      ioFailure = cause instanceof IOException ? cause : ioFailure;
    }
    return ioFailure == null
        ? null
        : new CommandException(ExitCode.FAILURE, "I/O error: " + ioFailure.getMessage());
  }

  private static @Nullable CommandException classifyCause(Throwable cause, Throwable outermost) {
    String message = String.valueOf(cause.getMessage());
    return switch (cause) {
      case CommandException expected -> expected;
      case ControlException refusal ->
          new CommandException(getExitCode(refusal.getCode()), message);
      case FormatLevelException _, MemberRemovedException _ ->
          new CommandException(ExitCode.USAGE, message);
      case DamagedRecordException _ -> new CommandException(ExitCode.CORRUPTION, message);
      case BindException _ ->
          new CommandException(ExitCode.IN_USE, String.valueOf(outermost.getMessage()));
      case NoSuchFileException _ ->
          new CommandException(ExitCode.USAGE, "No such file or directory: " + message);
      case NotDirectoryException _ ->
          new CommandException(ExitCode.USAGE, "Not a directory: " + message);
      case AccessDeniedException _ ->
          new CommandException(ExitCode.PERMISSION_DENIED, "Permission denied: " + message);
      case FileAlreadyExistsException _ ->
          new CommandException(ExitCode.IN_USE, "Already exists: " + message);
      // The JDK and the object store report ENOSPC only as text.
      default ->
          message.contains("No space left on device")
              ? new CommandException(ExitCode.DISK_FULL, message)
              : null;
    };
  }

  public static ExitCode getExitCode(ErrorCode code) {
    return switch (code) {
      case UNAVAILABLE, OVERLOADED, QUEUE_TIMEOUT -> ExitCode.UNAVAILABLE;
      case DISK_FULL -> ExitCode.DISK_FULL;
      case DAMAGED_RECORD -> ExitCode.CORRUPTION;
      case PERMISSION_DENIED -> ExitCode.PERMISSION_DENIED;
      case INVALID_REQUEST -> ExitCode.USAGE;
      default -> ExitCode.FAILURE;
    };
  }
}
