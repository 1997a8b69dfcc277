package dev.tern.confirm.tier;

import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.log.Departures;
import dev.tern.confirm.log.Succession;
import dev.tern.confirm.report.LaggingSwitch;
import java.util.List;

/**
 * Tells which changes wait for a lagging switch, as the waits themselves would.
 *
 * @param installed every switch that is not deleted has confirmed this group
 * @param successions those whose heir has not confirmed its registration
 * @param recollection the word of the replicas that are gone or silent
 */
public record Shortfalls(
    long installed,
    Departures departures,
    List<Succession> successions,
    Recollection recollection) {
  /** No earlier group waits for the switch. */
  public long firstGroup(LaggingSwitch late) {
    if (late.deleted()) {
      return late.firstLacking();
    }
    boolean heir = successions.stream().anyMatch(each -> each.heir() == late.key());
    return heir ? installed + 1 : Math.max(confirmedThrough(late.key()) + 1, late.firstLacking());
  }

  /** The group through which a switch that is not deleted is known to have confirmed everything. */
  public long confirmedThrough(int switchKey) {
    return Math.max(installed, recollection.confirmedThrough(switchKey));
  }

  /** The first group that the switch was known to lack, or 0 if no replica could tell. */
  public long lacksFrom(int switchKey) {
    long first = recollection.lackedFrom(switchKey);
    return first > installed ? first : 0;
  }

  /** Whether the switch is recalled to have had the change, or no part in it. */
  public boolean had(int switchKey, AwaitedChange change) {
    return recollection.vouchesFor(switchKey, change, departures);
  }

  public boolean holdsUp(LaggingSwitch late, AwaitedChange change) {
    return (late.holdsUp(change, departures) && !had(late.key(), change))
        || successions.stream().anyMatch(each -> each.heir() == late.key() && each.covers(change));
  }
}
