package dev.tern.agent.misses;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tern.agent.ovs.Linux;
import dev.tern.agent.ovs.Linux.Descriptor;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** This machine's kernel runs the filter, on a pair of sockets that stands in for the switch's. */
class MissQueueTest {
  private static final MethodHandle PAIR = libc("socketpair");
  private static final MethodHandle SEND = libc("send");
  private static final MethodHandle RECEIVE = libc("recv");
  private static final int DONT_WAIT = 0x40;

  private final Arena arena = Arena.ofConfined();
  private final MemorySegment ends = arena.allocate(JAVA_INT, 2);
  private MissQueue queue;

  /** The end of the MAC to which misses go. An outside MAC ends in its address. */
  private int destination = 0xcb00_7100;

  @BeforeEach
  void filter() throws Throwable {
    assertThat((int) PAIR.invoke(1, 2, 0, ends.address())).isZero();
    try {
      queue = MissQueue.filter(new Descriptor(end(1)));
    } catch (IOException e) {
      assumeTrue(!e.toString().matches(".*BPF .* (1|38)"), "it needs root, and a kernel with eBPF");
      throw e;
    }
    queue.holds(0);
    queue.enforceUntil(Long.MAX_VALUE);
  }

  @AfterEach
  void close() throws IOException {
    Linux.CLOSE.call(end(0));
    Linux.CLOSE.call(end(1));
    arena.close();
  }

  @Test
  void eachFloodGetsAThirdOfWhatIsLeftAndMoreOnlyAsTheQueueIsServed() throws Throwable {
    int first = admitted(fromInterface(7));
    assertThat(first).isBetween(8, 1_999);
    assertThat(admitted(fromInterface(8))).isBetween(first * 2 / 3 - 2, first * 2 / 3 + 2);
    assertThat(admitted(fromNetwork(7))).isPositive();
    assertThat(admitted(fromNetwork(7))).isZero();
    assertThat(admitted(fromNetwork(8))).isPositive();

    queue.holds(queue.capacity() * 7 / 8);
    assertThat(admitted(fromInterface(7))).isZero();
    queue.holds(0);
    assertThat(admitted(fromInterface(7))).isEqualTo(first);
  }

  @Test
  void aFloodToOneOutsideAddressLeavesRoomForTheUplinksOthers() throws Throwable {
    int flood = admitted(fromInterface(7));
    assertThat(admitted(fromInterface(7))).isZero();
    destination++;
    assertThat(admitted(fromInterface(7))).isBetween(flood / 3 - 2, flood / 3 + 2).isPositive();
  }

  @Test
  void soDoesOneThatTheSwitchHasYetToServe() throws Throwable {
    admitted(fromInterface(7));
    for (int i = 0; i < 5; i++) {
      queue.holds(queue.capacity() / 2);
      assertThat(admitted(fromInterface(7))).isZero();
    }
    destination++;
    assertThat(admitted(fromInterface(7))).isPositive();
  }

  @Test
  void networksWhoseKeysEndAlikeDoNotShutEachOtherOut() throws Throwable {
    admitted(fromNetwork(7));
    assertThat(admitted(fromNetwork(7))).isZero();
    assertThat(admitted(fromNetwork(7 + 2048))).isPositive();
  }

  @Test
  void aSenderGetsNoMoreThanHalfHoweverManyMacsItFloods() throws Throwable {
    int third = admitted(fromInterface(7));
    int all = third;
    for (int i = 0; i < 50; i++) {
      destination++;
      all += admitted(fromInterface(7));
    }
    assertThat(all).isLessThanOrEqualTo(third * 3 / 2 + 2);
    assertThat(admitted(fromInterface(8))).isGreaterThanOrEqualTo(third / 2 - 2);
  }

  @Test
  void aLastingFloodKeepsOnlyAShortQueue() throws Throwable {
    int burst = admitted(fromInterface(7));
    for (int i = 0; i < 5; i++) {
      queue.holds(queue.capacity() / 16);
    }
    assertThat(admitted(fromInterface(7))).isZero();
    assertThat(admitted(fromInterface(8))).isPositive();
    while (queue.busy()) {
      queue.holds(0);
    }
    assertThat(admitted(fromInterface(7))).isEqualTo(burst);
  }

  @Test
  void answersToTheSwitchAlwaysPassAndSoDoesEverythingOnceTheAgentIsGone() throws Throwable {
    queue.holds(queue.capacity());
    assertThat(admitted(fromInterface(7))).isZero();
    MemorySegment answer = fromInterface(7);
    answer.setAtIndex(JAVA_INT, 2, 1);
    assertThat(admitted(answer)).isEqualTo(2_000);
    queue.enforceUntil(System.nanoTime());
    assertThat(admitted(fromInterface(7))).isEqualTo(2_000);
  }

  private int admitted(MemorySegment message) throws Throwable {
    int admitted = 0;
    for (int i = 0; i < 2_000; i++) {
      assertThat((int) SEND.invoke(end(0), message.address(), message.byteSize(), 0)).isPositive();
      int got = (int) RECEIVE.invoke(end(1), message.address(), message.byteSize(), DONT_WAIT);
      admitted += got == message.byteSize() ? 1 : 0;
    }
    return admitted;
  }

  private MemorySegment fromInterface(int number) {
    return miss(3 << 16 | 8, number);
  }

  private MemorySegment fromNetwork(int key) {
    return miss(16 << 16 | 16, 12, 0, Integer.reverseBytes(key), 3 << 16 | 8, 1);
  }

  /** The headers, the start of the key, and the id of a recirculation come first. */
  private MemorySegment miss(int... key) {
    int[] start = {0, 0, 0, 0, 1, 0, 2 << 16, 20 << 16 | 8, 5};
    int[] markAndMacs = {15 << 16 | 8, 0, 4 << 16 | 16, 0, 0, Integer.reverseBytes(destination)};
    return arena.allocateFrom(
        JAVA_INT, Stream.of(start, key, markAndMacs).flatMapToInt(IntStream::of).toArray());
  }

  private int end(int which) {
    return ends.getAtIndex(JAVA_INT, which);
  }

  private static MethodHandle libc(String name) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));
  }
}
