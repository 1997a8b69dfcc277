package dev.tern.agent.ovs;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.Collections;

/** System calls that Java lacks, with their numbers on x86-64 and on ARM64. */
public enum Linux {
  BIND(49, 200),
  BPF(321, 280),
  CLOSE(3, 57),
  GETSOCKOPT(55, 209),
  MMAP(9, 222),
  MUNMAP(11, 215),
  PIDFD_GETFD(438, 438),
  PIDFD_OPEN(434, 434),
  RECVFROM(45, 207),
  SENDTO(44, 206),
  SETSOCKOPT(54, 208),
  SOCKET(41, 198);

  private static final int ARGUMENTS = 6;

  private static final MethodHandle SYSCALL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
              FunctionDescriptor.of(
                  JAVA_LONG,
                  Collections.nCopies(1 + ARGUMENTS, JAVA_LONG).toArray(MemoryLayout[]::new)),
              Linker.Option.firstVariadicArg(1),
              Linker.Option.captureCallState("errno"))
          .asSpreader(long[].class, ARGUMENTS);

  /** The kernel's refusal. */
  public static final class Refusal extends IOException {
    private static final long serialVersionUID = 1;

    private final int errno;

    public Refusal(String what, int errno) {
      super(what + " fails with errno " + errno);
      this.errno = errno;
    }

    public int errno() {
      return errno;
    }
  }

  public record Descriptor(long number) implements AutoCloseable {
    @Override
    public void close() throws IOException {
      CLOSE.call(number);
    }
  }

  private final long onX86;
  private final long onArm;

  Linux(long onX86, long onArm) {
    this.onX86 = onX86;
    this.onArm = onArm;
  }

  public Descriptor open(long... arguments) throws IOException {
    return new Descriptor(call(arguments));
  }

  public long call(long... arguments) throws IOException {
    long number =
        switch (System.getProperty("os.arch")) {
          case "amd64" -> onX86;
          case "aarch64" -> onArm;
          default -> throw new IOException("that needs x86-64 or ARM64");
        };
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
      long result;
      try {
        result = (long) SYSCALL.invokeExact(errno, number, Arrays.copyOf(arguments, ARGUMENTS));
      } catch (Throwable e) {
        throw new IllegalStateException(e);
      }
      if (result == -1) {
        throw new Refusal(name(), errno.get(JAVA_INT, 0));
      }
      return result;
    }
  }
}
