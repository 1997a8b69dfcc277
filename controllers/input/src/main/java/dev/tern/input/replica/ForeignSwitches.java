package dev.tern.input.replica;

import dev.tern.config.change.GuestSight;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.seats.HeardSwitches;
import dev.tern.confirm.tier.InstallStatus;
import dev.tern.model.Switch;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The switches that hold another cluster's rules, or may, as far as this member has heard. Guests
 * run there though no port reads as up. Silence clears no switch.
 *
 * @param owners by a switch's key, the other cluster whose rules it was last known to hold
 * @param served whether a chassis controller is heard for the switch, and would adopt it at once
 * @param looked whether that one has also had time to look at it
 * @param heardThrough every switch that was registered through this group has been heard of
 */
public record ForeignSwitches(
    Map<Integer, Long> owners, IntPredicate served, IntPredicate looked, long heardThrough) {
  public static final ForeignSwitches UNKNOWN =
      new ForeignSwitches(Map.of(), _ -> false, _ -> false, 0);

  /** What is known once this has been heard too, with the log at that group. */
  public ForeignSwitches after(InstallStatus status, HeardSwitches hearing, long group) {
    IntPredicate heard = key -> status.knows(key) && hearing.includes(key);
    var now = new HashMap<>(owners);
    now.keySet().removeIf(key -> heard.test(key) && clears(status.laggingByKey().get((int) key)));
    status.laggingByKey().values().stream()
        .filter(entry -> entry.foreignCluster() != 0 && !entry.deleted())
        .forEach(entry -> now.put(entry.key(), entry.foreignCluster()));
    return new ForeignSwitches(
        now, status::knows, heard, status.knowsAll() && hearing.whole() ? group : heardThrough);
  }

  private static boolean clears(@Nullable LaggingSwitch entry) {
    return entry == null
        || entry.deleted()
        || (entry.driven() && entry.condition() == LaggingSwitch.Condition.SOUND);
  }

  public ForeignSwitches confirmedThrough(long group) {
    return new ForeignSwitches(owners, served, looked, Math.max(heardThrough, group));
  }

  /** Whether there surely is none, if no switch was registered after the group. */
  public boolean noneThrough(long group) {
    return owners.isEmpty() && group <= heardThrough;
  }

  /**
   * @param saving whether a change is to be saved, which can wait for word that an adoption is done
   * @param historyBegan the switches from before it may be a restored cluster's
   */
  GuestSight guestsOf(Switch node, boolean saving, long historyBegan) {
    Long owner = owners.get(node.key());
    if (owner != null) {
      if (owner != node.adoptFrom() || !served.test(node.key())) {
        return GuestSight.UNADOPTED;
      }
      return saving ? GuestSight.UNHEARD : GuestSight.SEEN;
    }
    // A switch that is down counts as looked at only after ten seconds, too long for plain use.
    IntPredicate heard = node.createdGroup() < historyBegan ? looked : served;
    return node.createdGroup() <= heardThrough || heard.test(node.key())
        ? GuestSight.SEEN
        : GuestSight.UNHEARD;
  }
}
