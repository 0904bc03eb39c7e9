package dev.tidemark.transport.socket;

import static java.lang.invoke.MethodType.methodType;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a virtual thread on its carrier during a task. A thread that is unmounted while it holds a
 * scheduler's lock stops that scheduler until a carrier is free, and any monitor can unmount it.
 * The JVM pins a thread with a native frame on its stack, so the task runs in an upcall
 * (journal/pinned-callers.md). Thread-safe.
 *
 * <p>A pinned task may wait for an unmounted virtual thread, such as one ahead of it at a logger's
 * lock. That thread needs a carrier, so one carrier is never pinned.
 *
 * <p>An exception that leaves an upcall ends the JVM. So nothing between the native frame and the
 * handler in {@link Call#run} may need heap, and the stack for those frames is probed first.
 */
@SuppressWarnings("restricted")
final class CarrierPinning {
  /** The JDK generates code for a method handle at its 128th call, which needs heap. */
  private static final int WARM_UP_CALL_COUNT = 256;

  private static final AtomicInteger PINNED_THREAD_COUNT = new AtomicInteger();
  private static final ThreadLocal<@Nullable Runnable> CURRENT_CALL = new ThreadLocal<>();
  private static final MethodHandle DOWNCALL;

  /**
   * {@link Runnable#run}. It is not final, so that no task is inlined into {@link Call#run}: a
   * deoptimization without heap discards a compiled frame together with its exception handlers.
   */
  @SuppressWarnings({"FieldCanBeFinal", "NonFinalStaticField"})
  private static MethodHandle runMethod;

  static {
    try {
      MethodHandles.Lookup lookup = MethodHandles.publicLookup();
      runMethod = lookup.findVirtual(Runnable.class, "run", methodType(void.class));
      // The stub is a GC root. It refers to JDK classes only, so this class can be unloaded.
      MethodHandle getCall =
          lookup
              .findVirtual(ThreadLocal.class, "get", methodType(Object.class))
              .bindTo(CURRENT_CALL)
              .asType(methodType(Runnable.class));
      MethodHandle target = MethodHandles.collectArguments(runMethod, 0, getCall);
      Linker linker = Linker.nativeLinker();
      FunctionDescriptor descriptor = FunctionDescriptor.ofVoid();
      DOWNCALL =
          linker.downcallHandle(linker.upcallStub(target, descriptor, Arena.ofAuto()), descriptor);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("Cannot create the upcall that pins virtual threads", failure);
    }
    for (int count = 0; count < WARM_UP_CALL_COUNT; count++) {
      runPinned(() -> {});
    }
  }

  private CarrierPinning() {}

  /** Runs {@code task} pinned, unless that would pin the last carrier. Returns whether it ran. */
  static boolean tryRunPinned(Runnable task) {
    int pinnedThreadCount = PINNED_THREAD_COUNT.incrementAndGet();
    try {
      if (pinnedThreadCount >= CpuBudget.CARRIER_COUNT) {
        return false;
      }
      runPinned(task);
      return true;
    } finally {
      PINNED_THREAD_COUNT.decrementAndGet();
    }
  }

  /** Runs {@code task} once, and unpinned only if the heap or the stack is too full for the pin. */
  private static void runPinned(Runnable task) {
    Call call = null;
    try {
      StackProbe.checkUpcallHeadroom();
      call = new Call(task);
      CURRENT_CALL.set(call);
      try {
        DOWNCALL.invokeExact();
      } finally {
        CURRENT_CALL.set(null);
      }
    } catch (OutOfMemoryError | StackOverflowError _) {
      // The call's state shows whether the task has run.
    } catch (Throwable failure) {
      throw new LinkageError("Cannot call the upcall that pins virtual threads", failure);
    }
    if (call == null || !call.started) {
      task.run();
    } else if (call.failure instanceof Error error) {
      throw error;
    } else if (call.failure != null) {
      throw (RuntimeException) call.failure;
    }
  }

  /** Confined to the calling thread. */
  private static final class Call implements Runnable {
    final Runnable task;
    boolean started;
    @Nullable Throwable failure;

    Call(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      try {
        started = true;
        runMethod.invokeExact(task);
      } catch (Throwable thrown) {
        failure = thrown;
      }
    }
  }
}
