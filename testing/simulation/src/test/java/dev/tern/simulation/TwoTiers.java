package dev.tern.simulation;

import static java.time.Duration.ofSeconds;

import dev.tern.chassis.OtherRelease;
import dev.tern.chassis.model.ModelSwitch;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.logical.LogicalController;
import dev.tern.node.ClusterFile;
import dev.tern.node.Endpoint;
import dev.tern.node.Layers;
import dev.tern.node.Tuning;
import dev.tern.node.map.MapPost;
import dev.tern.node.map.ShardMap;
import dev.tern.node.sim.SimHost;
import dev.tern.node.sim.SimWorld;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Three input controllers, two releases' tiers and the switches, in one {@link SimWorld}. The
 * releases compute the same rules, under different versions. Raft is a {@link CommittedLog}, and an
 * election once a second.
 */
final class TwoTiers {
  static final List<String> MEMBERS = List.of("input-0", "input-1", "input-2");
  static final int NEW_RULES = 9;

  /** One release's logical and chassis controllers. */
  record Tier(int rules, ClusterFile file, List<String> logical, List<String> chassis) {
    static Tier of(String name, int rules, int chassisNodes, Tuning tuning) {
      var logical = Layers.inZones(name + "-logical", "ab");
      var chassis = Layers.inZones(name + "-chassis", "abc".substring(0, chassisNodes));
      var inputs = Layers.inZones("input", "abc");
      return new Tier(
          rules,
          new ClusterFile(ClusterFile.FORMAT, "", null, true, inputs, logical, chassis, tuning),
          logical.stream().map(it -> it.name()).toList(),
          chassis.stream().map(it -> it.name()).toList());
    }

    List<String> nodes() {
      return Stream.concat(logical.stream(), chassis.stream()).toList();
    }
  }

  final SimWorld world;
  final CommittedLog log;
  final Promises promises;
  final Tier old;
  final Tier fresh;
  final Map<String, SimHost> hosts = new LinkedHashMap<>();
  final Map<String, RolloutMember> members = new LinkedHashMap<>();
  final List<ModelSwitch> switches = new ArrayList<>();

  /** The members that are cut off from the other members. */
  final Set<String> apart = new HashSet<>();

  /** The tier that the file of an input controller names, when that next starts. */
  Tier filed;

  private final Path folder;
  private String leader = MEMBERS.getFirst();

  /** Starts all but the new tier. */
  TwoTiers(SimWorld world, int level, int oldRules, Tuning tuning, Path folder) {
    this.world = world;
    this.folder = folder;
    log = CommittedLog.atLevel(level);
    promises = new Promises(log);
    old = Tier.of("old", oldRules, 2, tuning);
    fresh = Tier.of("new", NEW_RULES, 2 + world.random().nextInt(2), tuning);
    filed = old;
    MEMBERS.forEach(this::restart);
    old.nodes().forEach(this::restart);
    elect();
  }

  void addSwitch(BiConsumer<ModelSwitch, ModelSwitch.Commit> check) {
    int index = switches.size();
    var address = new Endpoint(SimulatedCluster.SWITCH_HOST, 6000 + index, false);
    var machine = new ModelSwitch(world, address, index + 1);
    machine.afterCommit(
        commit -> {
          promises.committed(machine, commit);
          check.accept(machine, commit);
        });
    switches.add(machine);
  }

  /** Starts the node, after killing any that runs under its name. */
  void restart(String name) {
    if (hosts.containsKey(name)) {
      hosts.get(name).kill();
    }
    SimHost host = world.host(name);
    hosts.put(name, host);
    Tier tier = old.nodes().contains(name) ? old : fresh;
    var maps = new MapPost(ShardMap.of(tier.file));
    if (MEMBERS.contains(name)) {
      leader = name.equals(leader) ? null : leader;
      members.put(name, new RolloutMember(this, host, filed.file, orderFile(name)));
    } else if (tier.logical.contains(name)) {
      LogicalController.start(host, tier.file, name, maps, 2048, tier.rules);
    } else {
      OtherRelease.start(host, tier.file, name, maps, tier.rules);
    }
  }

  Path orderFile(String member) {
    return folder.resolve(member);
  }

  private boolean linked(String member) {
    SimHost host = hosts.get(member);
    return host != null && !host.dead() && !host.paused() && !apart.contains(member);
  }

  List<RolloutMember> peersOf(String member) {
    return members.values().stream()
        .filter(peer -> !peer.name.equals(member) && linked(member) && linked(peer.name))
        .toList();
  }

  boolean inTouch(String member) {
    return !peersOf(member).isEmpty();
  }

  /** Null while there is none. */
  String leader() {
    return leader != null && inTouch(leader) ? leader : null;
  }

  private void elect() {
    List<String> able = MEMBERS.stream().filter(this::inTouch).toList();
    if (leader() == null && !able.isEmpty()) {
      leader = able.get(world.random().nextInt(able.size()));
    }
    world.after(ofSeconds(1), this::elect);
  }

  Result commit(Command command) {
    Result result = log.commit(List.of(command)).results().getFirst();
    members.values().forEach(member -> member.input.follow());
    return result;
  }

  /** Ends every fault of these nodes, and of the network. */
  void mend(List<String> nodes) {
    world.heal();
    apart.clear();
    nodes.stream().filter(name -> hosts.get(name).dead()).forEach(this::restart);
    nodes.forEach(name -> hosts.get(name).resume());
  }
}
