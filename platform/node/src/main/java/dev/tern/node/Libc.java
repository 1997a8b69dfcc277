package dev.tern.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.util.stream.Stream;

/** Rare calls of the C library, for what Java lacks. Each call looks its function up anew. */
public final class Libc {
  private Libc() {}

  /** Calls a function that returns an int. Arguments are ints, longs or memory segments. */
  @SuppressWarnings("restricted")
  public static int call(String function, Object... arguments) {
    Linker linker = Linker.nativeLinker();
    MemoryLayout[] types = Stream.of(arguments).map(Libc::typeOf).toArray(MemoryLayout[]::new);
    try {
      return (Integer)
          linker
              .downcallHandle(
                  linker.defaultLookup().findOrThrow(function),
                  FunctionDescriptor.of(JAVA_INT, types))
              .invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call " + function, e);
    }
  }

  private static MemoryLayout typeOf(Object argument) {
    return switch (argument) {
      case Integer _ -> JAVA_INT;
      case Long _ -> JAVA_LONG;
      default -> ADDRESS;
    };
  }
}
