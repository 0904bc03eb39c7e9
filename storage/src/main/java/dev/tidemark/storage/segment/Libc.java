package dev.tidemark.storage.segment;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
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
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The system calls of 64-bit Linux that the JDK does not expose. All arguments are integers or
 * pointers, which these ABIs pass in registers, so one descriptor serves every function, and the
 * JVM links only one stub at startup.
 */
public final class Libc {
  static final int ENOENT = 2;
  static final int EINTR = 4;
  static final int EIO = 5;
  public static final int EWOULDBLOCK = 11;
  static final int ENOSPC = 28;
  static final int EBADMSG = 74;
  static final int EUCLEAN = 117;
  static final int EDQUOT = 122;

  private static final Charset NATIVE_CHARSET =
      Charset.forName(System.getProperty("native.encoding"));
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
  private static final int MADV_NOHUGEPAGE = 15;

  /** A C function that returns -1 and sets {@code errno} on failure. */
  public record CFunction(String name, MemorySegment address, boolean returnsInt) {
    public static CFunction findFunction(String name, boolean returnsInt) {
      return new CFunction(name, LINKER.defaultLookup().findOrThrow(name), returnsInt);
    }

    /** Returns null if this C library lacks the function. */
    static @Nullable CFunction findOptionalFunction(String name, boolean returnsInt) {
      return LINKER.defaultLookup().find(name).isPresent() ? findFunction(name, returnsInt) : null;
    }

    /** Returns the result, or {@code -errno}. Retries interrupted calls. */
    public long call(long... arguments) {
      try (Arena arena = Arena.ofConfined()) {
        return call(arena, arguments);
      }
    }

    long call(Arena arena, long... arguments) {
      long result;
      do {
        result = callOnce(arena, arguments);
      } while (result == -EINTR);
      return result;
    }

    private long callOnce(Arena arena, long... arguments) {
      MemorySegment state = arena.allocate(CALL_STATE);
      long[] all = Arrays.copyOf(arguments, 6);
      long result;
      try {
        result =
            (long) CALL.invokeExact(address, state, all[0], all[1], all[2], all[3], all[4], all[5]);
      } catch (Throwable e) {
        throw new IllegalStateException("Cannot call " + name, e);
      }
      result = returnsInt ? (int) result : result;
      return result != -1 ? result : -state.get(JAVA_INT, ERRNO_OFFSET);
    }

    /** Returns {@code result}, or throws if it reports an error. */
    public long checkResult(long result, Object subject) {
      if (result < 0) {
        throw new UncheckedIOException(
            new IOException(
                "%s failed for %s: %s".formatted(name, subject, describeError(-result))));
      }
      return result;
    }
  }

  private static final CFunction STRERROR = CFunction.findFunction("strerror", false);
  private static final CFunction CLOSE = CFunction.findFunction("close", true);
  private static final CFunction MMAP = CFunction.findFunction("mmap", false);
  private static final CFunction MUNMAP = CFunction.findFunction("munmap", true);
  private static final CFunction MADVISE = CFunction.findFunction("madvise", true);

  private Libc() {}

  /** Returns the address of {@code path} as a C string, in the bytes that the JDK uses for it. */
  public static long allocatePath(Arena arena, Path path) {
    byte[] bytes = path.toString().getBytes(NATIVE_CHARSET);
    return arena.allocateFrom(JAVA_BYTE, Arrays.copyOf(bytes, bytes.length + 1)).address();
  }

  /** Returns the text with which the JDK, too, reports {@code errno}. */
  public static String describeError(long errno) {
    String bytes =
        MemorySegment.ofAddress(STRERROR.call(errno))
            .reinterpret(1024)
            .getString(0, StandardCharsets.ISO_8859_1);
    return new String(bytes.getBytes(StandardCharsets.ISO_8859_1), NATIVE_CHARSET);
  }

  /** Returns the texts of the errors for a full disk and for an exhausted quota. */
  public static List<String> listDiskFullMessages() {
    return List.of(describeError(ENOSPC), describeError(EDQUOT));
  }

  /** Never retries: Linux frees the descriptor even on EINTR, and another thread may reuse it. */
  public static void closeDescriptor(long descriptor) {
    try (Arena arena = Arena.ofConfined()) {
      CLOSE.callOnce(arena, descriptor);
    }
  }

  /** Returns zeroed memory that becomes resident only where it is written. */
  static MemorySegment mapMemory(long sizeBytes, boolean hugePages, Arena arena) {
    MemorySegment memory = mapMemory(sizeBytes, hugePages);
    return memory.reinterpret(arena, _ -> unmapMemory(memory));
  }

  /** For memory whose owner excludes every access after {@link #unmapMemory}. */
  static MemorySegment mapMemory(long sizeBytes, boolean hugePages) {
    long address =
        MMAP.checkResult(
            MMAP.call(0, sizeBytes, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0), "memory");
    // The system may be set to use huge pages always, or only on request.
    MADVISE.call(address, sizeBytes, hugePages ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
    return MemorySegment.ofAddress(address).reinterpret(sizeBytes);
  }

  static void unmapMemory(MemorySegment memory) {
    MUNMAP.call(memory.address(), memory.byteSize());
  }
}
