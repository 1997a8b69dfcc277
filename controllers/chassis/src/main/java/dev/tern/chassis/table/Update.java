package dev.tern.chassis.table;

import java.util.List;

/**
 * What one group does to one tenant's rules on one switch.
 *
 * @param digestBefore the digest of the whole table that this applies to
 * @param edits that of the span-wide rules, then that of the switch's local rules, then those of
 *     security groups. Any may be left out from the end, and other switches may share them
 * @param size the rules in all edits, noted while their lists are still in the cache
 * @param width about how many of the node's switches get an update for this tenant and group
 * @param leaves whether the switch no longer carries the tenant after this
 */
public record Update(
    long group,
    int tenant,
    long digestBefore,
    List<RuleEdit> edits,
    int size,
    int width,
    boolean leaves) {
  /** The edit of the switch's local rules. */
  public RuleEdit local() {
    return edits.size() > 1 ? edits.get(1) : RuleEdit.NONE;
  }
}
