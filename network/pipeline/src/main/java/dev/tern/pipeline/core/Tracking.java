package dev.tern.pipeline.core;

import static dev.tern.openflow.CtState.INVALID;
import static dev.tern.openflow.CtState.TRACKED;
import static dev.tern.pipeline.core.Packets.IP;
import static dev.tern.pipeline.core.Register.ZONE;

import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Slice;
import java.util.List;

/** What every feature that visits the connection tracker needs of it. */
public final class Tracking {
  /** What a rule must match to read the tracker's addresses and ports. */
  public static final Match VALID = IP.withCtState(TRACKED, INVALID);

  public static final Match NOT_VALID = Match.ANY.withCtState(TRACKED | INVALID, 0);

  public static final Slice LABEL = MatchField.CT_LABEL.slice(0, Long.SIZE);

  /** Marks a frame that has been judged, for its next visit. */
  public static final Slice STAMP = MatchField.ETH_SRC.slice(Packets.MULTICAST_BIT, 1);

  private Tracking() {}

  /**
   * Sets a bit of the mark by a copy. The packet does not wait for the tracker, since the
   * user-space datapath allows six visits, and one between two guests has used them.
   */
  public static Action note(Slice inMark, Action... toTheCopy) {
    return new Action.Clone(
        Steps.of(
            List.of(toTheCopy),
            Action.set(STAMP, 1),
            Action.commit(ZONE.slice(), Action.Ct.NO_TABLE, Action.set(inMark, 1))));
  }
}
