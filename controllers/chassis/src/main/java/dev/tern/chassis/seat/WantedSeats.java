package dev.tern.chassis.seat;

import dev.tern.chassis.table.RuleEdit;
import dev.tern.universal.DatapathType;
import dev.tern.universal.Seat;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The seats that one real switch's table should give, and which of them are taken. */
public final class WantedSeats {
  private final Set<Seat> seats;
  private long changedAt;

  /** The group that gave each seat which the switch has yet to confirm. */
  private final Map<Seat, Long> awaited = new HashMap<>();

  /** The seats that the switch has confirmed; null unless its table is vouched for. */
  private @Nullable Set<Seat> confirmed;

  private boolean unconfirmed;
  private Sighting sighting = new Sighting(null, null, IntSet.of(), DatapathType.UNKNOWN, Map.of());
  private @Nullable IntSet taken;

  /** Starts from the edits that fill the table as it is at the group. */
  public WantedSeats(List<RuleEdit> fill, long group) {
    this.seats = SeatChanges.in(fill).given();
    this.changedAt = group;
  }

  /** Takes a group's edit of the switch's local rules, and returns whether that changes a seat. */
  public boolean add(RuleEdit local, long group) {
    if (local.size() == 0) {
      return false;
    }
    SeatChanges effect = SeatChanges.in(List.of(local));
    boolean changed = seats.removeAll(effect.takenAway());
    awaited.keySet().removeAll(effect.takenAway());
    for (Seat seat : effect.given()) {
      if (seats.add(seat)) {
        awaited.put(seat, group);
        changed = true;
      }
    }
    if (changed) {
      changedAt = group;
      unconfirmed = true;
      count();
    }
    return changed;
  }

  public void sighted(Sighting next) {
    sighting = next;
    count();
  }

  /**
   * Takes note of how far the switch has come.
   *
   * @param vouched whether the switch's table is known to be what it has confirmed
   * @param firstUnconfirmed the oldest group that the switch may lack
   */
  public void review(boolean vouched, long firstUnconfirmed) {
    if (!vouched) {
      confirmed = null;
      taken = null;
    } else if (unconfirmed() && firstUnconfirmed > changedAt) {
      confirmed = new HashSet<>(seats);
      awaited.clear();
      unconfirmed = false;
      count();
    } else if (confirmed != null && awaited.values().removeIf(group -> group < firstUnconfirmed)) {
      // A busy switch may never have confirmed all at once.
      seats.stream().filter(seat -> !awaited.containsKey(seat)).forEach(confirmed::add);
      count();
    }
  }

  /** Whether the switch has yet to confirm some change of its seats. */
  public boolean unconfirmed() {
    return unconfirmed || confirmed == null;
  }

  private void count() {
    Set<Long> plugged = sighting.plugged();
    taken =
        confirmed == null || plugged == null
            ? null
            : IntOpenHashSet.toSet(
                confirmed.stream()
                    .filter(seat -> seats.contains(seat) && plugged.contains(seat.mark()))
                    .mapToInt(Seat::number));
  }

  /** The numbers of the seats whose interface is plugged in; null while that is not known. */
  public @Nullable IntSet taken() {
    return taken;
  }

  public @Nullable String trouble() {
    return sighting.trouble();
  }
}
