package dev.tern.confirm.tier;

import dev.tern.confirm.report.LaggingSwitch;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Set;

/**
 * The chassis controllers of one rules version, as one input controller hears them.
 *
 * @param loaded some replica has loaded
 * @param works each shard has a replica that has loaded, and hears the logical layer
 * @param current and one that has what was saved a second ago
 * @param confirmed the group that it has on all its switches, but for those among the entries
 * @param entries by switch, as its driver has them
 */
public record Release(
    int rules,
    Set<String> nodes,
    boolean loaded,
    boolean works,
    boolean current,
    long confirmed,
    Int2ObjectMap<LaggingSwitch> entries) {
  /** Whether the switch is known to have this release's rules. */
  public boolean holds(int switchKey) {
    LaggingSwitch entry = entries.get(switchKey);
    return works
        && (entry == null
            || (entry.driven() && entry.condition() == LaggingSwitch.Condition.SOUND));
  }

  /** Whether the switch has confirmed the group to this release. */
  public boolean hasInstalled(int switchKey, long group) {
    LaggingSwitch entry = entries.get(switchKey);
    return confirmed >= group && (entry == null || entry.firstLacking() > group);
  }

  /** Whether the switch answers some replica. */
  public boolean reaches(int switchKey) {
    LaggingSwitch entry = entries.get(switchKey);
    return works && (entry == null || entry.contact() == LaggingSwitch.Contact.REACHED);
  }

  /** Whether it is known to have another's. */
  public boolean leaves(int switchKey) {
    return LaggingSwitch.ofAnotherRelease(entries.get(switchKey));
  }
}
