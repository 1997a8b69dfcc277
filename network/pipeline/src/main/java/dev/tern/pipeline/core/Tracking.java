package dev.tern.pipeline.core;

import static dev.tern.openflow.CtState.INVALID;
import static dev.tern.openflow.CtState.RELATED;
import static dev.tern.openflow.CtState.TRACKED;
import static dev.tern.pipeline.core.Packets.IP;
import static dev.tern.pipeline.core.Register.LEFT;
import static dev.tern.pipeline.core.Register.ZONE;

import dev.tern.openflow.Action;
import dev.tern.openflow.Bits;
import dev.tern.openflow.Fragment;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import java.util.List;

/** What every feature that visits the connection tracker needs of it. */
public final class Tracking {
  /** What a rule must match to read the tracker's addresses and ports. */
  public static final Match VALID = IP.withCtState(TRACKED, INVALID);

  /** A whole packet that is no error. Its headers have all that the tracker could tell. */
  public static final Match PLAIN = VALID.withCtState(0, RELATED).with(Fragment.NO);

  public static final Match NOT_VALID = Match.ANY.withCtState(TRACKED | INVALID, 0);

  public static final Slice LABEL = MatchField.CT_LABEL.slice(0, Long.SIZE);

  public static final Slice LABELLED_MAC = MatchField.CT_LABEL.slice(0, MatchField.ETH_SRC.bits());

  public static final Slice MARKED_OWNER =
      MatchField.CT_MARK.slice(0, Register.OWNER.slice().bits());

  /** Marks a frame that has been judged, for its next visit. */
  public static final Slice STAMP = MatchField.ETH_SRC.slice(Packets.MULTICAST_BIT, 1);

  /** Set where a load balancer has led the connection to the port. */
  public static final Slice BALANCED = MatchField.CT_LABEL.slice(122, 1);

  /** The connection is direct, or none is known. */
  public static final Match DIRECT = labelled(0);

  public static final Match THROUGH_A_BALANCER = labelled(1);

  /** OpenFlow's number for no port at all. */
  private static final long NO_PORT = 0xffff_ffffL;

  /** It may then go back the way that it came: into the tunnel, or to its own sender. */
  public static final List<Action> AS_IF_NEW =
      List.of(Action.CT_CLEAR, LEFT.set(NO_PORT), LEFT.copyTo(MatchField.IN_PORT));

  /**
   * The same for a frame that has not been tracked, and whose {@link Register#LABEL_MARK} is
   * loaded.
   */
  public static final List<Action> FROM_NO_PORT =
      List.of(Register.RIGHT.set(NO_PORT), Register.RIGHT.copyTo(MatchField.IN_PORT));

  public static final Action TRACK = Action.track(ZONE.slice(), Table.TRACKED.id());

  /**
   * The tracker takes a fragment away from all later actions, and so from the other ports that
   * share its address. Open vSwitch makes a true copy only for a clone that itself names the
   * tracker.
   */
  public static final Action TRACK_FRAGMENT =
      new Action.Clone(List.of(Register.FRAGMENTED.set(1), Register.COUNTED.set(0), TRACK));

  private Tracking() {}

  private static Match labelled(long balanced) {
    int place = BALANCED.offset() - Long.SIZE;
    return Match.ANY.with(
        MatchField.CT_LABEL, new Bits(balanced << place, 0), new Bits(1L << place, 0));
  }

  /** Has these fragments of an unfiltered port tracked. */
  public static Rule ofFragments(int priority, Match match) {
    return Table.PARTNER.rule(priority, match, Register.FRAGMENTED.set(1), Table.FILTER.call());
  }

  /**
   * Sets a bit of the mark by a copy. The packet does not wait for the tracker, since the
   * user-space datapath allows six visits, and one between two guests has used them.
   */
  public static Action note(Slice inMark) {
    return note(Action.set(inMark, 1));
  }

  public static Action note(Action toTheMark, Action... toTheCopy) {
    return byCopy(Action.commit(ZONE.slice(), Action.Ct.NO_TABLE, toTheMark), toTheCopy);
  }

  /** The same for any visit that leads to no table. */
  public static Action byCopy(Action.Ct visit, Action... toTheCopy) {
    return new Action.Clone(Steps.of(List.of(toTheCopy), Action.set(STAMP, 1), visit));
  }

  /**
   * Fragments for the guest's own floating IP come straight back to this zone. The user-space
   * tracker would take them for duplicates of their copies, so those get the inside source again.
   */
  public static Action noteByFragment(Action toTheMark) {
    return note(
        toTheMark, Action.CT_CLEAR, Action.move(Register.ADDRESS.slice(), MatchField.IP_SRC.all()));
  }
}
