package dev.tern.universal;

import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import dev.tern.openflow.SwitchPort;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tables that belong to a hypervisor's agent. They say which interface has which label, and are
 * no part of a switch's version. Chassis controllers read them, and strike out stale entries.
 */
public final class InterfaceMap {
  /** Loads the {@link Seat#mark} of the interface that a packet came from. */
  public static final int FROM = 240;

  /** Sends a packet to the interface that has the mark. */
  public static final int TO = 241;

  /** Holds one rule, which expires unless the agent is alive, and whose note names any trouble. */
  public static final int PULSE = 242;

  /** Tells the agent of a frame from an interface that it waits to hear. */
  public static final int HEAR = 246;

  /**
   * The controllers'. Each of its rules for a mark matches a MAC that the port may send from, and
   * the IPs for that as the {@link Question#ADDRESS}.
   */
  public static final int ADMIT = 1;

  /**
   * The tables from {@link Question#ANSWERED} up to this one are kept for the agent's other jobs.
   */
  private static final int LAST = 249;

  /** The controllers'. Its one rule says what the others stand for, and the agent only reads it. */
  public static final int VERSION = 250;

  /**
   * The agent adds it to saved rules that may be older than the switch's last. A controller removes
   * it in the bundle that brings the table up to the leader's commit point.
   */
  public static final EncodedRule SEAL = Rule.of(0, 0xffff, Match.ANY).encode();

  public static final MatchField MARK = MatchField.XREG6;

  /** Set in {@link #TO} if the port is migrating to this switch. */
  public static final Slice ARRIVING = MatchField.REG4.slice(13, 1);

  /**
   * One interface and its label.
   *
   * @param device tells the interface from another that comes to its number. It is the MAC of a
   *     device, or stands for the name of an interface that the switch makes itself
   */
  public record Entry(int number, long mark, long device) {
    public static Entry ofDevice(SwitchPort port, long mark) {
      return new Entry(port.number(), mark, port.mac());
    }

    /** Such an interface cannot vanish, but looks gone and down once it is in another namespace. */
    public static Entry madeBySwitch(SwitchPort port, long mark) {
      return new Entry(port.number(), mark, named(port));
    }

    private static long named(SwitchPort port) {
      return 1L << 48 | Integer.toUnsignedLong(port.shortName().hashCode());
    }

    /** The entry that a rule of {@link #TO} stands for, if any. */
    public static @Nullable Entry of(EncodedRule encoded) {
      Rule rule = encoded.table() == TO ? encoded.decode().orElse(null) : null;
      return rule != null
              && rule.actions().size() == 1
              && rule.actions().getFirst() instanceof Action.Output(int number)
          ? new Entry(number, rule.match().value(MARK), rule.cookie())
          : null;
    }

    /**
     * Whether the port at its number is still its interface, and carries packets. A vanished
     * device's MAC is 0.
     */
    public boolean fits(@Nullable SwitchPort port) {
      return port != null
          && !port.muted()
          && (device == named(port) || (device != 0 && device == port.mac() && !port.down()));
    }

    /** As far as can be told. */
    public boolean hasLink(@Nullable SwitchPort port) {
      return port != null && (port.linked() || device == named(port));
    }

    /**
     * Rules that send its packets by way of another port, whose device passes them on. None goes
     * back where it came from, as with a plain output, and none to a device that has left the
     * bridge: then the number that they go to has bits above the 16 of any port.
     *
     * @param which the packets that are meant
     */
    public List<EncodedRule> detour(int port, Match which) {
      Match to = which.with(MARK, mark);
      MatchField out = MatchField.REG0;
      List<Action> send =
          List.of(
              new Action.LoadIfLive(number, out.slice(Short.SIZE, Short.SIZE)),
              new Action.SetField(out, port, (long) number << Short.SIZE | 0xffff),
              new Action.OutputField(out.all()));
      return List.of(
          Rule.of(TO, 1, to, new Action.Clone(send)).encode(),
          Rule.of(TO, 2, to.with(MatchField.IN_PORT, Integer.toUnsignedLong(number))).encode());
    }

    /** The further actions are for each frame that comes from the interface. */
    public List<EncodedRule> rules(Action... further) {
      List<Action> entering = new ArrayList<>(List.of(further));
      entering.addFirst(Action.set(MARK, mark));
      Match from = Match.ANY.with(MatchField.IN_PORT, Integer.toUnsignedLong(number));
      Match to = Match.ANY.with(MARK, mark);
      return List.of(
          new Rule(FROM, 0, from, entering).withCookie(device).encode(),
          Rule.of(TO, 0, to, Action.output(number)).withCookie(device).encode());
    }
  }

  private InterfaceMap() {}

  /**
   * Says that this mark is an uplink's, so that controllers miss its entry if the agent is not
   * there to. No packet matches it.
   *
   * @param plain whether its frames are known to leave with no VLAN tag
   */
  public static EncodedRule uplink(long mark, boolean plain) {
    Match never = Match.ANY.with(MARK, Seat.UNMARKED).with(MatchField.XREG7, mark);
    return Rule.of(TO, 0, never).withCookie(plain ? 1 : 0).encode();
  }

  /** Of a rule that names an {@link #uplink}. Agents of release 0.7.0 call none plain. */
  public static boolean isPlain(EncodedRule uplink) {
    return uplink.cookie() == 1;
  }

  /** The mark that such a rule names, or {@link Seat#UNMARKED} for any other rule. */
  public static long uplinkIn(EncodedRule encoded) {
    return encoded.table() == TO
        ? encoded.decode().map(rule -> rule.match().value(MatchField.XREG7)).orElse(Seat.UNMARKED)
        : Seat.UNMARKED;
  }

  /** Whether this rule of table 0 uses the map. None did up to release 0.3.0. */
  public static boolean calledBy(Rule rule) {
    return rule.actions().contains(Action.resubmit(FROM));
  }

  public static boolean hasTable(int table) {
    return table >= Question.ANSWERED && table <= LAST;
  }
}
