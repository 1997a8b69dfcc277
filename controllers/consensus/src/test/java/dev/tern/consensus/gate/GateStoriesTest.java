package dev.tern.consensus.gate;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.consensus.gate.GateWorld.Violation;
import dev.tern.consensus.gate.GateWorld.Weakness;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * For each safeguard, an order of events that loses a committed entry without it. Member a leads at
 * the start of each; "ab" is the link from a to b.
 */
class GateStoriesTest {
  private static void tell(int members, Weakness needed, Consumer<GateWorld> story) {
    assertThatThrownBy(() -> play(members, needed, story))
        .isInstanceOf(Violation.class)
        .hasMessageContaining("committed entry");
    play(members, Weakness.NONE, story);
  }

  private static void play(int members, Weakness weakness, Consumer<GateWorld> story) {
    var world = new GateWorld(0, members, weakness);
    for (int round = 0; round < 2; round++) {
      world.names.forEach(name -> world.ask(name, world.peersOf(name).toArray(String[]::new)));
    }
    world.member("a").campaign();
    world.heal();
    world.member("a").sync();
    story.accept(world);
    world.heal();
  }

  @Test
  void aWipedMemberHelpsElectOneThatLacksAnEntry() {
    tell(
        3,
        Weakness.NO_GATE,
        world -> {
          world.member("a").propose();
          world.member("a").sync();
          world.pass("ab", "ba");
          world.reboot("b", true);
          world.ask("b", "c", "c");
          world.member("c").campaign();
          world.pass("cb", "bc");
        });
  }

  @Test
  void aWipedMemberForgetsItsTermAndHelpsADeposedLeader() {
    tell(
        3,
        Weakness.KEEPS_OLD_TERM,
        world -> {
          world.member("c").campaign();
          world.pass("cb", "bc");
          world.member("c").sync();
          world.pass("cb", "bc");
          world.reboot("b", true);
          world.ask("b", "a", "c", "a", "c");
          world.member("a").propose();
          world.member("a").sync();
          world.pass("ab", "ba");
        });
  }

  @Test
  void anEntryIsCommittedBetweenTwoAnswers() {
    tell(
        3,
        Weakness.ONE_ROUND,
        world -> {
          world.member("a").propose();
          world.pass("ab", "ba");
          world.reboot("b", true);
          world.ask("b", "c");
          world.pass("ac", "ca");
          world.reboot("a", false);
          world.ask("b", "a");
          world.member("a").gate.trust(0);
          world.member("a").campaign();
          world.pass("ab", "ba");
        });
  }

  @Test
  void theLeaderCommitsOnAnOldAcknowledgementOnceItsOwnDiskIsDone() {
    tell(
        3,
        Weakness.REPORTS_ONLY_DISK,
        world -> {
          world.member("a").propose();
          world.pass("ab", "ba");
          world.reboot("b", true);
          world.ask("b", "a", "c");
          world.member("a").sync();
          world.member("c").campaign();
          world.pass("cb", "bc");
        });
  }

  @Test
  void aFloorThatNoLogReachesAnyMoreDoesNotStopElections() {
    play(
        3,
        Weakness.NONE,
        world -> {
          world.member("a").propose();
          world.reboot("b", false);
          world.reboot("c", false);
          world.pass("ab", "ac");
          world.ask("b", "a", "c", "a", "c");
          world.ask("c", "a", "b", "a", "b");
          world.reboot("a", false);
        });
  }

  @Test
  void aForgottenVoteCompletesAMajorityAmongFive() {
    tell(
        5,
        Weakness.COUNTS_VOTES_AT_ONCE,
        world -> {
          world.member("e").campaign();
          world.pass("eb", "be");
          world.reboot("b", true);
          world.ask("b", "a", "c", "d");
          world.member("a").propose();
          world.member("a").sync();
          world.pass("ab", "ba", "ac", "ca");
          world.pass("ed", "de", "eb", "be");
        });
  }
}
