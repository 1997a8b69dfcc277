package dev.tern.agent.misses;

import static dev.tern.agent.misses.Bpf.ADD;
import static dev.tern.agent.misses.Bpf.AND;
import static dev.tern.agent.misses.Bpf.EQUAL;
import static dev.tern.agent.misses.Bpf.GREATER;
import static dev.tern.agent.misses.Bpf.MOVE;
import static dev.tern.agent.misses.Bpf.SUBTRACT;
import static dev.tern.agent.misses.Bpf.U16;
import static dev.tern.agent.misses.Bpf.U32;
import static dev.tern.agent.misses.Bpf.U64;
import static dev.tern.agent.misses.Bpf.UNEQUAL;

import dev.tern.agent.ovs.Linux;

/**
 * The socket filter of one queue. A sender may take as much as the room that is left, so however
 * many flood, some room remains for the next. Its destinations share that allowance in the same
 * way, since an uplink sends for all tenants. So a flood to one MAC gets a third of the queue.
 *
 * <p>A sender is an interface, or a network behind the tunnel. All but misses pass untouched.
 */
final class FairFilter {
  /** In the memory that it shares with the agent: the bytes that the queue still takes. */
  static final int ROOM = 0;

  /** The {@link System#nanoTime} after which it admits everything, since the agent is gone. */
  static final int VALID_UNTIL = 8;

  /** What has been taken since the room was measured: by senders, and then for destinations. */
  static final int ACCOUNTS = 16;

  private static final int ACCOUNT_BITS = 12;
  private static final int BYTES_OF_A_KIND = Long.BYTES << ACCOUNT_BITS;
  static final int BYTES = ACCOUNTS + 2 * BYTES_OF_A_KIND;

  /** The kernel charges a queue no more than twice a message's length and this. */
  private static final int OVERHEAD = 1024;

  /** In a netlink message. Both are 0 unless it answers a request. */
  private static final int SEQUENCE_AND_PORT = 8;

  private static final int FIRST_ATTRIBUTE = 24;
  private static final int PACKET_ATTR_KEY = 2;
  private static final int KEY_ATTR_IN_PORT = 3;
  private static final int KEY_ATTR_ETHERNET = 4;
  private static final int KEY_ATTR_TUNNEL = 16;
  private static final int ATTRIBUTES_SEARCHED = 10;
  private static final int HEADER = 4;

  /** As a factor, it gives neighbouring addresses accounts that lie far apart. */
  private static final int GOLDEN_RATIO = 0x9e37_79b9;

  private static final int KTIME_GET_NS = 5;
  private static final int SKB_LOAD_BYTES = 26;

  private static final int DESTINATION = 3;
  private static final int MESSAGE = 6;
  private static final int SHARED = 7;
  private static final int AT = 8;
  private static final int SENDER = 9;
  private static final int STACK = 10;

  /** Where on the stack the message's bytes are read to. */
  private static final int READ = -16;

  private final Bpf code = new Bpf();

  private FairFilter() {}

  static long[] program(Linux.Descriptor shared) {
    var filter = new FairFilter();
    filter.passWhatIsNoMiss(shared);
    filter.passAllWithoutTheAgent();
    filter.findSender();
    filter.findDestination();
    filter.findAccounts();
    filter.charge();
    return filter.code.assemble();
  }

  private void passWhatIsNoMiss(Linux.Descriptor shared) {
    code.registers(MOVE, MESSAGE, 1);
    code.valueOf(SHARED, shared);
    code.constant(MOVE, AT, SEQUENCE_AND_PORT);
    read("admit");
    code.load(U64, 1, STACK, READ);
    code.ifConstant(1, UNEQUAL, 0, "admit");
    code.constant(MOVE, AT, FIRST_ATTRIBUTE);
    readType("admit");
    code.ifConstant(1, UNEQUAL, PACKET_ATTR_KEY, "admit");
  }

  private void passAllWithoutTheAgent() {
    code.call(KTIME_GET_NS);
    code.load(U64, 1, SHARED, VALID_UNTIL);
    code.ifRegisters(0, GREATER, 1, "admit");
  }

  /** An interface's number is even, and a network's odd. */
  private void findSender() {
    code.constant(ADD, AT, HEADER);
    for (int i = 0; i < ATTRIBUTES_SEARCHED; i++) {
      readType("admit");
      code.ifConstant(1, EQUAL, KEY_ATTR_TUNNEL, "network");
      code.ifConstant(1, EQUAL, KEY_ATTR_IN_PORT, "interface");
      skipAttribute();
    }
    code.jump("admit");

    // The tunnel's first attribute is its id, of 64 bits.
    code.label("network");
    code.load(U32, SENDER, STACK, READ + 2 * HEADER + Integer.BYTES);
    code.fromBigEndian32(SENDER);
    code.registers(ADD, SENDER, SENDER);
    code.constant(ADD, SENDER, 1);
    code.jump("destination");

    code.label("interface");
    code.load(U32, SENDER, STACK, READ + HEADER);
    code.registers(ADD, SENDER, SENDER);
  }

  /** Leaves the two MACs on the stack. */
  private void findDestination() {
    code.label("destination");
    for (int i = 0; i < ATTRIBUTES_SEARCHED; i++) {
      skipAttribute();
      readType("charge");
      code.ifConstant(1, EQUAL, KEY_ATTR_ETHERNET, "charge");
    }
  }

  /** Turns the sender and its destination into the places of their accounts. */
  private void findAccounts() {
    code.label("charge");
    code.load(U32, 1, STACK, READ + HEADER + Long.BYTES);
    code.fromBigEndian32(1);
    code.registers(MOVE, DESTINATION, SENDER);
    code.constant(Bpf.MULTIPLY, DESTINATION, GOLDEN_RATIO);
    code.registers(ADD, DESTINATION, 1);
    code.constant(Bpf.MULTIPLY, DESTINATION, GOLDEN_RATIO);
    code.constant(Bpf.SHIFT_RIGHT, DESTINATION, Integer.SIZE - ACCOUNT_BITS);
    for (int register : new int[] {SENDER, DESTINATION}) {
      code.constant(AND, register, (1 << ACCOUNT_BITS) - 1);
      code.constant(Bpf.MULTIPLY, register, Long.BYTES);
      code.registers(ADD, register, SHARED);
    }
    code.constant(ADD, DESTINATION, BYTES_OF_A_KIND);
  }

  private void charge() {
    code.load(U64, 1, SENDER, ACCOUNTS);
    code.load(U64, 2, DESTINATION, ACCOUNTS);
    // Another sender's destination may have the same account, but this one owes only its own.
    code.ifRegisters(1, GREATER, 2, "compare");
    code.registers(MOVE, 2, 1);
    code.label("compare");
    code.registers(ADD, 1, 2);
    code.load(U64, 2, SHARED, ROOM);
    code.ifRegisters(2, GREATER, 1, "take");
    code.exit(0);

    code.label("take");
    code.load(U32, 1, MESSAGE, 0);
    code.registers(ADD, 1, 1);
    code.constant(ADD, 1, OVERHEAD);
    code.addAtomically(SENDER, ACCOUNTS, 1);
    code.addAtomically(DESTINATION, ACCOUNTS, 1);
    code.constant(MOVE, 2, 0);
    code.registers(SUBTRACT, 2, 1);
    code.addAtomically(SHARED, ROOM, 2);
    code.label("admit");
    code.exit(-1);
  }

  private void skipAttribute() {
    code.load(U16, 1, STACK, READ);
    code.constant(ADD, 1, HEADER - 1);
    code.constant(AND, 1, -HEADER);
    code.registers(ADD, AT, 1);
  }

  /** Reads the start of an attribute, and loads its type into register 1. */
  private void readType(String pastTheEnd) {
    read(pastTheEnd);
    code.load(U16, 1, STACK, READ + Short.BYTES);
    code.constant(AND, 1, 0x3fff);
  }

  private void read(String pastTheEnd) {
    code.registers(MOVE, 1, MESSAGE);
    code.registers(MOVE, 2, AT);
    code.registers(MOVE, 3, STACK);
    code.constant(ADD, 3, READ);
    code.constant(MOVE, 4, -READ);
    code.call(SKB_LOAD_BYTES);
    code.ifConstant(0, UNEQUAL, 0, pastTheEnd);
  }
}
