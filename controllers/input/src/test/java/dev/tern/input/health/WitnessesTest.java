package dev.tern.input.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.confirm.tier.Divergence;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WitnessesTest {
  private final List<Boolean> corroborated = new ArrayList<>();
  private long nanos;
  private long historyBegan;
  private final Witnesses witnesses =
      new Witnesses(
          () -> 4,
          () -> 0,
          () -> historyBegan,
          () -> nanos,
          (_, _, sure) -> corroborated.add(sure));

  private void hear(String replica) {
    witnesses.accept(new Divergence(24, 4, replica, replica + " has computed group 24"));
  }

  @Test
  void itTakesTwoControllersAtOneTime() {
    hear("chassis-0");
    hear("chassis-0");
    nanos += 60_000_000_000L;
    hear("chassis-1");
    hear("chassis-0");
    assertThat(corroborated).containsExactly(false, false, false, true);
  }

  @Test
  void newsOfAnEarlierHistoryIsDropped() {
    historyBegan = 1000;
    hear("chassis-0");
    assertThat(corroborated).isEmpty();
  }
}
