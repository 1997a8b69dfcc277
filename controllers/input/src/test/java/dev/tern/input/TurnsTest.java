package dev.tern.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.Work;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two controllers that read one log. */
class TurnsTest {
  private static final long MILLI = 1_000_000;

  private long now;
  private long group;
  private final Turns a = new Turns("a", () -> now);
  private final Turns b = new Turns("b", () -> now);

  private void log(String node, long wants) {
    List.of(a, b).forEach(turns -> turns.heard(node, wants, group));
  }

  private static Work by(String tenant) {
    return new Work(tenant, 1, 1);
  }

  private void takeAtA(long millis, int otherGroups) {
    assertThat(a.claim(by("first"))).isTrue();
    log("a", 1);
    assertThat(a.won()).isTrue();
    group += 1 + otherGroups;
    now += millis * MILLI;
    a.end();
    log("a", a.wanted());
  }

  @Test
  void ofTwoThatAskAtOnceOnlyTheFirstInTheLogGoesUntilItEnds() {
    assertThat(a.claim(by("x")) && b.claim(by("y"))).isTrue();
    log("b", 1);
    log("a", 1);
    assertThat(a.won()).isFalse();
    assertThat(b.won()).isTrue();
    log("b", b.wanted());
    assertThat(a.claim(by("x")) || b.claim(by("z"))).isFalse();
    b.end();
    assertThat(b.needsReport()).isTrue();
    log("b", b.wanted());
    assertThat(b.needsReport()).isFalse();
    assertThat(a.claim(by("x"))).isTrue();
  }

  @Test
  void aHolderThatFallsSilentLosesTheTurn() {
    log("b", 1);
    now += 7900 * MILLI;
    assertThat(a.claim(by("x"))).isFalse();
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
    takeAtA(2000, 100);
    long wait = b.refuse("x");
    assertThat(wait).isEqualTo(1000 * MILLI);
    now += wait - 1;
    assertThat(b.claim(by("x"))).isFalse();
    now++;
    assertThat(b.claim(by("x"))).isTrue();
  }

  @Test
  void aQuickChangeThatHeldUpAllOthersRestsByItsResources() {
    log("a", 1000 * Work.UNIT);
    group += 100;
    log("a", 0);
    assertThat(b.refuse("x")).isEqualTo(15_000 * MILLI);
  }

  @Test
  void oneThatObeysRetryAfterGoesBeforeOneThatDoesNot() {
    takeAtA(2000, 100);
    b.refuse("rude");
    b.refuse("rude");
    now += Math.ceilDiv(b.refuse("polite"), 1000 * MILLI) * 1000 * MILLI;
    assertThat(b.claim(by("rude"))).isFalse();
    assertThat(b.claim(by("polite"))).isTrue();
  }
}
