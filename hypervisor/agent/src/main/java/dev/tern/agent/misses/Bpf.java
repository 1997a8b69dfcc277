package dev.tern.agent.misses;

import dev.tern.agent.ovs.Linux;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Assembles an eBPF program for a little-endian machine. Registers go by their numbers. */
final class Bpf {
  static final int ADD = 0x07;
  static final int SUBTRACT = 0x17;
  static final int MULTIPLY = 0x27;
  static final int AND = 0x57;
  static final int SHIFT_RIGHT = 0x77;
  static final int MOVE = 0xb7;

  static final int ALWAYS = 0x05;
  static final int EQUAL = 0x15;
  static final int UNEQUAL = 0x55;
  static final int GREATER = 0x65;

  static final int U16 = 0x08;
  static final int U32 = 0x00;
  static final int U64 = 0x18;

  private static final int BY_REGISTER = 0x08;

  private final List<Long> code = new ArrayList<>();
  private final Map<String, Integer> labels = new HashMap<>();
  private final Map<Integer, String> jumps = new HashMap<>();

  void constant(int operation, int register, int value) {
    emit(operation, register, 0, 0, value);
  }

  void registers(int operation, int to, int from) {
    emit(operation | BY_REGISTER, to, from, 0, 0);
  }

  void fromBigEndian32(int register) {
    emit(0xdc, register, 0, 0, Integer.SIZE);
  }

  void load(int size, int to, int base, int offset) {
    emit(0x61 | size, to, base, offset, 0);
  }

  void addAtomically(int base, int offset, int from) {
    emit(0xc3 | U64, base, from, offset, 0);
  }

  /** Loads the address of the one value of a map. */
  void valueOf(int register, Linux.Descriptor map) {
    emit(U64, register, 2, 0, (int) map.number());
    emit(0, 0, 0, 0, 0);
  }

  void call(int helper) {
    emit(0x85, 0, 0, 0, helper);
  }

  void exit(int result) {
    constant(MOVE, 0, result);
    emit(0x95, 0, 0, 0, 0);
  }

  void ifConstant(int register, int test, int value, String label) {
    jumps.put(code.size(), label);
    constant(test, register, value);
  }

  void ifRegisters(int one, int test, int other, String label) {
    jumps.put(code.size(), label);
    registers(test, one, other);
  }

  void jump(String label) {
    ifConstant(0, ALWAYS, 0, label);
  }

  void label(String name) {
    labels.put(name, code.size());
  }

  long[] assemble() {
    long[] program = code.stream().mapToLong(Long::longValue).toArray();
    jumps.forEach(
        (at, label) -> program[at] |= placed(Objects.requireNonNull(labels.get(label)) - at - 1));
    return program;
  }

  private void emit(int operation, int to, int from, int offset, int value) {
    code.add((long) value << Integer.SIZE | placed(offset) | from << 12 | to << 8 | operation);
  }

  private static long placed(int offset) {
    return (offset & 0xffffL) << Short.SIZE;
  }
}
