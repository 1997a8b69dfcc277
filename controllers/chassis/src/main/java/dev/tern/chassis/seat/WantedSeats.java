package dev.tern.chassis.seat;

import dev.tern.chassis.table.DesiredTable;
import dev.tern.chassis.table.Update;
import dev.tern.universal.Seat;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The seats that one real switch's table should give, on the compute loop. Its {@link Usher} gets
 * them only once the switch has confirmed them.
 */
public final class WantedSeats {
  /** How a replica knows that the switch's table is what it has confirmed. */
  public enum Knowledge {
    NONE,
    FROM_TWIN,
    FIRST_HAND
  }

  /** So many numbers of former seats are remembered. */
  private static final int REMEMBERED = 64;

  private final Set<Seat> seats;
  private final Consumer<@Nullable Chart> usher;
  private final LongConsumer reuse;

  /** The numbers that have been seats since the usher last heard of a reuse. */
  private final IntSet used = new IntOpenHashSet();

  private long changedAt;
  private Knowledge charted = Knowledge.NONE;
  private boolean chartDue;
  private Sighting sighting = new Sighting(null, null);
  private @Nullable IntSet taken;

  /**
   * Starts from the table as it is at the group.
   *
   * @param reuse is told what {@link Usher#reusedAt} needs, before any later update is sent
   */
  public WantedSeats(
      DesiredTable table, long group, Consumer<@Nullable Chart> usher, LongConsumer reuse) {
    this.seats = SeatChanges.in(table.fill()).given();
    this.changedAt = group;
    this.usher = usher;
    this.reuse = reuse;
    assumeReuse();
  }

  private void assumeReuse() {
    used.clear();
    seats.forEach(seat -> used.add(seat.number()));
    reuse.accept(changedAt);
  }

  /** Returns whether the update changes a seat. */
  public boolean add(Update update) {
    if (update.local().size() == 0) {
      return false;
    }
    SeatChanges effect = SeatChanges.in(List.of(update.local()));
    boolean changed = seats.removeAll(effect.takenAway());
    boolean reused = false;
    for (Seat seat : effect.given()) {
      changed |= seats.add(seat);
      reused |= !used.add(seat.number());
    }
    if (changed) {
      changedAt = update.group();
      if (reused || used.size() > seats.size() + REMEMBERED) {
        assumeReuse();
      }
      chartDue = true;
      sighted(sighting);
    }
    return changed;
  }

  public void sighted(Sighting next) {
    sighting = next;
    taken =
        next.taken() == null
            ? null
            : IntOpenHashSet.toSet(
                next.taken().stream().filter(seats::contains).mapToInt(Seat::number));
  }

  public void chartWanted() {
    chartDue = true;
  }

  /**
   * Gives the usher a new chart, or takes its chart away, if that is due.
   *
   * @param head the last group computed for the switch
   * @param firstUnconfirmed the oldest group that the switch may lack
   */
  public void review(Knowledge knowledge, long cluster, long head, long firstUnconfirmed) {
    if (knowledge == Knowledge.NONE) {
      if (charted != Knowledge.NONE) {
        usher.accept(null);
      }
      charted = knowledge;
    } else if ((chartDue || knowledge != charted) && firstUnconfirmed > changedAt) {
      usher.accept(new Chart(cluster, head, Set.copyOf(seats), knowledge == Knowledge.FIRST_HAND));
      charted = knowledge;
      chartDue = false;
    }
  }

  /** The numbers of the seats that hold their own interface; null while that is not known. */
  public @Nullable IntSet taken() {
    return charted == Knowledge.NONE ? null : taken;
  }

  public @Nullable String trouble() {
    return sighting.trouble();
  }
}
