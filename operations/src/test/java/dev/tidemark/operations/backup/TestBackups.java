package dev.tidemark.operations.backup;

import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.repository.BackupStorage;
import dev.tidemark.operations.repository.DirectoryStorage;
import dev.tidemark.operations.repository.Repository;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;

/** Reads unencrypted backups in directories. */
final class TestBackups {
  private TestBackups() {}

  static Repository openRepository(Path directory) {
    return new Repository(new DirectoryStorage(directory), null);
  }

  static BackupStorage createStorageProxy(InvocationHandler handler) {
    return (BackupStorage)
        Proxy.newProxyInstance(
            TestBackups.class.getClassLoader(),
            new Class<?>[] {BackupStorage.class},
            (proxy, method, arguments) -> {
              try {
                return handler.invoke(proxy, method, arguments);
              } catch (InvocationTargetException wrapper) {
                throw wrapper.getCause();
              }
            });
  }

  static BackupManifest readManifest(Path directory) throws IOException {
    return BackupManifest.readFrom(openRepository(directory));
  }

  static List<Increment> readIncrements(Path directory) throws IOException {
    return readManifest(directory).readIncrements(openRepository(directory), 0);
  }

  static List<ArchiveFile> listFiles(Path directory) throws IOException {
    return readManifest(directory).listFiles(openRepository(directory));
  }
}
