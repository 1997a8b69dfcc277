package dev.tern.chassis.seat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.table.RuleEdit;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.universal.Seat;
import dev.tern.universal.UniversalRule;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WantedSeatsTest {
  private final WantedSeats wanted = new WantedSeats(List.of(giving(1)), 10);

  @BeforeEach
  void plugAllIn() {
    wanted.sighted(new Sighting(Set.of(1L, 2L, 3L), null, IntSet.of(), 0, Map.of()));
  }

  @Test
  void aSeatIsTakenOnceItsOwnGroupIsConfirmed() {
    wanted.review(true, 11);
    wanted.add(giving(2), 11);
    wanted.add(giving(3), 12);
    wanted.review(true, 11);
    assertThat(wanted.taken()).containsOnly(1);
    wanted.review(true, 12);
    assertThat(wanted.taken()).containsOnly(1, 2);
  }

  @Test
  void aSeatThatIsGivenAgainWaitsForItsLastGroup() {
    wanted.review(true, 11);
    wanted.add(giving(2), 11);
    wanted.add(giving(2).reversed(), 12);
    wanted.add(giving(2), 13);
    wanted.review(true, 13);
    assertThat(wanted.taken()).containsOnly(1);
  }

  @Test
  void nothingIsSaidOfADoubtedTableUntilItHasConfirmedEverySeat() {
    wanted.review(true, 11);
    wanted.add(giving(2), 11);
    wanted.add(giving(3), 12);
    wanted.review(false, 11);
    wanted.review(true, 12);
    assertThat(wanted.taken()).isNull();
    wanted.review(true, 13);
    assertThat(wanted.taken()).containsOnly(1, 2, 3);
  }

  private static RuleEdit giving(int seat) {
    Rule rule = Rule.of(Seat.TABLE, 0, Match.ANY.with(MatchField.REG3, seat)).withCookie(seat);
    return new RuleEdit(List.of(), List.of(new UniversalRule.Local(1, 1, rule.encode())));
  }
}
