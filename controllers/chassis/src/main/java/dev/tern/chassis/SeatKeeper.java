package dev.tern.chassis;

import dev.tern.chassis.seat.Sighting;
import dev.tern.chassis.seat.WantedSeats;
import dev.tern.chassis.table.Update;
import dev.tern.confirm.SeatReport;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.jspecify.annotations.Nullable;

/** Keeps a real switch's {@link WantedSeats}, and tells input controllers which are taken. */
final class SeatKeeper {
  private final Fleet fleet;
  private final SwitchState known;

  /** Null unless a real switch is connected. */
  private @Nullable WantedSeats wanted;

  SeatKeeper(Fleet fleet, SwitchState known) {
    this.fleet = fleet;
    this.known = known;
  }

  /** Returns whether the update changes a seat. */
  boolean add(Update update) {
    return wanted != null && wanted.add(update);
  }

  void sighted(Sighting sighting) {
    if (wanted == null) {
      wanted = new WantedSeats(known.table, known.head());
    }
    wanted.sighted(sighting);
  }

  void disconnected() {
    wanted = null;
    reportSeats(null);
  }

  void review() {
    if (wanted == null) {
      return;
    }
    boolean vouched =
        !known.silent
            && !known.record.deleted()
            && known.trust.vouches()
            && (known.ours() != null || known.author == Author.UNKNOWN);
    wanted.review(vouched, known.backlog.oldestGroup());
    // A table that is only unread, or is changing releases, still forwards.
    boolean dark =
        known.silent
            || known.trust.wrong()
            || known.author == Author.NOBODY
            || known.author == Author.ANOTHER_CLUSTER;
    boolean overrulesTwin = (known.serving || known.author == Author.NOBODY) && !vouched && dark;
    reportSeats(overrulesTwin ? IntSet.of() : wanted.taken());
  }

  private void reportSeats(@Nullable IntSet taken) {
    var report = taken == null ? null : new SeatReport(fleet.cluster(), known.serving, taken);
    if (fleet.inputs().seats(known.record.key(), report)) {
      fleet.progressed();
    }
  }

  @Nullable String bridgeTrouble() {
    return wanted == null ? null : wanted.trouble();
  }
}
