package dev.tidemark.agent;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.GroupPrincipal;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import org.jspecify.annotations.Nullable;

/** Who may use the agent's socket and blob files: its own user, and the members of a group. */
public record WorkerAccess(@Nullable GroupPrincipal group) {
  /** Both permissions have the form {@code "rw-"}. Other users get none. */
  void setPermissions(Path path, String ownerPermissions, String groupPermissions)
      throws IOException {
    if (group != null) {
      Files.getFileAttributeView(path, PosixFileAttributeView.class).setGroup(group);
    }
    Files.setPosixFilePermissions(
        path,
        PosixFilePermissions.fromString(
            ownerPermissions + (group == null ? "---" : groupPermissions) + "---"));
  }
}
