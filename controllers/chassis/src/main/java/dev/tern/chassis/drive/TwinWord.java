package dev.tern.chassis.drive;

import dev.tern.confirm.report.LaggingSwitch;
import org.jspecify.annotations.Nullable;

/**
 * What holds of the twin for all switches of a shard, as the compute loop last heard it.
 *
 * @param absent whether it is not connected, not loaded or silent
 * @param follows whether it leaves to this replica every switch that this can serve
 * @param fit whether this replica would do no better
 * @param patienceTicks how long a switch may be silent for it without that being unusual
 * @param head the last group that it has computed. This and the next two are true even of an absent
 *     twin, and 0 if its reports do not hold here
 * @param promptThrough every switch that it does not list as lagging has confirmed this group
 * @param drivenThrough the same for those of them that it drives
 */
public record TwinWord(
    boolean absent,
    boolean follows,
    boolean fit,
    int patienceTicks,
    long head,
    long promptThrough,
    long drivenThrough) {
  static final TwinWord NONE = new TwinWord(true, true, false, 0, 0, 0, 0);

  /** Whether every switch would have the same driver under the other word. */
  boolean sameLeadAs(TwinWord other) {
    return absent == other.absent && follows == other.follows && fit == other.fit;
  }

  /** The group through which a switch has confirmed, given what the twin says of it. */
  long confirmedThrough(TwinSwitchState cover, @Nullable LaggingSwitch entry) {
    if (entry == null) {
      // When the replicas share the switches, each one's whole frontier waits for the other's.
      return cover.drives() ? drivenThrough : promptThrough;
    }
    return entry.lacks().isEmpty() ? promptThrough : Math.min(head, entry.firstLacking() - 1);
  }
}
