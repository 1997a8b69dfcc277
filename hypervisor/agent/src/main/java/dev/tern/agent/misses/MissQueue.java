package dev.tern.agent.misses;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.tern.agent.ovs.Linux;
import dev.tern.agent.ovs.Linux.Descriptor;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * A netlink socket that has a {@link FairFilter}. The filter stays as long as the socket, or until
 * the next agent replaces it.
 */
final class MissQueue {
  private static final int MAP_CREATE = 0;
  private static final int PROG_LOAD = 5;
  private static final int ARRAY = 2;
  private static final int MAPPABLE = 1 << 10;
  private static final int SOCKET_FILTER = 1;
  private static final int SOL_SOCKET = 1;
  private static final int SO_RCVBUF = 8;
  private static final int SO_ATTACH_BPF = 50;
  private static final int READ_AND_WRITE = 3;
  private static final int MAP_SHARED = 1;

  private final long capacity;
  private final MemorySegment shared;

  /** The most room that is offered at a time. */
  private long window;

  /** What the queue held, and the room that was offered then. */
  private long ceiling;

  private MissQueue(long capacity, MemorySegment shared) {
    this.capacity = capacity;
    this.shared = shared;
    window = capacity;
  }

  long capacity() {
    return capacity;
  }

  /** It admits everything until it is {@link #enforceUntil enforced}. */
  static MissQueue filter(Descriptor socket) throws IOException {
    try (Arena arena = Arena.ofConfined();
        Descriptor map =
            bpf(
                MAP_CREATE,
                arena.allocateFrom(JAVA_INT, ARRAY, Integer.BYTES, FairFilter.BYTES, 1, MAPPABLE));
        Descriptor program = load(FairFilter.program(map), arena)) {
      MemorySegment value = arena.allocateFrom(JAVA_INT, (int) program.number());
      Linux.SETSOCKOPT.call(
          socket.number(), SOL_SOCKET, SO_ATTACH_BPF, value.address(), Integer.BYTES);
      MemorySegment length = arena.allocateFrom(JAVA_INT, Integer.BYTES);
      Linux.GETSOCKOPT.call(
          socket.number(), SOL_SOCKET, SO_RCVBUF, value.address(), length.address());
      long at = Linux.MMAP.call(0, FairFilter.BYTES, READ_AND_WRITE, MAP_SHARED, map.number());
      return new MissQueue(
          value.get(JAVA_INT, 0), MemorySegment.ofAddress(at).reinterpret(FairFilter.BYTES));
    }
  }

  private static Descriptor load(long[] code, Arena arena) throws IOException {
    long typeAndLength = (long) code.length << Integer.SIZE | SOCKET_FILTER;
    long instructions = arena.allocateFrom(JAVA_LONG, code).address();
    long licence = arena.allocateFrom("").address();
    return bpf(PROG_LOAD, arena.allocateFrom(JAVA_LONG, typeAndLength, instructions, licence));
  }

  private static Descriptor bpf(int command, MemorySegment attributes) throws IOException {
    return Linux.BPF.open(command, attributes.address(), attributes.byteSize());
  }

  /** Whether enough has come since the room was measured to do that again. */
  boolean busy() {
    return shared.get(JAVA_LONG, FairFilter.ROOM) < capacity - capacity / 16;
  }

  /**
   * While the switch is behind, a sender that got its share anew would take half of the rest again
   * and again. So the accounts fall only by the part of the queue that has been served.
   *
   * <p>A burst may take up to half the queue, but a flood that kept so much would delay every miss
   * behind it. So the window halves while a backlog stands, and doubles once that is gone. The
   * accounts shrink with the room, down to half of it, or a sender would have none left for its
   * other destinations.
   */
  void holds(long bytes) {
    long left = shared.get(JAVA_LONG, FairFilter.ROOM);
    long taken = ceiling - left;
    window = Math.clamp(bytes > capacity / 64 ? window / 2 : window * 2, capacity / 32, capacity);
    ceiling = Math.min(capacity, bytes + window);
    long room = Math.max(0, ceiling - bytes);
    for (long at = FairFilter.ACCOUNTS; at < FairFilter.BYTES; at += Long.BYTES) {
      long account = shared.get(JAVA_LONG, at);
      if (account != 0) {
        long waiting = bytes < taken ? account * bytes / taken : account;
        long shrunk = room < left ? Math.ceilDiv(account * room, left) : account;
        shared.set(JAVA_LONG, at, Math.min(waiting, Math.max(shrunk, Math.ceilDiv(room, 2))));
      }
    }
    shared.set(JAVA_LONG, FairFilter.ROOM, room);
  }

  void enforceUntil(long nanoTime) {
    shared.set(JAVA_LONG, FairFilter.VALID_UNTIL, nanoTime);
  }

  void release() throws IOException {
    Linux.MUNMAP.call(shared.address(), shared.byteSize());
  }
}
