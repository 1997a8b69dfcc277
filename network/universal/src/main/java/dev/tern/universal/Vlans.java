package dev.tern.universal;

import static dev.tern.universal.InterfaceMap.FROM;
import static dev.tern.universal.InterfaceMap.MARK;
import static dev.tern.universal.InterfaceMap.TO;

import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import java.util.List;
import java.util.stream.Stream;

/**
 * The VLANs of an uplink. Each has a mark of its own, so all other rules take it for an interface.
 * That is the uplink's mark with the VLAN in the highest bits, and with the lowest clear, which no
 * label's is. So the agent's few {@link #rules} serve every VLAN, and name none.
 */
public final class Vlans {
  /** Matches any frame with a tag. */
  public static final Match TAGGED = Match.ANY.with(MatchField.VLAN_VID, 0x1000, 0x1000);

  private static final Slice TAG = MatchField.VLAN_VID.slice(0, 12);
  private static final Slice VLAN = MARK.slice(Long.SIZE - TAG.bits(), TAG.bits());
  private static final Slice WHOLE = MARK.slice(0, 1);

  private Vlans() {}

  /** The mark of a VLAN on the uplinks with this label. VLAN 0 stands for untagged frames. */
  public static long mark(String label, int vlan) {
    long uplink = Seat.mark(label);
    return vlan == 0 ? uplink : shared(uplink) | VLAN.place(vlan);
  }

  /** Whether the mark is a VLAN's, and not an interface's. */
  public static boolean isOne(long mark) {
    return mark != Seat.UNMARKED && (mark & WHOLE.mask()) == 0;
  }

  /** 0 for an interface's mark. */
  public static int in(long mark) {
    return isOne(mark) ? (int) (mark >>> VLAN.offset()) : 0;
  }

  /** The bits that an uplink's mark has in common with those of its VLANs. */
  public static long shared(long mark) {
    return mark & ~VLAN.mask() & ~WHOLE.mask();
  }

  /**
   * The agent's rules for an uplink. Table 0 looks a tagged frame up twice, and the second time it
   * enters anew, with no tag and with its VLAN's mark. It keeps that mark, so a frame with two tags
   * goes no further.
   */
  public static List<EncodedRule> rules(long uplink) {
    Match anyVlan = Match.ANY.with(MARK, shared(uplink), ~VLAN.mask());
    var untag =
        Rule.of(
            FROM,
            1,
            TAGGED.with(MARK, uplink),
            Action.move(TAG, VLAN),
            Action.set(WHOLE, 0),
            Action.POP_VLAN,
            Action.resubmit(0));
    var tag =
        new Action.Clone(
            List.of(
                Action.PUSH_VLAN,
                Action.move(VLAN, TAG),
                Action.set(MARK, uplink),
                Action.resubmit(TO)));
    // A tag with the id 0 has only a priority.
    Match onlyAPriority = Match.ANY.with(MatchField.VLAN_VID, 0).with(MARK, shared(uplink));
    return Stream.of(
            untag,
            Rule.of(FROM, 1, anyVlan),
            Rule.of(FROM, 2, onlyAPriority, Action.set(MARK, uplink)),
            Rule.of(TO, 0, anyVlan, tag))
        .map(Rule::encode)
        .toList();
  }
}
