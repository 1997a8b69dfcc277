package dev.tern.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two members whose pre-votes cross, on machines that take 100 ms for each step. */
class PreVoteOrderTest {
  private static final long MILLI = 1_000_000;

  private final PreVoteOrder a = new PreVoteOrder("a", 25 * MILLI, () -> true);
  private final PreVoteOrder b = new PreVoteOrder("b", 25 * MILLI, () -> true);

  private long candidatesAfterCrossingAt(long nanos) {
    a.asked(5, nanos);
    b.asked(5, nanos);
    a.granted("b", 5, nanos + 100 * MILLI);
    b.granted("a", 5, nanos + 100 * MILLI);
    return Stream.of(a, b).filter(each -> !each.ignores(5, nanos, nanos + 200 * MILLI)).count();
  }

  @Test
  void onlyOneStands() {
    assertThat(candidatesAfterCrossingAt(0)).isOne();
    assertThat(b.ignores(5, 300 * MILLI, 400 * MILLI)).as("if a cannot win").isFalse();
  }

  @Test
  void aVoterLetsNoOtherStandUntilTheWinnerHasHadTimeToBeHeard() {
    long timeout = 100 * MILLI;
    assertThat(a.awaitsWinner("b", timeout, 0)).isFalse();
    a.voted("c", 800 * MILLI);
    assertThat(a.awaitsWinner("b", timeout, 899 * MILLI)).isTrue();
    assertThat(a.awaitsWinner("c", timeout, 801 * MILLI)).as("its own candidate").isFalse();
    assertThat(a.awaitsWinner("b", timeout, 900 * MILLI)).isFalse();
    a.heardLeader(810 * MILLI);
    assertThat(a.awaitsWinner("b", timeout, 811 * MILLI)).as("if that then crashes").isFalse();
  }

  @Test
  @KnownBug("slow-disks-delay-the-election")
  void onlyOneStandsAtASecondCrossingToo() {
    candidatesAfterCrossingAt(0);
    KnownBugs.demand(() -> assertThat(candidatesAfterCrossingAt(300 * MILLI)).isOne());
  }
}
