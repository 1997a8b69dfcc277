package dev.tern.chassis.seat;

import dev.tern.chassis.table.RuleEdit;
import dev.tern.openflow.EncodedRule;
import dev.tern.universal.Seat;
import dev.tern.universal.UniversalRule;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The net effect of some changes to a table on its seats. */
public final class SeatChanges {
  private final Object2IntLinkedOpenHashMap<Seat> net = new Object2IntLinkedOpenHashMap<>();

  private SeatChanges() {}

  /** Of edits to one switch, in any order. */
  public static SeatChanges in(List<RuleEdit> edits) {
    var seats = new SeatChanges();
    for (RuleEdit edit : edits) {
      seats.count(edit.removed(), -1);
      seats.count(edit.added(), 1);
    }
    return seats;
  }

  private void count(List<UniversalRule> rules, int step) {
    for (UniversalRule rule : rules) {
      if (rule instanceof UniversalRule.Local local) {
        count(local.rule(), step);
      }
    }
  }

  private void count(EncodedRule rule, int step) {
    Seat seat = Seat.givenBy(rule);
    if (seat != null && seat.mark() != Seat.UNMARKED) {
      net.addTo(seat, step);
    }
  }

  Set<Seat> given() {
    return withSign(1);
  }

  Set<Seat> takenAway() {
    return withSign(-1);
  }

  private Set<Seat> withSign(int sign) {
    var seats = new LinkedHashSet<>(net.keySet());
    seats.removeIf(seat -> Integer.signum(net.getInt(seat)) != sign);
    return seats;
  }
}
