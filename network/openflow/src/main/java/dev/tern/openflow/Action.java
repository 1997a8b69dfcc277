package dev.tern.openflow;

import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of a rule. A rule with no actions drops the packet. */
public sealed interface Action {
  /** Sends the packet back where it came from, which a plain output to that port will not do. */
  Output IN_PORT = new Output(Output.IN_PORT_NUMBER);

  DecTtl DEC_TTL = new DecTtl();
  CtClear CT_CLEAR = new CtClear();

  PushVlan PUSH_VLAN = new PushVlan();

  PopVlan POP_VLAN = new PopVlan();

  static Output output(int port) {
    return new Output(port);
  }

  /** The value is unsigned: widen an int address without its sign. */
  static SetField set(MatchField field, long value) {
    return new SetField(field, value, field.fullMask());
  }

  static SetField set(MatchField field, Bits value) {
    return new SetField(new Match.Term(field, value, Bits.ALL));
  }

  static SetField set(Slice slice, long value) {
    return new SetField(slice.field(), slice.place(value), slice.mask());
  }

  static Move move(MatchField from, MatchField to) {
    return new Move(from.all(), to.all());
  }

  static Move move(Slice from, Slice to) {
    return new Move(from, to);
  }

  static Resubmit resubmit(int table) {
    return new Resubmit(table);
  }

  static GotoTable gotoTable(int table) {
    return new GotoTable(table);
  }

  /** Tracks the packet in the zone that 16 bits of a field name, and goes on in a table. */
  static Ct track(Slice zone, int table) {
    return new Ct(false, false, zone, 0, table, List.of());
  }

  /** Commits the connection, with actions that set its mark or label, and goes on in a table. */
  static Ct commit(Slice zone, int table, Action... exec) {
    return new Ct(true, false, zone, 0, table, List.of(exec));
  }

  record Output(int port) implements Action {
    static final int IN_PORT_NUMBER = 0xffff_fff8;

    public Output {
      require((port >= 0 && port < 0xff00) || port == IN_PORT_NUMBER, "no such port", port);
    }
  }

  /** Outputs to the port whose number is in a field. */
  record OutputField(Slice port) implements Action {
    public OutputField {
      require(port.bits() <= 32, "too many bits for a port", port.bits());
    }
  }

  /** Gives a field the value that would meet the term, and leaves the bits outside its mask. */
  record SetField(Match.Term term) implements Action {
    public SetField {
      require(!term.isEmpty(), "a mask sets nothing", 0);
      MatchField field = term.field();
      if (field == MatchField.IN_PORT
          || field == MatchField.IP_FRAG
          || field == MatchField.CT_STATE) {
        throw new IllegalArgumentException(field.text + " cannot be set");
      }
    }

    public SetField(MatchField field, long value, long mask) {
      this(new Match.Term(field, value, mask));
    }

    public MatchField field() {
      return term.field();
    }

    /** Its low 64 bits. */
    public long value() {
      return term.value();
    }
  }

  record Move(Slice from, Slice to) implements Action {
    public Move {
      require(from.bits() == to.bits(), "a move's destination has another width", to.bits());
    }
  }

  /** Pushes bits onto the packet's stack. */
  record Push(Slice from) implements Action {}

  record Pop(Slice to) implements Action {}

  /** Runs another table's matching rule, then carries on. */
  record Resubmit(int table) implements Action {
    public Resubmit {
      Rule.checkTable(table);
    }
  }

  /** Only as a rule's last action, and only to a later table. */
  record GotoTable(int table) implements Action {
    public GotoTable {
      Rule.checkTable(table);
    }
  }

  record DecTtl() implements Action {}

  /** Adds an 802.1Q tag, for VLAN 0. */
  record PushVlan() implements Action {}

  /** Only in a rule that matches a tag. */
  record PopVlan() implements Action {}

  /**
   * Connection tracking.
   *
   * @param zoneField 16 bits that hold the zone, or null for the fixed {@code zone}
   * @param table where a tracked copy of the packet goes on, or {@link #NO_TABLE}
   */
  record Ct(
      boolean commit,
      boolean force,
      @Nullable Slice zoneField,
      int zone,
      int table,
      List<Action> exec)
      implements Action {
    public static final int NO_TABLE = 0xff;

    public Ct {
      require(zone >>> 16 == 0 && (zoneField == null || zone == 0), "no such zone", zone);
      require(zoneField == null || zoneField.bits() == 16, "a zone's width must be", 16);
      require(table >>> 8 == 0, "no such table", table);
      require(commit || !force, "force needs commit in zone", zone);
      exec = nested(exec);
    }
  }

  record CtClear() implements Action {}

  /**
   * Only among the actions of a {@link Ct}. It gives a new connection this source or destination,
   * and translates a known one as before. With an address of 0 it does only the latter.
   */
  record Nat(boolean source, int address) implements Action {
    public static final Nat KNOWN = new Nat(false, 0);
  }

  /**
   * Sets one bit to whether the frame is longer than this. The rules that called this one do not go
   * on afterwards.
   */
  record CheckLength(int bytes, Slice larger) implements Action {
    public CheckLength {
      require(bytes >>> 16 == 0 && larger.bits() == 1, "no such check of length", bytes);
    }
  }

  /**
   * Sends the packet to the connections that have this id.
   *
   * @param note bytes that go with it, in hexadecimal
   */
  record Controller(int id, String note) implements Action {
    public Controller {
      require(id > 0 && id >>> 16 == 0 && !note.isEmpty(), "a note is needed, and an id", id);
    }
  }

  /**
   * Does nothing. It holds bytes for whoever reads the rule.
   *
   * @param hex it gains the zeros that fill the action, since a switch cannot tell them apart
   */
  record Note(String hex) implements Action {
    public Note {
      hex += "00".repeat((6 - hex.length() / 2) & 7);
    }

    public static Note of(byte[] bytes) {
      return new Note(HexFormat.of().formatHex(bytes));
    }

    public byte[] bytes() {
      return HexFormat.of().parseHex(hex);
    }
  }

  /**
   * Fills some bits with a hash of the source MAC. It is Open vSwitch's {@code multipath}, over as
   * many links as those bits can name.
   */
  record HashSource(int seed, Slice to) implements Action {
    private static final List<Integer> ROTATIONS = List.of(14, 11, 25, 16, 4, 14, 24);

    public HashSource {
      require(seed >>> 16 == 0, "no such seed", seed);
      require(to.bits() <= 16, "too many bits for a hash", to.bits());
    }

    public int links() {
      return 1 << to.bits();
    }

    /** Bob Jenkins's lookup3, as a little-endian switch computes it. */
    public int of(long mac) {
      long bytes = Long.reverseBytes(mac << Short.SIZE);
      int start = 0xdead_beef + MatchField.ETH_SRC.bytes() + seed;
      int[] words = {start + (int) bytes, start + (int) (bytes >>> Integer.SIZE), start};
      int last = 1;
      for (int rotation : ROTATIONS) {
        int next = (last + 1) % words.length;
        words[next] = (words[next] ^ words[last]) - Integer.rotateLeft(words[last], rotation);
        last = next;
      }
      return words[last] & (links() - 1);
    }
  }

  /**
   * Fills 16 bits with a port's number if the switch has such a port with a link, and with ones if
   * not. It is Open vSwitch's {@code bundle_load}, over that one port.
   */
  record LoadIfLive(int port, Slice to) implements Action {
    public LoadIfLive {
      require(port > 0 && port < 0xff00, "no such port", port);
      require(to.bits() == 16, "a port's width must be", 16);
    }
  }

  /** Meets one clause, counted from 1, of the conjunctive match with this CONJ_ID. */
  record Conjunction(int id, int clause, int clauses) implements Action {
    public Conjunction {
      require(clauses >= 2 && clauses <= 64, "impossible number of clauses", clauses);
      require(clause >= 1 && clause <= clauses, "no such clause", clause);
    }
  }

  /** Runs actions on a copy of the packet and its fields. */
  record Clone(List<Action> actions) implements Action {
    public Clone {
      actions = nested(actions);
    }
  }

  private static List<Action> nested(List<Action> actions) {
    for (Action action : actions) {
      if (action instanceof GotoTable(int table)) {
        require(false, "goto_table cannot be nested; resubmit to table", table);
      }
    }
    return List.copyOf(actions);
  }

  private static void require(boolean condition, String problem, int number) {
    if (!condition) {
      throw new IllegalArgumentException(problem + ": " + number);
    }
  }
}
