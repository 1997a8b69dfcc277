package dev.tern.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.load.Exchange;
import dev.tern.load.Exchange.Attempt;
import java.util.List;
import org.junit.jupiter.api.Test;

class SentChangeTest {
  private static final Attempt LATE_503 = new Attempt(0, 0, 12_000_000, 503, "");

  private static List<SentChange.Refusal> refusals(Attempt... attempts) {
    var exchange = new Exchange("/v1/changes", "k", "{}", "t", 0, List.of(attempts));
    return SentChange.of("k", exchange, new Findings()).refusals();
  }

  @Test
  void aRefusalCountsOnlyUntilTheChangeHasItsFinalAnswer() {
    assertThat(refusals(new Attempt(1, 150_000, 200_000, 404, ""), LATE_503)).isEmpty();
    assertThat(refusals(new Attempt(1, 150_000, 200_000, 429, ""), LATE_503)).hasSize(2);
    assertThat(refusals(LATE_503, new Attempt(1, 12_000_000, 12_100_000, 404, ""))).hasSize(1);
  }
}
