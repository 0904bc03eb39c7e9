package dev.tidemark.replication.simulation;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.DiskFile;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.ReplicationEnvironment;
import dev.tidemark.replication.microraft.store.HostTime;
import dev.tidemark.replication.microraft.store.LogEnvironment;
import dev.tidemark.testing.MemoryDisk;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One member's disks, clocks and threads. Its faults outlast a restart of the member. */
public final class SimulatedMachine {
  static final Path MARKER_DIRECTORY = Path.of("/");

  /** What a test can suspend. */
  public enum Component {
    RAFT_THREAD,
    STATE_MACHINE,
    DISK_WRITES
  }

  final MemoryDisk disk = new MemoryDisk(0);
  final MemoryDisk markerDisk = new MemoryDisk(0);
  private final EventQueue events;
  private final MemoryNetwork network;
  private final Set<Component> suspendedComponents = EnumSet.noneOf(Component.class);
  private long writeDelayNanos;
  private @Nullable String writeFailure;
  private long wallOffsetMillis;

  SimulatedMachine(EventQueue events, MemoryNetwork network) {
    this.events = events;
    this.network = network;
  }

  public void suspendComponents(Component... components) {
    suspendedComponents.addAll(List.of(components));
  }

  public void resumeComponents() {
    suspendedComponents.clear();
  }

  /** Makes each write to the log take {@code delay} longer. */
  public void setWriteDelay(Duration delay) {
    writeDelayNanos = delay.toNanos();
  }

  /** Makes each write to the log fail with {@code message}, unless that is null. */
  public void setWriteFailure(@Nullable String message) {
    writeFailure = message;
  }

  public void stepWallClock(Duration step) {
    wallOffsetMillis += step.toMillis();
  }

  /** Returns the environment of a new process. */
  ReplicationEnvironment createEnvironment(Member member) {
    SerialExecutor raft = createThread(Component.RAFT_THREAD);
    SerialExecutor apply = createThread(Component.STATE_MACHINE);
    SerialExecutor writer = createThread(Component.DISK_WRITES);
    SerialExecutor files = new SerialExecutor(events, () -> false);
    MemoryNetwork.Port port = network.new Port(member, raft);
    LogEnvironment log =
        new LogEnvironment(
            interceptWrites(Disk.class, disk, raft),
            markerDisk,
            () -> MARKER_DIRECTORY,
            step -> writer.schedule(writeDelayNanos + events.random.nextLong(1_000_000), step),
            events.random,
            events::getNanos,
            this::readClocks);
    return new ReplicationEnvironment(
        log,
        port,
        raft,
        apply,
        files,
        task -> events.schedule(0, task),
        () -> {
          List.of(raft, apply, writer, files).forEach(SerialExecutor::stopTasks);
          port.closePort();
        });
  }

  private HostTime readClocks() {
    long nanos = events.getNanos();
    return new HostTime(nanos, TimeUnit.NANOSECONDS.toMillis(nanos) + wallOffsetMillis);
  }

  private SerialExecutor createThread(Component component) {
    return new SerialExecutor(events, () -> suspendedComponents.contains(component));
  }

  /** The writer's steps are delayed before they start. The Raft thread writes too, for a vote. */
  private void injectWriteFaults(SerialExecutor raft) throws IOException {
    if (writeFailure != null) {
      throw new IOException(writeFailure);
    }
    if (raft.isRunning()) {
      raft.blockTask(writeDelayNanos, () -> suspendedComponents.contains(Component.DISK_WRITES));
    }
  }

  private <T> T interceptWrites(Class<T> type, T target, SerialExecutor raft) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("writeFully")) {
            injectWriteFaults(raft);
          }
          try {
            Object result = method.invoke(target, arguments);
            return result instanceof DiskFile file
                ? interceptWrites(DiskFile.class, file, raft)
                : result;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
