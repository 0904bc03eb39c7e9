package dev.tidemark.agent;

import static java.nio.file.attribute.PosixFilePermission.GROUP_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.GROUP_READ;
import static java.nio.file.attribute.PosixFilePermission.GROUP_WRITE;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_EXECUTE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.GroupPrincipal;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Who may use the agent's socket, shared records and blob files: its own user, and the members of a
 * group.
 */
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

  /** Creates the missing ones among {@code directory} and its parents. */
  void createTraversableDirectories(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createTraversableDirectories(parent);
      setPermissions(Files.createDirectories(directory), "rwx", "--x");
    }
  }

  /** Lets the group reach the entries of {@code directory}, and grants it nothing else. */
  void permitTraversal(Path directory) throws IOException {
    PosixFileAttributeView view =
        Files.getFileAttributeView(directory, PosixFileAttributeView.class);
    PosixFileAttributes attributes = view.readAttributes();
    Set<PosixFilePermission> permissions = attributes.permissions();
    boolean hasGroup = attributes.group().equals(group);
    if (group == null || permissions.contains(hasGroup ? GROUP_EXECUTE : OTHERS_EXECUTE)) {
      return;
    }
    if (!hasGroup) {
      view.setGroup(group);
      permissions.removeAll(Set.of(GROUP_READ, GROUP_WRITE));
    }
    permissions.add(GROUP_EXECUTE);
    view.setPermissions(permissions);
  }
}
