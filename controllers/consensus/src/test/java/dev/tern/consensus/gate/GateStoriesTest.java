package dev.tern.consensus.gate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.consensus.gate.GateWorld.Violation;
import dev.tern.consensus.gate.GateWorld.Weakness;
import java.util.List;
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
    var world = new GateWorld(0, members, weakness, false, _ -> new MemoryDisk());
    for (int round = 0; round < 4; round++) {
      world.names.forEach(name -> world.ask(name, world.peersOf(name).toArray(String[]::new)));
    }
    world.member("a").campaign();
    world.heal();
    world.member("a").sync();
    story.accept(world);
    world.heal();
    assertThat(world.wordsNeeded).isZero();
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
          world.member("a").gate.trust();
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

  private static GateWorld founded(int members, boolean mayLose) {
    var world = new GateWorld(0, members, Weakness.NONE, mayLose, _ -> new MemoryDisk());
    world.heal();
    return world;
  }

  /** Lets those that run do all they can. */
  private static void work(GateWorld world, String... candidates) {
    for (int round = 0; round < 30; round++) {
      world.work(candidates[round % candidates.length]);
    }
  }

  private static void lead(GateWorld world, String name) {
    world.running.values().forEach(ModelMember::stepDown);
    work(world, name);
    assertThat(world.member(name).leader).isTrue();
  }

  private static void losePower(GateWorld world) {
    for (String name : world.names) {
      world.stop(name);
      world.disks.get(name).loseNote();
    }
  }

  /** Member c has rebooted, so b's first round finds no majority that confirms the leader. */
  @Test
  void anEntryIsCommittedBetweenTwoAnswersOfTheSecondRound() {
    play(
        3,
        Weakness.NONE,
        world -> {
          world.member("a").propose();
          world.pass("ab", "ba");
          world.wires.dropFrom("a");
          world.reboot("b", true);
          world.reboot("c", false);
          world.ask("b", "a", "c", "c");
          world.ask("c", "a", "b", "a", "b");
          world.member("a").replicate("c");
          world.pass("ac", "ca");
          world.stop("a");
          world.start("a");
          world.ask("b", "a");
          world.member("a").campaign();
          world.pass("ab", "ba");
        });
  }

  @Test
  void oneWipedMemberCannotConfirmADeposedLeaderToAnother() {
    play(
        5,
        Weakness.NONE,
        world -> {
          world.member("e").campaign();
          for (int round = 0; round < 4; round++) {
            world.pass("eb", "ec", "be", "ce");
            world.member("e").sync();
          }
          world.wires.dropFrom("e");
          world.reboot("b", true);
          world.reboot("c", true);
          world.ask("b", "a", "c", "d");
          world.member("a").propose();
          world.member("a").sync();
          world.pass("ab", "ad", "ba", "da");
        });
  }

  @Test
  void aMemberThatMissedTheGrowthMeetsTwoEmptyOnes() {
    GateWorld world = founded(3, false);
    lead(world, "a");
    world.stop("c");
    world.list(GateWorld.MACHINES);
    world.start("d");
    world.start("e");
    work(world, "a");
    for (int size = 4; size <= 5; size++) {
      world.member("a").change(GateWorld.MACHINES.subList(0, size));
      work(world, "a");
    }
    assertThat(world.history.newest().getLast().voters().current()).hasSize(5);
    losePower(world);
    world.reboot("a", true);
    world.reboot("b", true);
    world.start("c");
    work(world, "c");
    world.heal();
  }

  @Test
  void nobodyWaitsForAMachineThatOnlyARunningMembersOldFileNames() {
    GateWorld world = founded(4, false);
    lead(world, "a");
    world.member("a").change(List.of("a", "b", "c"));
    work(world, "a");
    world.stop("d");
    world.list(List.of("a", "b", "c"));
    world.member("a").stepDown();
    world.reboot("b", false);
    world.reboot("c", false);
    lead(world, "a");
  }

  @Test
  void aLeaderThatRemovedItselfHasTheBestLogAndCannotStand() {
    GateWorld world = founded(4, false);
    lead(world, "a");
    world.member("a").change(List.of("b", "c", "d"));
    world.pass("ab", "ac", "ad", "ba", "ca", "da");
    world.member("a").sync();
    world.wires.dropFrom("a");
    losePower(world);
    world.heal();
    assertThat(world.history.newest().getLast().voters().current()).doesNotContain("a");
  }

  /** The best log ends in a change that was never committed, and the old members saved on. */
  @Test
  void mostOfTheFormerMembersForget() {
    GateWorld world = founded(3, true);
    lead(world, "a");
    world.list(List.of("a", "b", "c", "d"));
    world.start("d");
    world.member("a").change(world.listed());
    world.member("a").sync();
    world.stop("a");
    world.member("b").campaign();
    for (int round = 0; round < 4; round++) {
      world.pass("bc", "cb");
      world.member("b").sync();
    }
    world.ask("d", "b", "c");
    world.act("d", member -> member.disk.madeUp());
    losePower(world);
    world.reboot("b", true);
    world.reboot("c", true);
    world.disks.get("d").open();
    world.disks.get("d").saveLog(world.disks.get("a").open().subList(0, 2));
    world.heal();
    assertThat(world.history.losses()).isOne();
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
