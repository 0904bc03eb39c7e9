package dev.tidemark.client.cache;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * Zeroed off-heap memory that any thread may access. An access after {@link #close} either reads
 * the old contents or throws {@link IllegalStateException}; it never reads freed memory.
 */
final class NativeMemory implements AutoCloseable {
  /** The garbage collector frees smaller blocks: closing a shared arena interrupts all threads. */
  private static final long MIN_EXPLICITLY_FREED_BYTES = 256 << 10;

  private final MemorySegment segment;
  private final @Nullable Arena arena;

  @SuppressWarnings("MustBeClosedChecker") // close() closes the shared arena.
  NativeMemory(long sizeBytes) {
    if (sizeBytes < MIN_EXPLICITLY_FREED_BYTES) {
      arena = null;
      segment = Arena.ofAuto().allocate(sizeBytes, Long.BYTES);
    } else {
      arena = Arena.ofShared();
      segment = Libc.allocate(sizeBytes).reinterpret(sizeBytes, arena, Libc::free);
      Libc.adviseHugePages(segment);
    }
  }

  MemorySegment getSegment() {
    return segment;
  }

  @Override
  public void close() {
    if (arena != null) {
      closeArena(arena);
    }
  }

  /** Closes a shared arena, waiting while a reader is inside a native call on its memory. */
  private static void closeArena(Arena arena) {
    while (arena.scope().isAlive()) {
      try {
        arena.close();
      } catch (IllegalStateException stillInUse) {
        Thread.onSpinWait();
      }
    }
  }

  /** Unlike {@link Arena#allocate}, {@code calloc} leaves unused pages without physical memory. */
  private static final class Libc {
    private static final MethodHandle CALLOC =
        findFunction(
            "calloc",
            FunctionDescriptor.of(
                ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG));
    private static final MethodHandle FREE =
        findFunction("free", FunctionDescriptor.ofVoid(ValueLayout.ADDRESS));

    private static final long HUGE_PAGE_BYTES = 2 << 20;
    private static final int MADV_HUGEPAGE = 14;
    private static final @Nullable MethodHandle MADVISE =
        System.getProperty("os.name").equals("Linux")
            ? findFunction(
                "madvise",
                FunctionDescriptor.ofVoid(
                    ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT))
            : null;

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }

    static MemorySegment allocate(long sizeBytes) {
      MemorySegment pointer;
      try {
        pointer = (MemorySegment) CALLOC.invokeExact(sizeBytes, 1L);
      } catch (Throwable e) {
        throw new LinkageError("Cannot call calloc", e);
      }
      if (pointer.address() == 0) {
        throw new OutOfMemoryError("Cannot allocate " + sizeBytes + " bytes for the object cache");
      }
      return pointer;
    }

    /** Lookups are random, so with small pages nearly each one would also miss the TLB. */
    static void adviseHugePages(MemorySegment memory) {
      long startAddress = (memory.address() + HUGE_PAGE_BYTES - 1) & -HUGE_PAGE_BYTES;
      long endAddress = (memory.address() + memory.byteSize()) & -HUGE_PAGE_BYTES;
      if (MADVISE != null && startAddress < endAddress) {
        try {
          MADVISE.invokeExact(startAddress, endAddress - startAddress, MADV_HUGEPAGE);
        } catch (Throwable e) {
          throw new LinkageError("Cannot call madvise", e);
        }
      }
    }

    static void free(MemorySegment pointer) {
      try {
        FREE.invokeExact(pointer);
      } catch (Throwable e) {
        throw new LinkageError("Cannot call free", e);
      }
    }
  }
}
