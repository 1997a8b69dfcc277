package dev.tern.input.duty;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.input.clock.Duties;
import dev.tern.input.health.ClusterHealth;
import dev.tern.input.health.Controllers;
import dev.tern.input.health.MapView;
import dev.tern.input.http.Deadlines;
import dev.tern.node.ClusterFile;
import dev.tern.node.Json;
import dev.tern.node.Layers;
import dev.tern.node.Loop;
import dev.tern.node.Member;
import dev.tern.node.Member.Service;
import dev.tern.node.Tuning;
import dev.tern.node.map.Layer;
import dev.tern.node.map.MapDesk;
import dev.tern.node.map.MapLinks;
import dev.tern.node.map.MapPost;
import dev.tern.node.map.Readiness;
import dev.tern.node.map.ShardMap;
import dev.tern.node.map.ShardNodes;
import dev.tern.node.map.WorkState;
import dev.tern.node.sim.SimHost;
import dev.tern.node.sim.SimWorld;
import dev.tern.stream.StreamPort;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Placers, desks and links on a simulated network, around a log that is one variable. */
class PlacerTest {
  private static final ClusterFile FILE = file("", "abc");

  private final SimWorld world = new SimWorld(1);
  private final Map<String, SimHost> hosts = new HashMap<>();
  private final Map<String, MapDesk> desks = new HashMap<>();
  private final Map<String, MapPost> posts = new HashMap<>();
  private ShardMap logged;
  private List<Integer> rulesInUse = List.of();
  private String unanswered;
  private String leader = "input-0";

  private static ClusterFile file(String tier, String zones) {
    return new ClusterFile(
        ClusterFile.FORMAT,
        "",
        null,
        true,
        Layers.inZones("input", "abc"),
        Layers.inZones(tier + "logical", zones),
        Layers.inZones(tier + "chassis", zones),
        Tuning.DEFAULTS);
  }

  private Loop restart(String name) {
    Optional.ofNullable(hosts.get(name)).ifPresent(SimHost::kill);
    hosts.put(name, world.host(name));
    return hosts.get(name).newLoop("map");
  }

  private void startInputs(ClusterFile file) {
    file.inputs().forEach(it -> startInput(file, it, new MapView(file, () -> logged)));
  }

  private void startInput(ClusterFile file, Member self, MapView maps) {
    var desk = new MapDesk(self);
    desks.put(self.name(), desk);
    Loop loop = desk.sharing(restart(self.name()), Layer.LOGICAL);
    for (Service service : List.of(Service.GROUPS, Service.CONFIRMATIONS)) {
      var _ = new StreamPort(loop, file.endpoint(self, service));
    }
    var health =
        new ClusterHealth(
            new Controllers(file, self.name(), file::inputs, () -> leader, maps),
            peer ->
                completedFuture(
                    Optional.of(status(peer)).filter(_ -> !self.name().equals(unanswered))),
            loop::nanoTime);
    loop.execute(() -> loop.every(Deadlines.TICK, () -> health.tick(true, false)));
    new Placer(
            new Attendances(health, desk, () -> file.inputs().stream().map(Member::name).toList()),
            () -> leader != null,
            () -> rulesInUse,
            map -> completedFuture(log(map)))
        .addTo(new Duties(loop));
  }

  private JsonNode status(Member input) {
    return Json.MAPPER.valueToTree(
        Map.of("ready", true, "attendance", desks.get(input.name()).attendances()));
  }

  private boolean log(ShardMap map) {
    assertThat(map.number()).isEqualTo(logged == null ? 1 : logged.number() + 1);
    logged = map;
    return true;
  }

  private void startTier(ClusterFile file) {
    ShardMap.of(file).nodes().forEach(node -> startNode(file, node.name()));
  }

  private MapLinks startNode(ClusterFile file, String name) {
    Loop loop = restart(name);
    Layer layer = ShardMap.of(file).node(name).orElseThrow().layer();
    return new MapLinks(
        loop,
        file,
        name,
        post -> {
          posts.put(name, post);
          post.follow(
              loop,
              map ->
                  post.tell(
                      new Readiness(
                          map.number(),
                          map.wanted(layer, name),
                          map.yielding(layer, name),
                          6,
                          WorkState.DELIVERING)));
        });
  }

  private void kill(String... names) {
    List.of(names).forEach(name -> hosts.get(name).kill());
  }

  @BeforeEach
  void found() {
    startInputs(FILE);
    world.run(ofSeconds(1));
    assertThat(logged).as("no map before its nodes are heard").isNull();
    startTier(FILE);
    world.run(ofSeconds(5));
    assertThat(logged).isEqualTo(ShardMap.of(FILE).numbered(1));
  }

  @Test
  void theSurvivorOfADeadAndAPausedReplicaLearnsOfItsNewShard() {
    kill("logical-0");
    hosts.get("logical-1").pause();
    world.run(ofMillis(1400));
    assertThat(posts.get("logical-2").map().held(Layer.LOGICAL, "logical-2")).hasSize(3);
    assertThat(posts.get("chassis-0").map()).isEqualTo(logged);
  }

  @Test
  void nodesThatAnotherInputHearsAreNotReplaced() {
    for (String input : List.of("input-0", "input-1")) {
      world.cut(input, "logical-0");
      world.cut(input, "logical-1");
    }
    world.run(ofSeconds(40));
    assertThat(logged.number()).isOne();
  }

  @Test
  void inputsThatWerePausedOrRestartedBlameNobody() {
    FILE.inputs().forEach(input -> hosts.get(input.name()).pause());
    world.run(ofSeconds(40));
    FILE.inputs().forEach(input -> hosts.get(input.name()).resume());
    world.run(ofSeconds(5));
    startInputs(FILE);
    world.run(ofSeconds(5));
    assertThat(logged.number()).isOne();
  }

  @Test
  void withNoMajorityTheMapStandsAndAMemberThatLagsTakesNoNodeBack() {
    ShardMap old = logged;
    kill("logical-0", "logical-1");
    world.run(ofSeconds(2));
    ShardMap healed = logged;
    leader = null;
    kill("input-0", "input-1", "chassis-0", "chassis-1");
    startInput(FILE, FILE.member("input-2"), new MapView(FILE, () -> old));
    world.run(ofSeconds(70));
    assertThat(posts.get("logical-2").map()).isEqualTo(logged).isEqualTo(healed).isNotEqualTo(old);
  }

  @Test
  void afterARestoreTheNodesFollowTheNewFirstMapThoughItsShardsDiffer() {
    log(logged.numbered(2));
    world.run(ofSeconds(1));
    logged = null;
    startInputs(file("", "ab"));
    world.run(ofSeconds(2));
    assertThat(posts.values()).allMatch(post -> post.map().equals(logged));
    assertThat(logged.logical()).hasSize(2);
  }

  @Test
  void aSecondTierGoesByItsFileUntilItHasReplacedTheFirst() {
    ClusterFile next = file("new-", "ab");
    startTier(next);
    startInputs(next);
    world.run(ofSeconds(5));
    assertThat(logged.number()).isOne();
    assertThat(posts.get("new-chassis-0").map()).isEqualTo(ShardMap.of(next));

    ShardMap.of(FILE).nodes().forEach(node -> kill(node.name()));
    world.run(ofSeconds(3));
    assertThat(posts.get("new-chassis-0").map())
        .isEqualTo(ShardMap.of(next).replacing(ShardMap.of(FILE).numbered(1)));
  }

  @Test
  void aLeaderThatTheFirstTierHasNeverCalledDoesNotRetireIt() {
    ClusterFile next = file("new-", "ab");
    startTier(next);
    FILE.logical().forEach(node -> world.cut("input-0", node.name()));
    startInputs(next);
    world.run(ofSeconds(40));
    assertThat(logged.node("chassis-0")).isPresent();
  }

  @Test
  void norDoesAnyWhileSwitchesAreToHaveAnotherReleasesRules() {
    ClusterFile next = file("new-", "ab");
    rulesInUse = List.of(5, 6);
    startTier(next);
    startInputs(next);
    ShardMap.of(FILE).nodes().forEach(node -> kill(node.name()));
    world.run(ofSeconds(5));
    assertThat(logged.node("chassis-0")).isPresent();
    rulesInUse = List.of(6);
    world.run(ofSeconds(2));
    assertThat(logged.node("new-chassis-0")).isPresent();
  }

  @Test
  void removedNodesThatReturnAreNoSecondTierThoughTheInputsFileNamesOnlyThem() {
    ClusterFile renewed = file("new-", "abc");
    List<ShardMap.Node> founders = logged.nodes();
    ShardMap.of(renewed).nodes().forEach(node -> edit(logged.with(node)));
    founders.forEach(node -> edit(logged.with(node.draining(true))));
    startTier(renewed);
    world.run(ofSeconds(30));
    founders.forEach(node -> edit(logged.without(node.name())));
    ShardMap agreed = logged;

    // After a loss of power, a removed machine is the first to be back.
    hosts.values().forEach(SimHost::kill);
    startInputs(FILE);
    startNode(FILE, "logical-0");
    MapLinks links = startNode(FILE, "chassis-0");
    world.run(ofSeconds(5));
    assertThat(logged).isEqualTo(agreed);
    assertThat(links.misfit()).contains("not one of the cluster's nodes");
  }

  private void edit(ShardMap next) {
    log(next.numbered(logged.number() + 1));
  }

  @Test
  void aNodeThatWasNotAddedOrListensElsewhereGetsNoShard() {
    ClusterFile larger = file("", "abca");
    MapLinks links = startNode(larger, "logical-3");
    world.run(ofSeconds(3));
    assertThat(links.misfit()).contains("tern node add");
    assertThat(posts.get("logical-3").map()).isEqualTo(logged);

    var elsewhere = new Member("logical-3", "logical-3", 2000, "a");
    log(logged.with(new ShardMap.Node(elsewhere, Layer.LOGICAL, false, false)).numbered(2));
    world.run(ofSeconds(3));
    assertThat(links.misfit()).contains("logical-3:2000", "logical-3:1000");
    assertThat(logged.number()).isEqualTo(2);

    log(
        logged
            .with(new ShardMap.Node(larger.member("logical-3"), Layer.LOGICAL, false, false))
            .numbered(3));
    world.run(ofSeconds(3));
    assertThat(links.misfit()).isNull();
    assertThat(logged.held(Layer.LOGICAL, "logical-3")).isNotEmpty();
  }

  @Test
  void anHeirThatHasJustLostItsLeaderTakesTheFollowersMap() {
    world.cut("input-0", "chassis-2");
    edit(logged);
    world.run(ofSeconds(5));
    assertThat(posts.get("chassis-2").map()).isEqualTo(logged);
  }

  @Test
  void aPausedLeadersMapTakesNoNodeBack() {
    hosts.get("input-0").pause();
    leader = "input-1";
    edit(logged);
    world.run(ofMillis(500));
    leader = null;
    world.run(ofMillis(500));
    assertThat(posts.values()).allMatch(post -> post.map().equals(logged));
  }

  @Test
  void aNodeThatNeitherMapNorFileNamesSaysWhereItIsWhileTheDeskAwaitsCallers() {
    ClusterFile larger = file("", "abca");
    startNode(larger, "logical-3");
    kill("input-0", "input-1", "input-2");
    world.run(ofSeconds(5));
    startInputs(FILE);
    while (desks.get("input-1").justOpened()) {
      world.run(ofMillis(10));
    }
    assertThat(desks.get("input-1").callers()).contains(new Member("logical-3", "logical-3", 1000));
  }

  @Test
  void aMemberThatNoOtherAnswersEvictsNobody() {
    unanswered = "input-0";
    world.cut("input-0", "chassis-0");
    world.cut("input-0", "chassis-1");
    world.run(ofSeconds(40));
    assertThat(logged.number()).isOne();
  }

  @Test
  void aNodeThatOnlyTheFollowersHearIsAnHeir() {
    world.cut("input-0", "logical-2");
    kill("logical-0");
    world.run(ofSeconds(35));
    assertThat(logged.held(Layer.LOGICAL, "logical-0")).isEmpty();
  }

  @Test
  void aMembersOwnCutsAreNoAbsencesOfTheNodes() {
    for (int cut = 0; cut < 3; cut++) {
      world.cut("input-0", "logical-2");
      world.run(ofSeconds(2));
      world.heal();
      world.run(ofSeconds(2));
    }
    kill("logical-2");
    world.run(ofSeconds(35));
    assertThat(logged.held(Layer.LOGICAL, "logical-2")).isEmpty();
    startNode(FILE, "logical-2");
    world.run(ofSeconds(15));
    assertThat(logged.held(Layer.LOGICAL, "logical-2")).isNotEmpty();
  }

  @Test
  void aNodeThatCrashesInALoopIsReplaced() {
    for (int crash = 0; crash < 5; crash++) {
      kill("chassis-0");
      world.run(ofSeconds(10));
      startNode(FILE, "chassis-0");
      world.run(ofSeconds(1));
    }
    assertThat(logged.wanted(Layer.CHASSIS, "chassis-0")).isEmpty();
  }

  @Test
  void anOldDisksMapTakesInTheFilesNodesThatRun() {
    ClusterFile later = FILE.with(FILE.inputs(), FILE.logical(), file("new-", "ab").chassis());
    kill("chassis-0", "chassis-1", "chassis-2");
    startInputs(later);
    startTier(later);
    world.run(ofSeconds(70));
    assertThat(logged.chassis())
        .flatMap(ShardNodes::holders)
        .containsOnly("new-chassis-0", "new-chassis-1");
  }

  @Test
  void aMachineThatMissedAResizeDoesNotBringTheOldTierBack() {
    ClusterFile next = file("new-", "ab");
    ShardMap.of(FILE).nodes().forEach(node -> kill(node.name()));
    startTier(next);
    startInputs(next);
    world.run(ofSeconds(5));
    List<ShardMap.Node> present = ShardMap.of(next).nodes();
    startInput(FILE, FILE.member("input-0"), new MapView(FILE, () -> logged));
    startNode(FILE, "logical-0");
    startNode(FILE, "chassis-0");
    kill("new-logical-0", "new-logical-1");
    world.run(ofSeconds(5));
    assertThat(logged.nodes()).isEqualTo(present);
  }
}
