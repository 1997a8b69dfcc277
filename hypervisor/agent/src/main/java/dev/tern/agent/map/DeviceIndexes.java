package dev.tern.agent.map;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** The kernel's numbers for devices. Java finds only the devices that have an address. */
final class DeviceIndexes {
  private static final MethodHandle NAME_TO_INDEX =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("if_nametoindex"),
              FunctionDescriptor.of(JAVA_INT, ADDRESS));

  private DeviceIndexes() {}

  /** 0 if no device has that name. */
  static int of(String name) {
    try (Arena arena = Arena.ofConfined()) {
      return (int) NAME_TO_INDEX.invokeExact(arena.allocateFrom(name));
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}
