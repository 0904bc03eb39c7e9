package dev.tidemark.storage.segment;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;

/**
 * The system calls of 64-bit Linux that the JDK does not expose. All arguments are integers or
 * pointers, which these ABIs pass in registers, so one descriptor serves every function, and the
 * JVM links only one stub at startup.
 */
final class Libc {
  static final int ENOENT = 2;
  static final int EINTR = 4;
  static final int ENOSPC = 28;

  private static final Linker LINKER = Linker.nativeLinker();
  private static final MemoryLayout CALL_STATE = Linker.Option.captureStateLayout();
  private static final long ERRNO_OFFSET =
      CALL_STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));
  private static final MethodHandle CALL =
      LINKER.downcallHandle(
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
          Linker.Option.captureCallState("errno"));

  private static final int PROT_READ_WRITE = 0x3;
  private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
  private static final int MADV_HUGEPAGE = 14;

  /** A C function that returns -1 and sets {@code errno} on failure. */
  record CFunction(String name, MemorySegment address, boolean returnsInt) {
    static CFunction findFunction(String name, boolean returnsInt) {
      return new CFunction(name, LINKER.defaultLookup().findOrThrow(name), returnsInt);
    }

    /** Returns the result, or {@code -errno}. Retries interrupted calls. */
    long call(long... arguments) {
      try (Arena arena = Arena.ofConfined()) {
        return call(arena, arguments);
      }
    }

    long call(Arena arena, long... arguments) {
      MemorySegment state = arena.allocate(CALL_STATE);
      long[] all = Arrays.copyOf(arguments, 6);
      while (true) {
        long result;
        try {
          result =
              (long)
                  CALL.invokeExact(address, state, all[0], all[1], all[2], all[3], all[4], all[5]);
        } catch (Throwable e) {
          throw new IllegalStateException("Cannot call " + name, e);
        }
        result = returnsInt ? (int) result : result;
        if (result != -1) {
          return result;
        }
        int errno = state.get(JAVA_INT, ERRNO_OFFSET);
        if (errno != EINTR) {
          return -errno;
        }
      }
    }

    /** Returns {@code result}, or throws if it reports an error. */
    long checkResult(long result, Object subject) {
      if (result < 0) {
        String reason =
            MemorySegment.ofAddress(STRERROR.call(-result)).reinterpret(1024).getString(0);
        throw new UncheckedIOException(
            new IOException("%s failed for %s: %s".formatted(name, subject, reason)));
      }
      return result;
    }
  }

  private static final CFunction STRERROR = CFunction.findFunction("strerror", false);
  private static final CFunction MMAP = CFunction.findFunction("mmap", false);
  private static final CFunction MUNMAP = CFunction.findFunction("munmap", true);
  private static final CFunction MADVISE = CFunction.findFunction("madvise", true);

  private Libc() {}

  /** Returns zeroed memory that becomes resident only where it is written. */
  static MemorySegment mapMemory(long sizeBytes, boolean hugePages, Arena arena) {
    long address =
        MMAP.checkResult(
            MMAP.call(0, sizeBytes, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0), "memory");
    if (hugePages) {
      MADVISE.call(address, sizeBytes, MADV_HUGEPAGE);
    }
    return MemorySegment.ofAddress(address)
        .reinterpret(sizeBytes, arena, _ -> MUNMAP.call(address, sizeBytes));
  }
}
