package dev.tern.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HandoverTest {
  private static final long TICK = 25_000_000;

  private String nearer = "";
  private final Handover handover = new Handover(TICK, name -> name.equals(nearer), 0);
  private List<String> heirs = List.of("a", "b", "c");
  private long step;

  /** Members a, b and c each make one tick in so many. Returns whom a asked to lead. */
  private List<String> run(int ticks, int a, int b, int c) {
    List<String> asked = new ArrayList<>();
    for (int i = 0; i < ticks; i++) {
      step++;
      if (step % b == 0) {
        handover.pinged("b");
      }
      if (step % c == 0) {
        handover.pinged("c");
      }
      String heir = step % a == 0 ? handover.tick(heirs, false, step * TICK) : null;
      if (heir != null) {
        asked.add(heir);
      }
    }
    return asked;
  }

  @Test
  void aLeaderThatRunsInSnatchesAsksTheQuickestPeerWithinASecond() {
    assertThat(run(400, 1, 1, 1)).isEmpty();
    assertThat(run(40, 4, 2, 1)).containsExactly("c");
  }

  @Test
  void nobodyMovesWhenAllAreStarvedOrOnlyAFollowerIs() {
    assertThat(run(400, 4, 3, 4)).isEmpty();
    assertThat(run(400, 1, 1, 8)).isEmpty();
  }

  @Test
  void pingsThatArriveInABurstDoNotUnseatASteadyLeader() {
    for (int i = 0; i < 1000; i++) {
      handover.pinged("b");
    }
    assertThat(run(400, 1, 1, 1)).isEmpty();
  }

  @Test
  void aLeaderThatIsLeftInItsPostAsksAgainEveryTenSeconds() {
    assertThat(run(1000, 4, 1, 4)).containsExactly("b", "b", "b");
  }

  @Test
  void aMemberIsOutpacedWhileItKeepsStallingButNotForOnePause() {
    run(400, 1, 1, 1);
    step += 200;
    for (int i = 0; i < 200; i++) {
      handover.pinged("b");
    }
    for (int i = 0; i < 40; i++) {
      run(1, 1, 1, 1);
      assertThat(handover.outpacedBy("b")).isFalse();
    }
    run(80, 4, 1, 4);
    assertThat(handover.outpacedBy("b")).isTrue();
    assertThat(handover.outpacedBy("c")).isFalse();
    run(40, 1, 1, 1);
    assertThat(handover.outpacedBy("b")).isFalse();
  }

  @Test
  void oneStallOfTheLeaderMovesNothing() {
    run(400, 1, 1, 1);
    assertThat(run(16, 16, 1, 1)).isEmpty();
    assertThat(run(400, 1, 1, 1)).isEmpty();
  }

  @Test
  void aNearerPeerIsAskedUnlessItStalls() {
    nearer = "c";
    assertThat(run(160, 1, 1, 2)).isEmpty();
    assertThat(run(40, 1, 1, 1)).containsExactly("c");
  }

  @Test
  void onlyAMemberIsAsked() {
    heirs = List.of("a", "c");
    assertThat(run(400, 4, 1, 4)).isEmpty();
  }
}
