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
 */
public record Shortfalls(long installed, Departures departures, List<Succession> successions) {
  /** No earlier group waits for the switch. */
  public long firstGroup(LaggingSwitch late) {
    if (late.deleted()) {
      return late.firstLacking();
    }
    boolean heir = successions.stream().anyMatch(each -> each.heir() == late.key());
    return Math.max(installed + 1, heir ? 0 : late.firstLacking());
  }

  public boolean holdsUp(LaggingSwitch late, AwaitedChange change) {
    return late.holdsUp(change, departures)
        || successions.stream().anyMatch(each -> each.heir() == late.key() && each.covers(change));
  }
}
