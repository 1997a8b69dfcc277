package dev.tern.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Two controllers that read one log. */
class TurnsTest {
  private static final long MILLI = 1_000_000;

  private long now;
  private long group;
  private final Turns a = new Turns("a", () -> now);
  private final Turns b = new Turns("b", () -> now);

  private void log(String node, boolean wants) {
    List.of(a, b).forEach(turns -> turns.heard(node, wants, group));
  }

  private void takeAtA(long millis, int otherGroups) {
    assertThat(a.claim("first")).isTrue();
    log("a", true);
    assertThat(a.won()).isTrue();
    group += 1 + otherGroups;
    now += millis * MILLI;
    a.end();
    log("a", a.wanted());
  }

  @Test
  void ofTwoThatAskAtOnceOnlyTheFirstInTheLogGoesUntilItEnds() {
    assertThat(a.claim("x") && b.claim("y")).isTrue();
    log("b", true);
    log("a", true);
    assertThat(a.won()).isFalse();
    assertThat(b.won()).isTrue();
    log("b", b.wanted());
    assertThat(a.claim("x") || b.claim("z")).isFalse();
    b.end();
    assertThat(b.needsReport()).isTrue();
    log("b", b.wanted());
    assertThat(b.needsReport()).isFalse();
    assertThat(a.claim("x")).isTrue();
  }

  @Test
  void aHolderThatFallsSilentLosesTheTurn() {
    log("b", true);
    now += 2900 * MILLI;
    assertThat(a.claim("x")).isFalse();
    now += 200 * MILLI;
    takeAtA(10, 0);
  }

  @Test
  void anIdleClusterTakesThemBackToBack() {
    for (int i = 0; i < 10; i++) {
      takeAtA(2000, 0);
    }
  }

  @Test
  void aBusyClusterRestsInProportionAndSaysHowLong() {
    takeAtA(500, 100);
    long wait = b.refuse("x");
    assertThat(wait).isEqualTo(4500 * MILLI);
    now += wait - 1;
    assertThat(b.claim("x")).isFalse();
    now++;
    assertThat(b.claim("x")).isTrue();
  }

  @Test
  void oneThatObeysRetryAfterGoesBeforeOneThatDoesNot() {
    takeAtA(500, 100);
    b.refuse("rude");
    b.refuse("rude");
    now += Math.ceilDiv(b.refuse("polite"), 1000 * MILLI) * 1000 * MILLI;
    assertThat(b.claim("rude")).isFalse();
    assertThat(b.claim("polite")).isTrue();
  }
}
