package dev.tern.chassis;

import static dev.tern.node.map.Layer.CHASSIS;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.model.ModelSwitch;
import dev.tern.node.map.ShardNodes;
import dev.tern.node.map.ShardNodes.Move;
import dev.tern.node.map.WorkState;
import dev.tern.node.sim.Seeds;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two shards of 20 switches start on chassis-0 and chassis-1, and maps move them. */
class MovingShardsTest {
  private static final String NEW = "chassis-2";
  private static final Duration CALM = ofMillis(25);

  @Test
  void plannedMovesReadNoTableAndSlowNoChange() {
    Seeds.play(
        3,
        seed -> {
          var story = new TwinStory(seed, 40, 4);
          story.bed.add(NEW);
          move(story, 0, true, NEW);
          move(story, 1, false, NEW);
          move(story, 1, true, "chassis-0");
          playCalmly(story, () -> story.bed.served("chassis-0", true) == 20);

          assertThat(story.bed.served(NEW, true)).isEqualTo(20);
          assertThat(story.play(ofSeconds(11), ofMillis(100)).getLast())
              .as("while chassis-1 swaps to a smaller feed")
              .isLessThan(CALM);
          assertThat(story.dumps()).isZero();
          assertThat(story.overtaken())
              .as("bundles that crossed one of 80 handovers")
              .isLessThan(10);
        });
  }

  private static void move(TwinStory story, int shard, boolean first, String heir) {
    Bed bed = story.bed;
    ShardNodes before = bed.map.chassis().get(shard);
    bed.place(shard, before.with(new Move(heir, first, false)));
    playCalmly(story, () -> bed.readiness(heir).loaded().contains(shard));
    bed.place(shard, before.with(new Move(heir, first, true)));
    playCalmly(story, () -> bed.readiness(before.at(first)).yielded().contains(shard));
    bed.place(shard, before.with(first, heir));
  }

  private static void playCalmly(TwinStory story, BooleanSupplier until) {
    for (int looks = 0; !until.getAsBoolean(); looks++) {
      assertThat(looks).as("tenths of a second").isLessThan(40);
      assertThat(story.play(ofMillis(100), ofMillis(10)).getLast()).isLessThan(CALM);
    }
  }

  @Test
  void anHeirThatHasItsMapBeforeItsTwinLeavesTheSwitchesAlone() {
    var story = new TwinStory(1, 40, 4);
    Bed bed = story.bed;
    bed.add(NEW);
    bed.place(0, new ShardNodes("chassis-0", "chassis-1", new Move(NEW, false, false)));
    playCalmly(story, () -> bed.readiness(NEW).loaded().contains(0));

    var after = new ShardNodes("chassis-0", NEW, null);
    bed.posts.get(NEW).deliver(bed.map.with(CHASSIS, 0, after));
    story.play(ofMillis(200), ofMillis(10));
    bed.place(0, after);
    story.play(ofSeconds(2), ofMillis(10));

    assertThat(story.dumps()).isZero();
    assertThat(story.overtaken()).isZero();
  }

  @Test
  void twinsThatChangePlacesReadNoTable() {
    var story = new TwinStory(1, 40, 4);
    story.bed.place(0, new ShardNodes("chassis-1", "chassis-0", null));
    playCalmly(story, () -> story.bed.served("chassis-1", true) == 40);
    story.play(ofSeconds(2), ofMillis(50));

    assertThat(story.dumps()).isZero();
  }

  @Test
  void theHeirOfAnOrphanedShardReadsOnlyItsTablesAndNothingIsConfirmedBeforeThat() {
    Bed bed = withOnlyShardOneAlive();
    long group = bed.plug(1, 2, 7);
    assertThat(bed.waitFor(group, 1, ofSeconds(1)).installed()).isFalse();
    bed.place(0, new ShardNodes("chassis-0", "chassis-1", new Move(NEW, true, false)));
    assertThat(bed.waitFor(group, 1, ofSeconds(1)).installed()).as("while it only warms").isFalse();
    List<Integer> before = bed.machines.stream().map(ModelSwitch::fullDumps).toList();

    bed.place(0, new ShardNodes(NEW, null, null));

    assertThat(bed.install(group, 1)).isLessThan(ofMillis(500));
    bed.converge();
    for (int key = 1; key <= 40; key++) {
      assertThat(bed.machine(key).fullDumps() > before.get(key - 1))
          .as("switch %d was read", key)
          .isEqualTo(key % 2 == 0);
    }
  }

  @Test
  void anHeirDoesNotWaitLongForATwinThatIsDead() {
    Bed bed = withOnlyShardOneAlive();
    long group = bed.plug(1, 2, 7);
    bed.place(0, new ShardNodes(NEW, "chassis-1", null));

    assertThat(bed.install(group, 1)).isLessThan(ofSeconds(1));
  }

  @Test
  void aShardThatIsDroppedKeepsItsRulesAndConfirmsNothingMore() {
    Bed bed = new TwinStory(1, 40, 4).bed;
    bed.add(NEW);
    bed.hosts.get(NEW).kill();
    var rules = bed.machine(4).rules();
    bed.machine(2).host().pause();
    long unconfirmed = bed.plug(9, 2, 7);
    bed.world.run(ofSeconds(1));

    bed.place(0, new ShardNodes(NEW, null, null));

    assertThat(bed.waitFor(unconfirmed, 9, ofSeconds(12)).installed()).isFalse();
    assertThat(bed.waitFor(bed.plug(8, 4, 7), 8, ofSeconds(1)).installed()).isFalse();
    assertThat(bed.machine(4).rules()).isNotEmpty().isEqualTo(rules);
  }

  @Test
  void whenTwoFeedsDifferEverySwitchIsMadeToFitTheNewer() {
    Bed bed = withOnlyShardOneAlive();
    bed.cloud.ports.put(new Cloud.Slot(1, 7), 1);
    bed.commitUnheard();

    bed.place(0, new ShardNodes(NEW, null, null));

    bed.converge();
  }

  private static Bed withOnlyShardOneAlive() {
    Bed bed = new TwinStory(1, 40, 4).bed;
    bed.add(NEW);
    bed.place(1, new ShardNodes(NEW, null, null));
    bed.world.run(ofSeconds(3));
    bed.hosts.get("chassis-0").kill();
    bed.hosts.get("chassis-1").kill();
    return bed;
  }

  @Test
  void aNodeIsBlockedOnlyIfItsTwinShowsThatItsSwitchesLive() {
    Bed bed = new TwinStory(1, 4, 4).bed;
    IntStream.rangeClosed(1, 4).forEach(key -> bed.world.cut("chassis-0", "machine-" + key));
    bed.world.run(ofSeconds(30));
    assertThat(bed.readiness("chassis-0").work()).isEqualTo(WorkState.BLOCKED);
    bed.world.heal();
    bed.until(() -> bed.readiness("chassis-0").work() == WorkState.DELIVERING);
    IntStream.rangeClosed(1, 4).forEach(key -> bed.machine(key).kill());
    bed.world.run(ofSeconds(30));
    assertThat(bed.readiness("chassis-0").work()).isEqualTo(WorkState.FED);
  }
}
