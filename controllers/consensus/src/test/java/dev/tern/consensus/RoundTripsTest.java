package dev.tern.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class RoundTripsTest {
  private static final List<String> VOTERS = List.of("a", "b", "c");
  private static final int CUT = -1;

  private final RoundTrips a = new RoundTrips("a");
  private final Map<String, RoundTrips> members =
      Map.of("a", a, "b", new RoundTrips("b"), "c", new RoundTrips("c"));
  private boolean congested;

  /** Runs with these round trips in ms, and returns whom a would ever have let lead. */
  private List<String> run(int ticks, int ab, int ac, int bc) {
    var nearer = new TreeSet<String>();
    for (int i = 0; i < ticks; i++) {
      ping("a", "b", ab);
      ping("a", "c", ac);
      ping("b", "c", bc);
      members.values().forEach(member -> member.tick(VOTERS, congested));
      VOTERS.stream().filter(a::nearer).forEach(nearer::add);
    }
    return List.copyOf(nearer);
  }

  private void ping(String one, String other, int millis) {
    if (millis != CUT) {
      members.get(one).answered(other, millis * 1_000_000L, members.get(other).delayNanos());
      members.get(other).answered(one, millis * 1_000_000L, members.get(one).delayNanos());
    }
  }

  @Test
  void aFarLeaderGivesWayToEither() {
    assertThat(run(64, 27, 27, 2)).containsExactly("b", "c");
  }

  @Test
  void withOneSlowLinkTheThirdMemberLeads() {
    assertThat(run(64, 27, 2, 2)).containsExactly("c");
  }

  @Test
  void nothingMovesForAFarFollowerOrWhenAllAreFarApart() {
    assertThat(run(100, 27, 2, 27)).isEmpty();
    assertThat(run(100, 40, 30, 35)).isEmpty();
    assertThat(run(100, 3, 3, 1)).isEmpty();
  }

  @Test
  void aShortSpellOrABusyLinkMovesNothing() {
    assertThat(run(100, 1, 1, 1)).isEmpty();
    assertThat(run(30, 100, 100, 1)).isEmpty();
    assertThat(run(100, 1, 1, 1)).isEmpty();
    congested = true;
    assertThat(run(100, 100, 100, 1)).isEmpty();
  }

  @Test
  void aMemberThatCannotReachAllDoesNotSeemNearer() {
    assertThat(run(100, 27, 2, CUT)).isEmpty();
  }
}
