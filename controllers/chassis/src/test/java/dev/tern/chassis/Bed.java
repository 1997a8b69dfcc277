package dev.tern.chassis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.model.ModelSwitch;
import dev.tern.chassis.session.Version;
import dev.tern.confirm.Installs;
import dev.tern.confirm.log.AppliedLog;
import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.log.CommitPoint;
import dev.tern.confirm.log.Succession;
import dev.tern.confirm.tier.InstallStatus;
import dev.tern.confirm.tier.Pending;
import dev.tern.node.ClusterFile;
import dev.tern.node.Endpoint;
import dev.tern.node.Member;
import dev.tern.node.Replica;
import dev.tern.node.Tuning;
import dev.tern.node.map.Layer;
import dev.tern.node.map.MapPost;
import dev.tern.node.map.Readiness;
import dev.tern.node.map.Rollout;
import dev.tern.node.map.ShardMap;
import dev.tern.node.map.ShardNodes;
import dev.tern.node.sim.SimHost;
import dev.tern.node.sim.SimWorld;
import dev.tern.openflow.EncodedRule;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.ChassisRecord.SwitchPut;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Real chassis controllers and a real {@link Installs} between stand-ins, in simulation. Every
 * commit on a switch is checked for Prefix and Forward only, and every "installed" for being early.
 */
final class Bed {
  static final long CLUSTER = 0xc1;
  static final int RULES = ChassisRecord.RULES_VERSION;

  /** No release may have a multiple of 4. */
  static final int NEXT_RULES = RULES % 4 == 3 ? RULES + 2 : RULES + 1;

  static final Duration LONG = Duration.ofSeconds(30);

  final SimWorld world;
  final Cloud cloud = new Cloud();
  final List<ModelSwitch> machines = new ArrayList<>();
  final Map<String, SimHost> hosts = new LinkedHashMap<>();
  final Map<String, MapPost> posts = new LinkedHashMap<>();
  final SimHost inputHost;
  final Installs installs;

  /** Of the first tier. */
  ShardMap map;

  /** Commits so far, and the flow-mods in them that were not about versions. */
  int commits;

  int ruleWrites;
  boolean leaderAnswers = true;

  /** Whether a bundle may land on a table that is no prefix. */
  boolean editedByHand;

  private final Map<String, Long> tuning = new HashMap<>(Map.of("chassis_drivers", 2L));
  private final Map<String, ClusterFile> files = new HashMap<>();
  private final Map<String, ChassisController> controllers = new HashMap<>();
  private final Map<String, Integer> rulesVersions = new HashMap<>();
  private final List<Rollout> orders = new ArrayList<>();
  private final List<Plan> plans = new ArrayList<>();
  private final Map<String, List<Upstream>> upstreams = new LinkedHashMap<>();

  /** By datapath. */
  private final Map<Long, Succession> successions = new HashMap<>();

  /** By datapath, the release that last wrote its table. */
  private final Map<Long, Integer> rulesHeld = new HashMap<>();

  /** The highest group that each datapath has ever held. */
  private final Map<Long, Long> highest = new HashMap<>();

  /** Starts two logical and two chassis nodes, and registers switches with keys from 1. */
  Bed(long seed, int switches, Map<String, Long> extraTuning) {
    world = new SimWorld(seed);
    tuning.putAll(extraTuning);
    ClusterFile file = file("logical", members("chassis", 2));
    inputHost = world.host("input-0");
    installs =
        new Installs(
            inputHost.newLoop("confirm"),
            () -> new AppliedLog(CLUSTER, group(), List.copyOf(successions.values())),
            answer -> {
              if (leaderAnswers) {
                answer.accept(new CommitPoint(CLUSTER, group()));
              }
            });
    installs.start(file.endpoint(file.inputs().getFirst(), Member.Service.CONFIRMATIONS));
    map = ShardMap.of(file);
    plans.add(cloud.plan());
    startLogical(file, RULES);
    startTier("chassis", 2);
    IntStream.range(0, switches).forEach(_ -> cloud.register(newMachine(), 1, 0));
    commit();
  }

  private static List<Member> members(String layer, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> new Member(layer + "-" + index, layer + "-" + index, 1000))
        .toList();
  }

  private ClusterFile file(String logical, List<Member> chassis) {
    return new ClusterFile(
        1, "", null, true, members("input", 1), members(logical, 2), chassis, new Tuning(tuning));
  }

  private void startLogical(ClusterFile file, int rules) {
    for (Member member : file.logical()) {
      SimHost host = world.host(member.name());
      hosts.put(member.name(), host);
      for (Replica replica : file.replicasOn(file.logical(), member.name())) {
        upstreams
            .computeIfAbsent(member.name(), _ -> new ArrayList<>())
            .add(new Upstream(host.newLoop("logical"), replica, CLUSTER, rules, plan(), group()));
      }
    }
  }

  /** Chassis nodes that start from now on load this group, and are then sent the later ones. */
  void pinSnapshots() {
    upstreams.values().forEach(replicas -> replicas.forEach(Upstream::pinSnapshots));
  }

  /** The logical node keeps its links, and hears of no further group. */
  void starve(String logical) {
    upstreams.remove(logical);
  }

  void startTier(String layer, int nodes) {
    startChassis(file("logical", members(layer, nodes)), RULES);
  }

  /** Starts both lower layers of a release with other rules, which is to take all switches. */
  void startNewerTier(String layer, int nodes) {
    order(Rollout.begin(null, 0, RULES, NEXT_RULES).done());
    startNewerTierInWaves(layer, nodes);
  }

  /** Stands in for the input controller's duty. */
  void order(Rollout rollout) {
    orders.add(rollout);
    installs.releases.follow(rollout, true);
  }

  static Rollout wave(Rollout before, Set<Integer> switches) {
    int number = before.wave().number() + 1;
    return before.with(
        before.moved(), new Rollout.Wave(number, switches, Set.of(), Set.of(), false));
  }

  /** The same, which takes what it is {@linkplain #order ordered} to. */
  void startNewerTierInWaves(String layer, int nodes) {
    ClusterFile file = file("logical-" + layer, members(layer, nodes));
    startLogical(file, NEXT_RULES);
    startChassis(file, NEXT_RULES);
  }

  private void startChassis(ClusterFile file, int rules) {
    for (Member member : file.chassis()) {
      rulesVersions.put(member.name(), rules);
      files.put(member.name(), file);
      start(member.name());
    }
  }

  /** Starts a chassis node, killing any that runs under the name. */
  void start(String name) {
    if (hosts.containsKey(name)) {
      hosts.get(name).kill();
    }
    hosts.put(name, world.host(name));
    posts.put(name, new MapPost(map.node(name).isPresent() ? map : ShardMap.of(files.get(name))));
    controllers.put(
        name,
        ChassisController.start(
            hosts.get(name), files.get(name), name, posts.get(name), rulesVersions.get(name)));
  }

  /** Starts one more chassis node in the first tier. It has no shard yet. */
  void add(String name) {
    var member = new Member(name, name, 1000);
    map = map.with(new ShardMap.Node(member, Layer.CHASSIS, false, false));
    startChassis(file("logical", List.of(member)), RULES);
  }

  /** Gives all nodes the next map. */
  void place(int shard, ShardNodes copies) {
    map = map.with(Layer.CHASSIS, shard, copies).numbered(map.number() + 1);
    posts.values().forEach(post -> post.deliver(map));
  }

  Readiness readiness(String name) {
    return posts.get(name).readiness();
  }

  /** How many switches the node serves, as the first or as the second replica. */
  int served(String name, boolean asFirst) {
    return controllers.get(name).status().shards().stream()
        .filter(shard -> shard.first() == asFirst)
        .mapToInt(ChassisController.ShardStatus::served)
        .sum();
  }

  int missed(String name) {
    return controllers.get(name).status().shards().stream()
        .mapToInt(ChassisController.ShardStatus::missed)
        .sum();
  }

  boolean ready(String name) {
    return controllers.get(name).ready();
  }

  ModelSwitch newMachine() {
    int number = machines.size() + 1;
    var machine = new ModelSwitch(world, new Endpoint("machine-" + number, 6653, false), number);
    machine.afterCommit(commit -> check(machine, commit));
    machines.add(machine);
    return machine;
  }

  ModelSwitch machine(int switchKey) {
    return machines.get((int) cloud.switches.get(switchKey).datapathId() - 1);
  }

  private void check(ModelSwitch machine, ModelSwitch.Commit commit) {
    commits++;
    ruleWrites += commit.changed();
    long to = commit.to().group();
    long before = highest.getOrDefault(machine.datapathId(), 0L);
    assertThat(to).as("Forward only").isGreaterThanOrEqualTo(before);
    highest.put(machine.datapathId(), to);
    Plan plan = plans.get((int) to);
    int key = plan.owner(machine.datapathId()).key();
    int rules = commit.to().rules();
    Version from = commit.from();
    if (from != null && from.cluster() == CLUSTER && from.rules() != rules) {
      assertThat(orders)
          .as("an order for rules %d on switch %d", rules, key)
          .anyMatch(it -> it.rulesFor(key) == rules);
    }
    // A claim leaves the table as it is, and so does not change its digest.
    if (from == null || from.digest() != commit.to().digest() || from.rules() == rules) {
      rulesHeld.put(machine.datapathId(), rules);
    }
    if (!editedByHand) {
      assertThat(machine.rules())
          .as("Prefix")
          .isEqualTo(plan.under(rulesHeld.getOrDefault(machine.datapathId(), RULES)).rulesOn(key));
    }
  }

  long group() {
    return plans.size() - 1L;
  }

  Plan plan() {
    return plans.getLast();
  }

  /** Commits the cloud as it now is, as the next group. */
  long commit() {
    Plan before = plan();
    plans.add(cloud.plan());
    for (SwitchPut heir : plan().switches().values()) {
      if (before.switches().values().stream()
          .anyMatch(old -> old.datapathId() == heir.datapathId() && old.key() != heir.key())) {
        // Stands in for the state machine, which names only the keys and tenants concerned.
        List<Integer> all = IntStream.range(0, 1000).boxed().toList();
        successions.put(heir.datapathId(), new Succession(heir.key(), group(), all, all));
      }
    }
    upstreams.values().forEach(own -> own.forEach(upstream -> upstream.publish(plan())));
    return group();
  }

  /** Commits a group whose records a broken compiler leaves out. Only later snapshots show them. */
  void commitUnheard() {
    upstreams.values().forEach(own -> own.forEach(upstream -> upstream.skipTo(cloud.plan())));
    commit();
  }

  long plug(int tenant, int switchKey, int ofport) {
    cloud.ports.put(new Cloud.Slot(switchKey, ofport), tenant);
    return commit();
  }

  long unplug(int switchKey, int ofport) {
    cloud.ports.remove(new Cloud.Slot(switchKey, ofport));
    return commit();
  }

  CompletableFuture<Pending> await(AwaitedChange change, Duration timeout) {
    var answer = new CompletableFuture<Pending>();
    installs.await(
        change,
        timeout.toNanos(),
        pending -> {
          if (pending.installed()) {
            checkInstalled(change);
          }
          answer.complete(pending);
        });
    return answer;
  }

  /** Each switch that the change touched must have passed it, even if it holds the same rules. */
  private void checkInstalled(AwaitedChange change) {
    Plan before = plans.get((int) change.group() - 1);
    Plan after = plans.get((int) change.group());
    for (SwitchPut record : after.switches().values()) {
      int key = record.key();
      boolean touched =
          IntStream.of(change.tenants())
                  .anyMatch(t -> !before.rulesOn(key, t).equals(after.rulesOn(key, t)))
              || IntStream.of(change.switches()).anyMatch(written -> written == key);
      if (touched) {
        assertThat(highest.getOrDefault(record.datapathId(), 0L))
            .as("switch %d when group %d was called installed", key, change.group())
            .isGreaterThanOrEqualTo(change.group());
      }
    }
  }

  Pending waitFor(long group, int tenant, Duration timeout) {
    CompletableFuture<Pending> answer = await(new AwaitedChange(group, tenant), timeout);
    until(answer::isDone);
    return answer.join();
  }

  /** Runs until the change is installed, and returns how long that took on the simulated clock. */
  Duration install(long group, int tenant) {
    long began = world.nanoTime();
    assertThat(waitFor(group, tenant, Duration.ofSeconds(10)).installed()).isTrue();
    return Duration.ofNanos(world.nanoTime() - began);
  }

  <T> T ask(Consumer<Consumer<T>> question) {
    var answer = new CompletableFuture<T>();
    question.accept(answer::complete);
    until(answer::isDone);
    return answer.join();
  }

  InstallStatus status() {
    return ask(installs::status);
  }

  void until(BooleanSupplier condition) {
    assertThat(world.runUntil(condition, LONG)).as("progress within " + LONG).isTrue();
  }

  /** Runs until every switch is right, and the input controller knows it. */
  void converge() {
    for (int round = 0; round < 300 && !converged(); round++) {
      world.run(Duration.ofMillis(100));
    }
    assertThat(status().lagging()).isEmpty();
    assertThat(installs.installedThrough()).isEqualTo(group());
    for (SwitchPut record : plan().switches().values()) {
      assertThat(machine(record.key()).rules()).isEqualTo(wanted(record.key()));
    }
  }

  private boolean converged() {
    return installs.installedThrough() == group()
        && status().lagging().isEmpty()
        && cloud.liveSwitches().stream().allMatch(key -> machine(key).rules().equals(wanted(key)));
  }

  private Set<EncodedRule> wanted(int switchKey) {
    int rules = orders.isEmpty() ? RULES : orders.getLast().rulesFor(switchKey);
    return plan().under(rules).rulesOn(switchKey);
  }

  /** Whether the switch holds just the rules that its version names. */
  boolean holdsPrefix(int switchKey) {
    Plan plan = plans.get((int) versionOf(switchKey));
    return machine(switchKey).rules().equals(plan.rulesOn(switchKey));
  }

  long versionOf(int switchKey) {
    Version version = machine(switchKey).version();
    return version == null ? 0 : version.group();
  }
}
