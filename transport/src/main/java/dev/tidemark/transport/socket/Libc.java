package dev.tidemark.transport.socket;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout.PathElement;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.Locale;
import java.util.Set;

/**
 * Calls the C library's socket and epoll functions on 64-bit Linux. An instance holds the {@code
 * errno} of its last call, so one thread uses it at a time.
 */
@SuppressWarnings("restricted")
final class Libc {
  static final int EINTR = 4;
  static final int EAGAIN = 11;
  static final int EISCONN = 106;
  static final int EALREADY = 114;
  static final int EINPROGRESS = 115;
  static final int O_NONBLOCK = 0x800;
  static final int O_CLOEXEC = 0x80000;
  static final int SOL_SOCKET = 1;
  static final int IPPROTO_TCP = 6;

  /** The functions. Each takes at most five integers or pointers and returns an integer. */
  @SuppressWarnings("ImmutableEnumChecker") // The address has length 0.
  enum Function {
    SOCKET,
    CONNECT,
    GETSOCKNAME,
    GETSOCKOPT,
    SETSOCKOPT,
    SEND,
    RECV,
    READ,
    WRITE,
    CLOSE,
    PPOLL,
    EVENTFD,
    EPOLL_CREATE1,
    EPOLL_CTL,
    EPOLL_WAIT,
    GETEUID,
    SCHED_YIELD;

    private final MemorySegment address =
        Linker.nativeLinker().defaultLookup().findOrThrow(name().toLowerCase(Locale.ROOT));
  }

  /**
   * Both supported calling conventions pass these arguments in registers, and a function ignores
   * those that it does not declare. So one handle, which takes 20 ms to link, serves all.
   */
  private static final class Handles {
    static final long ERRNO_OFFSET =
        Linker.Option.captureStateLayout().byteOffset(PathElement.groupElement("errno"));
    static final MethodHandle CALL =
        Linker.nativeLinker()
            .downcallHandle(
                FunctionDescriptor.of(
                    JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                Linker.Option.captureCallState("errno"));
    static final MethodHandle STRERROR =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("strerror"),
                FunctionDescriptor.of(ValueLayout.ADDRESS, JAVA_INT));
  }

  private final MemorySegment callState =
      Arena.ofAuto().allocate(Linker.Option.captureStateLayout());

  static boolean isSupported() {
    return System.getProperty("os.name").equals("Linux")
        && Set.of("amd64", "aarch64").contains(System.getProperty("os.arch"));
  }

  /** Returns the function's result, or the negated {@code errno} if it fails. */
  int call(Function function, long first, long second, long third, long fourth, long fifth) {
    int result;
    try {
      result =
          (int)
              Handles.CALL.invokeExact(
                  function.address, callState, first, second, third, fourth, fifth);
    } catch (RuntimeException | Error failure) {
      throw failure;
    } catch (Throwable failure) {
      throw new LinkageError("Cannot call " + function, failure);
    }
    return result >= 0 ? result : -callState.get(JAVA_INT, Handles.ERRNO_OFFSET);
  }

  void closeDescriptor(int descriptor) {
    call(Function.CLOSE, descriptor, 0, 0, 0, 0);
  }

  /** Returns a result of {@link #call}, or throws if it is an error. */
  static int checkResult(int result) throws IOException {
    if (result < 0) {
      throw new IOException(describeError(-result));
    }
    return result;
  }

  private static String describeError(int errno) {
    try {
      MemorySegment text = (MemorySegment) Handles.STRERROR.invokeExact(errno);
      return text.reinterpret(Integer.MAX_VALUE).getString(0);
    } catch (Throwable failure) {
      throw new LinkageError("Cannot call strerror", failure);
    }
  }
}
