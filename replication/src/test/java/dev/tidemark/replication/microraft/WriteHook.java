package dev.tidemark.replication.microraft;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.DiskFile;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.microraft.store.LogEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;

/** Delays or fails the writes to a real log's files. */
interface WriteHook {
  WriteHook NONE = () -> {};

  void beforeWrite() throws IOException, InterruptedException;

  static ReplicationEnvironment createEnvironment(LogSettings settings, WriteHook hook) {
    try {
      ReplicationEnvironment system =
          ReplicationEnvironment.createSystem(settings, MicroRaftLog.getDefaultMarkerDirectory());
      LogEnvironment log = system.log();
      return new ReplicationEnvironment(
          new LogEnvironment(
              interceptWrites(Disk.class, log.disk(), hook),
              log.markerDisk(),
              log.markerDirectory(),
              log.writerExecutor(),
              log.random(),
              log.nanoClock()),
          system.transport(),
          system.raftScheduler(),
          system.applyExecutor(),
          system.fileExecutor(),
          system.callbackExecutor(),
          system.shutdown());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static <T> T interceptWrites(Class<T> type, T target, WriteHook hook) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("writeFully")) {
            hook.beforeWrite();
          }
          try {
            Object result = method.invoke(target, arguments);
            return result instanceof DiskFile file
                ? interceptWrites(DiskFile.class, file, hook)
                : result;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
