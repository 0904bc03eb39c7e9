package dev.tidemark.agent;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Holds a robust POSIX mutex in shared memory until it is closed. When the process dies, Linux
 * changes the mutex's first eight bytes before it closes the process's sockets. So other processes
 * detect the death by reading memory.
 */
@SuppressWarnings("restricted")
final class RobustLock implements AutoCloseable {
  /** At least the size of {@code pthread_mutex_t} and of its attributes on 64-bit Linux. */
  static final long SIZE_BYTES = 64;

  private static final long PTHREAD_PROCESS_SHARED = 1;
  private static final long PTHREAD_MUTEX_ROBUST = 1;

  /** Arguments are passed in registers, so a function with one parameter ignores the second. */
  private static final MethodHandle CALL =
      Linker.nativeLinker().downcallHandle(FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG));

  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  /** Returns once {@code mutex} is locked. The mutex belongs to a thread, so one is started. */
  RobustLock(MemorySegment mutex) throws IOException {
    CompletableFuture<Boolean> locked = new CompletableFuture<>();
    Thread.ofPlatform().daemon().name("agent-lock").start(() -> holdMutex(mutex, locked));
    try {
      locked.join();
    } catch (CompletionException e) {
      throw new IOException("Cannot lock a robust mutex: " + e.getCause(), e);
    }
  }

  private void holdMutex(MemorySegment mutex, CompletableFuture<Boolean> locked) {
    try (Arena arena = Arena.ofConfined()) {
      long attributes = arena.allocate(SIZE_BYTES, Long.BYTES).address();
      callFunction("pthread_mutexattr_init", attributes, 0);
      callFunction("pthread_mutexattr_setpshared", attributes, PTHREAD_PROCESS_SHARED);
      callFunction("pthread_mutexattr_setrobust", attributes, PTHREAD_MUTEX_ROBUST);
      callFunction("pthread_mutex_init", mutex.address(), attributes);
      callFunction("pthread_mutex_lock", mutex.address(), 0);
      locked.complete(true);
      closed.join();
      callFunction("pthread_mutex_unlock", mutex.address(), 0);
    } catch (Throwable e) {
      locked.completeExceptionally(e);
    } finally {
      // An unreachable segment is unmapped.
      Reference.reachabilityFence(mutex);
    }
  }

  private static void callFunction(String name, long first, long second) throws Throwable {
    MemorySegment function = Linker.nativeLinker().defaultLookup().findOrThrow(name);
    int errorNumber = (int) CALL.invokeExact(function, first, second);
    if (errorNumber != 0) {
      throw new IOException(name + " failed with error number " + errorNumber);
    }
  }

  @Override
  public void close() {
    closed.complete(true);
  }
}
