package dev.tern.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Member;
import dev.tern.node.map.Layer;
import dev.tern.node.map.ShardMap;
import dev.tern.node.map.ShardNodes;
import dev.tern.node.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One seed's run on a cluster whose planner moves shards. */
final class MovingStory {
  /** Where a move stands. */
  enum Step {
    ANNOUNCED,
    LOADED,
    HANDING_OVER,
    MADE
  }

  enum Victim {
    GIVER,
    HEIR,
    TWIN,
    GIVER_AND_TWIN,
    LEADER,
    MAJORITY
  }

  private static final Duration HEALING = ofSeconds(3);

  private final Story story;
  private final SimulatedCluster cluster;
  private final CommittedLog log;
  private final SimWorld world;
  private final Random random;
  private boolean mayReload;

  MovingStory(long seed) {
    story = Story.planned(seed);
    cluster = story.cluster;
    log = cluster.log;
    world = cluster.world;
    random = world.random();
  }

  /** Nodes join and leave, and leaders change, among any faults. */
  void withAnyFaults() {
    story.playFaults(
        () -> {
          story.trickle(1);
          Layer layer = story.pick(List.of(Layer.values()));
          switch (random.nextInt(16)) {
            case 0 -> add(layer);
            case 1, 2 -> drain(story.pick(log.map.nodes(layer)), random.nextBoolean());
            case 3 -> log.leader = story.pick(cluster.file.inputs()).name();
            case 4, 5, 6 -> world.run(ofMillis(random.nextInt(1500)));
            default -> {}
          }
        });
    story.expectInstalled(ofSeconds(20));
  }

  /** Both replicas of a shard die, in one layer or in both. Then the rest do, one by one. */
  void withNodesDyingUntilOneOfEachLayerIsLeft() {
    begin();
    for (Layer layer :
        story.pick(
            List.of(List.of(Layer.CHASSIS), List.of(Layer.LOGICAL), List.of(Layer.values())))) {
      story.pick(log.map.shards(layer)).holders().forEach(this::kill);
    }
    expectChangesWithin(HEALING);
    var doomed = new ArrayList<String>();
    for (Layer layer : Layer.values()) {
      List<String> alive =
          log.map.nodes(layer).stream().map(ShardMap.Node::name).filter(this::lives).toList();
      doomed.addAll(alive);
      doomed.remove(story.pick(alive));
    }
    Collections.shuffle(doomed, random);
    for (String node : doomed) {
      kill(node);
      expectChangesWithin(HEALING);
    }
  }

  /**
   * A zone is killed, paused or cut off until its replicas have been replaced. Then it returns,
   * with the map that it had, and twins end up in different zones again.
   */
  void withAZoneAwayUntilItIsReplaced() {
    begin();
    String zone = story.pick(List.of("b", "c"));
    story.takeAwayZone(zone);
    expectChangesWithin(ofSeconds(2));
    world.run(ofSeconds(35));
    expectChangesWithin(ofSeconds(1));
    for (Layer layer : Layer.values()) {
      assertThat(settled(layer)).as("each %s shard has its replicas again", layer).isTrue();
    }

    story.away.clear();
    cluster.mend();
    expectChangesWithin(ofSeconds(5));
    until(
        "twins in different zones", () -> Stream.of(Layer.values()).allMatch(this::twinsAreApart));
    expectChangesWithin(ofSeconds(5));
  }

  private boolean twinsAreApart(Layer layer) {
    return log.map.shards(layer).stream()
        .allMatch(
            copies ->
                copies.holders().stream()
                        .map(name -> cluster.file.member(name).zone())
                        .distinct()
                        .count()
                    == 2);
  }

  /** A node is drained into a new one, and at one step of a move somebody dies for good. */
  void withADeathDuringAMove(Layer layer, Step step, Victim victim) {
    begin();
    ShardMap.Node drained = story.pick(log.map.nodes(layer));
    add(layer);
    drain(drained, true);
    until("a move", () -> log.map.moving(layer));
    int shard =
        story.pick(
            IntStream.range(0, log.map.shards(layer).size())
                .filter(index -> copies(layer, index).move() != null)
                .boxed()
                .toList());
    ShardNodes begun = copies(layer, shard);
    String heir = begun.move().heir();
    String twin = begun.at(!begun.move().first());
    until(
        step.name(),
        () ->
            switch (step) {
              case ANNOUNCED -> true;
              case LOADED -> cluster.posts.get(heir).readiness().loaded().contains(shard);
              case HANDING_OVER -> !copies(layer, shard).equals(begun);
              case MADE -> copies(layer, shard).holders().contains(heir);
            });
    world.run(ofMillis(random.nextInt(20 << random.nextInt(8))));
    switch (victim) {
      case GIVER -> kill(begun.leaver());
      case HEIR -> kill(heir);
      case TWIN -> kill(twin);
      case GIVER_AND_TWIN -> begun.holders().forEach(this::kill);
      case LEADER -> replaceLeader();
      case MAJORITY -> loseMajorityFor(ofSeconds(4), story.pick(begun.all()));
    }
    expectChangesWithin(HEALING);
    // Replacing a replica whose twin lives takes half a minute, which is dear to simulate.
    if (victim == Victim.LEADER || random.nextInt(6) == 0) {
      until("a drained node", () -> log.map.wanted(layer, drained.name()).isEmpty());
      until("two live replicas of each shard", () -> settled(layer));
      expectChangesWithin(ofSeconds(1));
    }
  }

  /**
   * Logical nodes join until the shards double. Then so many replicas of one former shard die,
   * which nothing will replace. Only if both do may a chassis node load again.
   */
  void withLogicalShardsDoubling(int deaths) {
    begin();
    mayReload = deaths == 2;
    List<ShardNodes> former = log.map.logical();
    while (log.map.nodes(Layer.LOGICAL).size() <= 2 * former.size()) {
      add(Layer.LOGICAL);
    }
    until("more shards", () -> log.map.logical().size() > former.size());
    ShardNodes doomed = copies(Layer.LOGICAL, random.nextInt(former.size()));
    world.run(ofMillis(random.nextInt(2500)));
    doomed.holders().stream().limit(deaths).forEach(this::kill);
    for (int step = 0; step < 10; step++) {
      expectChangesWithin(mayReload ? ofSeconds(8) : ofMillis(500));
      world.run(ofMillis(400));
    }
    for (ShardMap.Node node : log.map.nodes(Layer.CHASSIS)) {
      assertThat(cluster.posts.get(node.name()).readiness().loaded())
          .as("%s has changed over", node.name())
          .containsAll(log.map.held(Layer.CHASSIS, node.name()));
    }
  }

  private void replaceLeader() {
    kill(log.leader);
    story.away.add(log.leader);
    log.leader = "input-1";
  }

  /** The map stands still meanwhile, and what was saved is installed though another node dies. */
  private void loseMajorityFor(Duration time, String node) {
    story.trickle(1);
    world.run(ofMillis(1));
    List<String> majority = List.of("input-0", "input-1");
    majority.forEach(this::kill);
    cluster.inputs.get("input-2").cutFromLeader(true);
    ShardMap frozen = log.map;
    kill(node);
    world.run(time);
    assertThat(cluster.delivered()).as("Delivered with no majority").isTrue();
    assertThat(log.map).isEqualTo(frozen);
    majority.forEach(cluster::restart);
    log.leader = "input-2";
    cluster.inputs.get("input-2").cutFromLeader(false);
  }

  private boolean settled(Layer layer) {
    long able =
        log.map.nodes(layer).stream()
            .filter(node -> !node.draining() && lives(node.name()))
            .count();
    return !log.map.moving(layer)
        && log.map.shards(layer).stream()
            .allMatch(
                copies ->
                    copies.holders().stream().filter(this::lives).count() >= Math.min(2, able));
  }

  private void begin() {
    story.expectInstalled(ofSeconds(5));
    story.trickle(15);
    world.run(ofSeconds(1));
    forbidReloads(Set.of());
  }

  /** A replica that is loaded stays so for as long as its node runs it. */
  private void forbidReloads(Set<String> loadedBefore) {
    var loaded = new HashSet<String>();
    cluster.chassis.forEach(
        (name, node) -> {
          for (var shard : node.status().shards()) {
            String replica = "shard " + shard.shard() + " on " + name;
            if (!lives(name)) {
              return;
            } else if (shard.loaded()) {
              loaded.add(replica);
            } else if (!mayReload) {
              assertThat(loadedBefore.contains(replica)).as("%s loads again", replica).isFalse();
            }
          }
        });
    world.after(ofMillis(40), () -> forbidReloads(loaded));
  }

  private void until(String what, BooleanSupplier done) {
    for (int seconds = 0; !world.runUntil(done, ofSeconds(1)); seconds++) {
      assertThat(seconds).as("seconds until %s", what).isLessThan(60);
      story.trickle(1);
    }
  }

  private void expectChangesWithin(Duration limit) {
    long began = world.nanoTime();
    story.trickle(4);
    story.expectInstalled(limit.minusNanos(world.nanoTime() - began));
  }

  private ShardNodes copies(Layer layer, int shard) {
    return log.map.shards(layer).get(shard);
  }

  private void add(Layer layer) {
    String name = layer + "-" + log.map.nodes(layer).size();
    var member =
        new Member(
            name, name, SimulatedCluster.CONTROLLER_PORT, story.pick(List.of("a", "b", "c")));
    remap(new ShardMap.Node(member, layer, false, false));
    cluster.restart(name);
  }

  private void drain(ShardMap.Node node, boolean wanted) {
    remap(node.draining(wanted));
  }

  private void remap(ShardMap.Node node) {
    log.map = log.map.with(node).numbered(log.map.number() + 1);
  }

  private void kill(String node) {
    cluster.hosts.get(node).kill();
  }

  private boolean lives(String node) {
    return !cluster.hosts.get(node).dead() && !story.away.contains(node);
  }
}
