package dev.tern.node.map;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Layers;
import dev.tern.node.Member;
import dev.tern.node.Wire;
import dev.tern.node.sim.Seeds;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlannerTest {
  private static final long STEP_NANOS = 500_000_000;

  /** Nodes that do at once what a map says, while they are up. */
  private static final class Farm {
    private static final class Life {
      boolean up = true;
      long since = -1000 * STEP_NANOS;
      int absences;
      int rules = 6;
      WorkState work = WorkState.DELIVERING;
      WorkState said = work;
      long saidSince = since;

      /** How long it takes to say that it has a new map. */
      long lateNanos;

      /** How long it takes to find that it reaches no switch, once it holds a shard. */
      long dialingNanos;

      long idleAt;

      /** Since when one of two input controllers has not heard it, or -1. */
      long halfHeardSince = -1;
    }

    final Map<String, Life> lives = new HashMap<>();
    IntToDoubleFunction costs = _ -> Planner.IDLE_COST;
    ShardMap map;
    long now;
    long changedAt;

    /** How often a node has had to load a shard. */
    int loads;

    /** A chassis node's name, for each time that it has had to load a feed. */
    final List<String> feeds = new ArrayList<>();

    Farm(String logical, String chassis) {
      map = ShardMap.of(Layers.file("a", logical, chassis));
    }

    Life life(String name) {
      return lives.computeIfAbsent(name, _ -> new Life());
    }

    void set(boolean up, String... names) {
      for (String name : names) {
        Life life = life(name);
        if (life.up != up) {
          life.absences += up ? 1 : 0;
          life.up = up;
          life.since = now;
        }
      }
    }

    String[] zone(String zone) {
      return map.nodes().stream()
          .map(ShardMap.Node::name)
          .filter(it -> zoneOf(it).equals(zone))
          .toArray(String[]::new);
    }

    String zoneOf(String name) {
      return map.node(name).orElseThrow().member().zoneOrHost();
    }

    void add(Layer layer, String name, String zone) {
      map = map.with(new ShardMap.Node(new Member(name, name, 1000, zone), layer, false, false));
    }

    void drain(String name) {
      map = map.with(map.node(name).orElseThrow().draining(true));
    }

    /** Either of the two input controllers may be the one that plans. */
    private Attendance merged(String name) {
      Attendance whole = attendance(name);
      if (life(name).halfHeardSince < 0) {
        return whole;
      }
      long silent = Math.max(whole.silentNanos(), now - life(name).halfHeardSince);
      var half = new Attendance(silent, 0, silent, whole.absences() + 1, Readiness.COLD, 0);
      return now / STEP_NANOS % 2 == 0 ? half.and(whole) : whole.and(half);
    }

    private Attendance attendance(String name) {
      Life life = life(name);
      Layer layer = map.node(name).orElseThrow().layer();
      Set<Integer> wanted = map.wanted(layer, name);
      // A chassis node dials no switch for a shard that it only loads.
      boolean untried =
          layer == Layer.CHASSIS
              && life.work == WorkState.BLOCKED
              && map.held(layer, name).isEmpty();
      life.idleAt = untried ? now : life.idleAt;
      WorkState tried = now - life.idleAt < life.dialingNanos ? WorkState.FED : life.work;
      WorkState says = wanted.isEmpty() || untried ? WorkState.UNKNOWN : tried;
      if (life.up && says != life.said) {
        if (says == WorkState.UNKNOWN && life.said != WorkState.DELIVERING) {
          life.absences++;
          life.since = now - 1;
        }
        life.said = says;
        life.saidSince = now;
      }
      return life.up
          ? new Attendance(
              0,
              now - life.since,
              0,
              life.absences,
              new Readiness(
                  map.number() - (now - changedAt < life.lateNanos ? 1 : 0),
                  says == WorkState.STARVED ? Set.of() : wanted,
                  map.yielding(layer, name),
                  life.rules,
                  says),
              now - Math.max(life.since, life.saidSince))
          : new Attendance(now - life.since, 0, now - life.since, life.absences, Readiness.COLD, 0);
    }

    void run(double seconds) {
      for (long end = now + (long) (seconds * 1e9); now < end; ) {
        now += STEP_NANOS;
        ShardMap next = Planner.next(map, now - changedAt, this::merged, costs);
        if (!next.equals(map)) {
          judge(next);
          map = next;
          changedAt = now;
        }
      }
    }

    private void judge(ShardMap next) {
      assertThat(next.number()).isEqualTo(map.number() + 1);
      assertThat(
              MapCodec.read(Unpooled.wrappedBuffer(Wire.toBytes(out -> MapCodec.write(out, next)))))
          .isEqualTo(next);
      next.nodes(Layer.CHASSIS).stream()
          .map(ShardMap.Node::name)
          .filter(it -> !map.wanted(Layer.CHASSIS, it).containsAll(next.wanted(Layer.CHASSIS, it)))
          .forEach(feeds::add);
      for (Layer layer : Layer.values()) {
        assertThat(next.nodes(layer))
            .filteredOn(node -> !next.inherited(layer, node.name()).isEmpty())
            .hasSizeLessThanOrEqualTo(ReplicaMoves.MOST_HEIRS);
        for (int shard = 0; shard < map.shards(layer).size(); shard++) {
          ShardNodes before = map.shards(layer).get(shard);
          ShardNodes after = next.shards(layer).get(shard);
          loads += (int) after.all().stream().filter(it -> !before.all().contains(it)).count();
          if (before.holders().stream().anyMatch(name -> life(name).up && !works(name))) {
            // Beside a stalled twin, only an heir can carry on.
            assertThat(
                    living(before).isEmpty()
                        || living(after).stream().anyMatch(before.all()::contains))
                .as("a loaded copy stays")
                .isTrue();
          } else if (!living(before).isEmpty()) {
            assertThat(living(after))
                .as("a loaded replica stays")
                .containsAnyElementsOf(living(before));
          }
        }
      }
    }

    List<String> living(ShardNodes copies) {
      return copies.holders().stream().filter(this::works).toList();
    }

    boolean works(String name) {
      return life(name).up && life(name).work == WorkState.DELIVERING;
    }

    List<List<String>> living() {
      return Stream.of(map.logical(), map.chassis())
          .flatMap(List::stream)
          .map(this::living)
          .toList();
    }

    List<String> staying(Layer layer) {
      return map.nodes(layer).stream()
          .filter(it -> !it.draining() && life(it.name()).up)
          .map(ShardMap.Node::name)
          .toList();
    }

    /** Whether the others that work have room for two replicas of each shard. */
    boolean canSpare(Layer layer, String name) {
      long others = staying(layer).stream().filter(it -> works(it) && !it.equals(name)).count();
      return others >= 2 && Healing.MOST_FOR_TWINS * others > map.nodes(layer).size();
    }

    boolean hasFullNode(Layer layer) {
      var board = new PlacementDraft(map, layer, this::merged, costs);
      return !board.hands().stream().allMatch(board::hasRoom);
    }

    int unevenness(Layer layer) {
      IntSummaryStatistics places =
          staying(layer).stream()
              .mapToInt(name -> map.held(layer, name).size())
              .summaryStatistics();
      return places.getMax() - places.getMin();
    }

    void assertWhole() {
      assertThat(living())
          .allMatch(pair -> pair.stream().map(this::zoneOf).distinct().count() == 2);
    }
  }

  private final Farm farm = new Farm("abcabc", "abcabcabc");

  @Test
  void aNewClusterOfEvenZonesMovesNothing() {
    for (String zones :
        List.of("a", "aa", "aaa", "aaaa", "aaaaaaaa", "ab", "abab", "abc", "abc".repeat(8))) {
      var fresh = new Farm(zones, zones);
      fresh.run(2);
      assertThat(fresh.map.number()).as(zones).isZero();
    }
  }

  @Test
  void aLostZoneIsReplacedAfterHalfAMinuteAndGetsItsShareBack() {
    farm.set(false, farm.zone("a"));
    farm.run(29);
    assertThat(farm.loads).isZero();
    farm.run(1);
    farm.assertWhole();
    assertThat(farm.loads).isEqualTo(2 * farm.living().size() / 3);

    farm.set(true, farm.zone("a"));
    farm.run(40);
    farm.assertWhole();
    assertThat(farm.unevenness(Layer.LOGICAL)).isZero();
    assertThat(farm.unevenness(Layer.CHASSIS)).isLessThanOrEqualTo(2);
  }

  @Test
  void aZoneWhoseNodesGoAndComeAMomentApartCostsEachNodeOneFeed() {
    var region = new Farm("abcabc", "abc".repeat(8));
    Stream.of("chassis-1", "chassis-5", "chassis-8")
        .forEach(name -> region.life(name).lateNanos = 2 * STEP_NANOS);
    for (boolean up : List.of(false, true)) {
      region.feeds.clear();
      region.set(up, "chassis-0", "chassis-3");
      region.run(0.5);
      region.set(up, region.zone("a"));
      region.run(60);
      region.assertWhole();
      assertThat(region.feeds).doesNotHaveDuplicates().hasSize(up ? 8 : 16);
      assertThat(region.unevenness(Layer.CHASSIS)).isZero();
    }
  }

  @Test
  void aShardWithNoReplicaGetsOneInASecondUntilOneNodeOfEachLayerIsLeft() {
    for (int node = 8; node > 0; node--) {
      farm.set(false, "chassis-" + node, "logical-" + node);
      farm.run(1);
      assertThat(farm.living()).noneMatch(List::isEmpty);
      farm.run(19);
    }
  }

  @Test
  void theFirstNodeBackFromAGeneralRestartDoesNotGetEverything() {
    Stream.of("a", "b", "c").forEach(zone -> farm.set(false, farm.zone(zone)));
    farm.run(100);
    for (String zone : List.of("a", "b", "c")) {
      farm.set(true, farm.zone(zone));
      farm.run(2);
    }
    assertThat(farm.loads).isZero();
  }

  @Test
  void aLoneSurvivorOfManyIsNotGivenMoreThanItCouldHold() {
    var large = new Farm("ab", "abc".repeat(20));
    int before = large.map.held(Layer.CHASSIS, "chassis-0").size();
    large.set(false, large.staying(Layer.CHASSIS).stream().skip(1).toArray(String[]::new));
    large.run(2);
    assertThat(large.map.held(Layer.CHASSIS, "chassis-0")).hasSize(8 * before);
  }

  @Test
  void anAddedNodeLoadsItsShareAndADrainedOneCostsNoMoreThanItHad() {
    farm.add(Layer.CHASSIS, "new", "a");
    farm.run(5);
    int share = farm.map.held(Layer.CHASSIS, "new").size();
    assertThat(share).isGreaterThanOrEqualTo(2 * farm.map.chassis().size() / 10 - 1);
    assertThat(farm.loads).isEqualTo(share);

    farm.drain("new");
    farm.run(10);
    assertThat(farm.map.wanted(Layer.CHASSIS, "new")).isEmpty();
    assertThat(farm.loads).isLessThanOrEqualTo(2 * share + 2);
    farm.assertWhole();
  }

  @Test
  void twoNodesShareTheLeadAgainAfterOneWasDrained() {
    var pair = new Farm("ab", "ab");
    pair.drain("chassis-0");
    pair.run(2);
    assertThat(pair.map.wanted(Layer.CHASSIS, "chassis-0")).isEmpty();
    pair.map = pair.map.with(Layer.CHASSIS, 0, new ShardNodes("chassis-1", null, null));
    pair.add(Layer.CHASSIS, "new", "a");
    pair.run(2);
    assertThat(pair.map.chassis())
        .map(ShardNodes::first)
        .containsExactlyInAnyOrder("new", "chassis-1");
  }

  @Test
  void aNodeThatFlapsCausesFewMovesAndThenNone() {
    Seeds.play(
        8,
        seed -> {
          var random = new Random(seed * 7919);
          var small = new Farm("abca", "abca");
          double down = 1 + random.nextInt(60);
          double up = 1 + random.nextInt(60);
          small.run(10);
          small.loads = 0;
          int share = small.map.held(Layer.CHASSIS, "chassis-1").size();
          int early = 0;
          for (int flap = 0; flap < 12; flap++) {
            early = flap == 6 ? small.loads : early;
            small.set(false, "chassis-1");
            small.run(down);
            small.set(true, "chassis-1");
            small.run(up);
          }
          assertThat(small.loads).isEqualTo(early).isLessThanOrEqualTo(8 * share);
        });
  }

  @Test
  void aLostNodeIsReplacedWithinAMinuteThoughAllOthersWereOftenAway() {
    for (int restart = 0; restart < 6; restart++) {
      for (boolean up : List.of(false, true)) {
        Stream.of("a", "b", "c").forEach(zone -> farm.set(up, farm.zone(zone)));
        farm.run(2);
      }
    }
    farm.set(false, "logical-0", "chassis-0");
    farm.run(40);
    farm.assertWhole();
  }

  @Test
  void aHotShardEndsUpAloneOnItsNodesAndAWaveringLoadMovesNothing() {
    var random = new Random(1);
    double[] costs = new double[6];
    farm.costs = shard -> costs[shard];
    for (int second = 0; second < 200; second++) {
      for (int shard = 0; shard < costs.length; shard++) {
        costs[shard] = ((shard == 0 && second >= 100) ? 8 : 1) * random.nextDouble(0.8, 1.2);
      }
      farm.run(1);
      assertThat(farm.loads).isLessThanOrEqualTo(second < 100 ? 0 : 4);
    }
    assertThat(farm.map.logical().getFirst().holders())
        .allMatch(name -> farm.map.held(Layer.LOGICAL, name).size() == 1);
  }

  @Test
  void logicalShardsDoubleOnceANodeWouldHaveNoneOrCannotRelieveABusyOne() {
    var small = new Farm("abc", "abc");
    for (int node = 3; node < 7; node++) {
      assertThat(small.map.logical()).hasSize(3);
      small.add(Layer.LOGICAL, "new-" + node, "" + "abc".charAt(node % 3));
      small.run(10);
    }
    assertThat(small.map.logical()).hasSize(6);
    assertThat(small.unevenness(Layer.LOGICAL)).isOne();

    small.costs = shard -> shard == 0 ? 0.9 : 0.2;
    small.run(100);
    assertThat(small.map.logical()).as("one hot tenant doubles them only once").hasSize(12);
    small.assertWhole();
  }

  @Test
  void aNodeOfOtherRulesInheritsNothing() {
    for (Layer layer : Layer.values()) {
      farm.add(layer, "newer-" + layer, "a");
      farm.life("newer-" + layer).rules++;
    }
    farm.run(10);
    farm.set(false, farm.zone("b"));
    farm.set(false, farm.zone("c"));
    farm.run(40);
    assertThat(farm.living()).noneMatch(List::isEmpty);
    assertThat(Layer.values()).allMatch(it -> farm.map.wanted(it, "newer-" + it).isEmpty());
  }

  @Test
  void afterAnyHistoryItComesToRestWithTwinsApartAndDrainedNodesEmpty() {
    Seeds.play(
        40,
        seed -> {
          var random = new Random(seed * 7919);
          String zones = "abcab".substring(0, 1 + random.nextInt(5));
          var any = new Farm(zones, zones);
          for (int event = 0; event < 25; event++) {
            Layer layer = random.nextBoolean() ? Layer.LOGICAL : Layer.CHASSIS;
            List<ShardMap.Node> nodes = any.map.nodes(layer);
            String name = nodes.get(random.nextInt(nodes.size())).name();
            switch (random.nextInt(6)) {
              case 0 -> any.add(layer, "new-" + event, "" + "abc".charAt(random.nextInt(3)));
              case 1 -> {
                if (nodes.stream().filter(it -> !it.draining()).count() > 1) {
                  any.drain(name);
                }
              }
              default -> any.set(!any.life(name).up, name);
            }
            any.run(random.nextBoolean() ? 0.5 : random.nextInt(40));
          }
          any.set(true, any.lives.keySet().toArray(String[]::new));
          any.now += 4000 * STEP_NANOS;
          any.run(60);
          ShardMap rested = any.map;
          any.run(2);
          assertThat(any.map).isEqualTo(rested);
          for (Layer layer : Layer.values()) {
            List<String> staying = any.staying(layer);
            long spread = Math.min(2, staying.stream().map(any::zoneOf).distinct().count());
            for (ShardNodes copies : rested.shards(layer)) {
              assertThat(copies.all()).isSubsetOf(staying).hasSize(Math.min(2, staying.size()));
              assertThat(copies.holders().stream().map(any::zoneOf).distinct())
                  .hasSize((int) spread);
            }
          }
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"STARVED", "BLOCKED"})
  void stalledTwinsAreReplacedAndThenTriedEverLessOften(WorkState fault) {
    var four = new Farm("aa", "aaaa");
    four.life("chassis-0").work = fault;
    four.life("chassis-1").work = fault;
    four.run(8);
    assertThat(four.living()).noneMatch(List::isEmpty);
    four.run(28);
    assertThat(four.living()).allMatch(pair -> pair.size() == 2);
    int tries = 0;
    for (int second = 0; second < 1400; second++) {
      boolean idle = four.map.wanted(Layer.CHASSIS, "chassis-0").isEmpty();
      four.run(1);
      tries += idle && !four.map.wanted(Layer.CHASSIS, "chassis-0").isEmpty() ? 1 : 0;
      assertThat(four.living()).noneMatch(List::isEmpty);
    }
    assertThat(tries).isBetween(1, 7);
  }

  @ParameterizedTest
  @EnumSource(names = {"STARVED", "BLOCKED"})
  void aFaultOfAWholeLayerMovesNothingThoughItsNodesRecoverOneByOne(WorkState fault) {
    farm.staying(Layer.CHASSIS).forEach(name -> farm.life(name).work = fault);
    farm.run(100);
    for (String name : farm.staying(Layer.CHASSIS)) {
      farm.life(name).work = WorkState.DELIVERING;
      farm.run(0.5);
    }
    assertThat(farm.map.number()).isZero();
  }

  @Test
  void aStalledNodeGetsNoOrphanAndHoldsUpNoDrain() {
    var five = new Farm("aa", "aaaaaa");
    five.drain("chassis-0");
    five.run(0.5);
    String heir =
        five.map.chassis().stream()
            .flatMap(it -> Stream.ofNullable(it.move()))
            .findAny()
            .orElseThrow()
            .heir();
    five.life(heir).work = WorkState.STARVED;
    five.run(20);
    assertThat(five.map.wanted(Layer.CHASSIS, "chassis-0")).isEmpty();

    var four = new Farm("aa", "aaaa");
    four.life("chassis-2").work = WorkState.STARVED;
    four.run(2);
    var before = four.map.wanted(Layer.CHASSIS, "chassis-2");
    four.set(false, "chassis-0", "chassis-1");
    four.run(9);
    assertThat(four.map.wanted(Layer.CHASSIS, "chassis-2")).isSubsetOf(before);
    assertThat(four.living()).noneMatch(List::isEmpty);
  }

  @Test
  void aDrainLeavesNoShardToAStalledOrDeadTwinAlone() {
    var pair = new Farm("ab", "ab");
    pair.life("chassis-1").work = WorkState.BLOCKED;
    pair.set(false, "logical-1");
    pair.run(1);
    pair.drain("chassis-0");
    pair.drain("logical-0");
    pair.run(40);
    pair.set(false, "logical-0");
    pair.run(2);
    pair.set(true, "logical-0");
    assertThat(pair.living()).noneMatch(List::isEmpty);
  }

  @Test
  void twinsShareAZoneIfTheOtherZonesLastNodeIsFull() {
    var two = new Farm("ab", "abababab");
    two.set(false, "chassis-0", "chassis-2", "chassis-4");
    two.run(35);
    assertThat(two.living()).allMatch(pair -> pair.size() == 2);
  }

  @Test
  void besideAnyDeadAndStarvedNodesEachShardEndsWithTwoThatWork() {
    Seeds.play(
        40,
        seed -> {
          var random = new Random(seed * 7919);
          String zones =
              random
                  .ints(4 + random.nextInt(3), 0, 3)
                  .mapToObj(it -> "" + "abc".charAt(it))
                  .reduce("", String::concat);
          var any = new Farm("ab", zones);
          for (int node = 2; node < zones.length(); node++) {
            switch (random.nextInt(4)) {
              case 0 -> any.set(false, "chassis-" + node);
              case 1 -> any.life("chassis-" + node).work = WorkState.STARVED;
              case 2 -> any.drain("chassis-" + node);
              default -> {}
            }
            any.run(random.nextInt(20) / 2.0);
          }
          any.run(60);
          for (int second = 0; second < 100; second++) {
            assertThat(any.living())
                .as("%d s into %s", second, any.map)
                .allMatch(pair -> pair.size() == 2);
            any.run(1);
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void besideStuckFullAndHalfHeardNodesItComesToRestWithTwoWorkingReplicasOfEachShard(Layer layer) {
    var withFullNodes = new AtomicInteger();
    Seeds.play(
        12,
        seed -> {
          var random = new Random(seed * 7919);
          String zones = "abc".substring(0, 2 + random.nextInt(2)).repeat(2 + random.nextInt(3));
          var any = layer == Layer.LOGICAL ? new Farm(zones, "ab") : new Farm("ab", zones);
          for (ShardMap.Node node : any.map.nodes(layer)) {
            String name = node.name();
            any.life(name).halfHeardSince = random.nextInt(3) == 0 ? any.now : -1;
            // Most faults hit one zone, so that its last node fills up.
            int odds = any.zoneOf(name).equals("a") ? 8 : 2;
            if (random.nextInt(10) < odds && any.canSpare(layer, name)) {
              switch (random.nextInt(3)) {
                case 0 -> any.set(false, name);
                case 1 -> any.life(name).work = WorkState.STARVED;
                default -> any.life(name).work = WorkState.BLOCKED;
              }
            }
            any.run(random.nextInt(20) / 2.0);
          }
          any.run(90);
          long longestRest = 0;
          // Only a holder can show that it is still cut from the switches.
          boolean triesHolders =
              any.staying(Layer.CHASSIS).stream()
                  .anyMatch(it -> any.life(it).work == WorkState.BLOCKED);
          for (int second = 0; second < 400; second++) {
            int least = triesHolders && any.now - any.changedAt < 20 * STEP_NANOS ? 1 : 2;
            assertThat(any.living())
                .as("%d s into %s", second, any.map)
                .allMatch(pair -> pair.size() >= least);
            any.run(1);
            longestRest = Math.max(longestRest, any.now - any.changedAt);
          }
          assertThat(longestRest)
              .as("stuck nodes are tried seldom")
              .isGreaterThan(120 * STEP_NANOS);
          withFullNodes.addAndGet(any.hasFullNode(layer) ? 1 : 0);
        });
    assertThat(withFullNodes).as("runs with a full node").hasPositiveValue();
  }

  @Test
  void nodesThatOnlyOneInputControllerHearsKeepTheirShards() {
    farm.map.nodes().forEach(node -> farm.life(node.name()).halfHeardSince = 0);
    Stream.of(farm.zone("a")).forEach(name -> farm.life(name).halfHeardSince = -1);
    farm.run(100);
    assertThat(farm.map.number()).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.5, 1, 1.5, 2, 3})
  void newChassisNodesThatReachNoSwitchNeverGetBothPlacesOfAShard(double secondsApart) {
    var pair = new Farm("ab", "ab");
    for (String name : List.of("deaf-0", "deaf-1")) {
      pair.add(Layer.CHASSIS, name, name);
      pair.life(name).work = WorkState.BLOCKED;
      pair.life(name).dialingNanos = 6 * STEP_NANOS;
      pair.run(secondsApart);
    }
    for (int step = 0; step < 400; step++) {
      pair.run(0.5);
      assertThat(pair.map.chassis())
          .allMatch(shard -> shard.holders().stream().anyMatch(it -> it.startsWith("chassis")));
    }
  }

  @Test
  void aLogicalNodeThatNoChassisNodeReachesTakesNoWorkingReplicasPlace() {
    var three = new Farm("abc", "ab");
    three.life("logical-0").work = WorkState.BLOCKED;
    three.run(35);
    for (int second = 0; second < 100; second++) {
      three.assertWhole();
      three.run(1);
    }
    three.life("logical-0").work = WorkState.DELIVERING;
    three.run(200);
    assertThat(three.unevenness(Layer.LOGICAL)).isZero();
  }
}
