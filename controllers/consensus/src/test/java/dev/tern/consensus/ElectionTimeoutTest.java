package dev.tern.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ElectionTimeoutTest {
  private static final List<String> MEMBERS = List.of("a", "b", "c");
  private static final Leader B = new Leader("b", 1);

  private final ElectionTimeout electionTimeout = new ElectionTimeout("a", 100);
  private long now;

  private void pings(int count, long gapMillis) {
    for (int i = 0; i < count; i++) {
      now += gapMillis;
      electionTimeout.pinged("b", now);
    }
  }

  @Test
  void growsWithRepeatedGapsAndComesBack() {
    pings(10, 25);
    assertThat(electionTimeout.timeoutMillis(B, MEMBERS)).isEqualTo(100);
    pings(5, 400);
    assertThat(electionTimeout.timeoutMillis(B, MEMBERS)).isEqualTo(800);
    pings(440, 25);
    assertThat(electionTimeout.timeoutMillis(B, MEMBERS)).isEqualTo(100);
  }

  @Test
  void onePauseOnlyDoublesIt() {
    pings(10, 25);
    pings(1, 2500);
    assertThat(electionTimeout.timeoutMillis(B, MEMBERS)).isEqualTo(200);
    pings(20, 25);
    assertThat(electionTimeout.timeoutMillis(B, MEMBERS)).isEqualTo(100);
  }

  @Test
  void shortStallsLeaveAMarginForSeconds() {
    pings(10, 25);
    pings(1, 95);
    assertThat(electionTimeout.timeoutMillis(B, MEMBERS)).isEqualTo(280);
    pings(160, 25);
    assertThat(electionTimeout.timeoutMillis(B, MEMBERS)).isBetween(150, 170);
    pings(200, 25);
    assertThat(electionTimeout.timeoutMillis(B, MEMBERS)).isEqualTo(100);
  }

  @Test
  void aLongerPathGetsMoreTimeUpToABound() {
    assertThat(electionTimeout.leastMillis(200_000)).isLessThan(100);
    assertThat(electionTimeout.leastMillis(1_000_000)).isEqualTo(300);
    assertThat(electionTimeout.leastMillis(50_000_000)).isEqualTo(400);
  }

  @Test
  void aSlowMinorityDelaysNoElection() {
    pings(5, 400);
    electionTimeout.pinged("c", now);
    assertThat(electionTimeout.timeoutMillis(null, MEMBERS)).isEqualTo(100);
    assertThat(electionTimeout.timeoutMillis(new Leader("c", 2), MEMBERS)).isEqualTo(100);
  }
}
