package dev.tern.simulation;

import dev.tern.chassis.ChassisController;
import dev.tern.chassis.model.ModelSwitch;
import dev.tern.logical.LogicalController;
import dev.tern.node.ClusterFile;
import dev.tern.node.Endpoint;
import dev.tern.node.Layers;
import dev.tern.node.Loop;
import dev.tern.node.LoopScope;
import dev.tern.node.Member;
import dev.tern.node.Tuning;
import dev.tern.node.map.Layer;
import dev.tern.node.map.MapLinks;
import dev.tern.node.map.MapPost;
import dev.tern.node.map.ShardMap;
import dev.tern.node.sim.SimHost;
import dev.tern.node.sim.SimWorld;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;

/** All three layers and their switches in one {@link SimWorld}. Each node is its own machine. */
final class SimulatedCluster {
  /** The machine of all switches, as the generated changes spell their addresses. */
  static final String SWITCH_HOST = "127.0.0.1";

  static final int CONTROLLER_PORT = 1000;

  final SimWorld world;
  final CommittedLog log;
  final Promises promises;
  final Map<String, SimHost> hosts = new LinkedHashMap<>();

  /**
   * The threads on which each logical node builds large parts. They can be paused by themselves.
   */
  final Map<String, SimHost> builders = new LinkedHashMap<>();

  final Map<String, SimulatedInput> inputs = new LinkedHashMap<>();
  final Map<String, ChassisController> chassis = new LinkedHashMap<>();
  final List<ModelSwitch> switches = new ArrayList<>();
  final ClusterFile file;

  /** Where each logical and chassis node gets its maps. */
  final Map<String, MapPost> posts = new LinkedHashMap<>();

  /** From the length of the log, how many entries an input controller finds when it starts. */
  IntUnaryOperator disks;

  private final int promptRules;
  private final Map<SimHost, List<LoopScope>> scopes = new LinkedHashMap<>();

  SimulatedCluster(SimWorld world, int logical, int chassis, int switchCount, Tuning tuning) {
    this(world, new CommittedLog(false), file(logical, chassis, tuning), switchCount);
  }

  /** Most such clusters send many of their small changes through the bulk lane. */
  SimulatedCluster(SimWorld world, CommittedLog log, ClusterFile file, int switchCount) {
    int promptRules = List.of(0, 12, 24, 48, 2048).get(world.random().nextInt(5));
    this(world, log, file, switchCount, promptRules);
  }

  SimulatedCluster(
      SimWorld world, int logical, int chassis, int switchCount, Tuning tuning, int promptRules) {
    this(world, new CommittedLog(false), file(logical, chassis, tuning), switchCount, promptRules);
  }

  private SimulatedCluster(
      SimWorld world, CommittedLog log, ClusterFile file, int switchCount, int promptRules) {
    this.log = log;
    this.promises = new Promises(log);
    this.world = world;
    this.promptRules = promptRules;
    this.disks = entries -> world.random().nextInt(entries + 1);
    this.file = file;
    for (int i = 0; i < switchCount; i++) {
      var machine = new ModelSwitch(world, new Endpoint(SWITCH_HOST, 6000 + i, false), i + 1);
      machine.afterCommit(commit -> promises.committed(machine, commit));
      switches.add(machine);
    }
    file.members().forEach(member -> restart(member.name()));
  }

  /** Each letter is a node, and names its zone. The input controllers are in a, b and c. */
  static ClusterFile file(String logical, String chassis, Tuning tuning) {
    return file(Layers.inZones("logical", logical), Layers.inZones("chassis", chassis), tuning);
  }

  private static ClusterFile file(List<Member> logical, List<Member> chassis, Tuning tuning) {
    return new ClusterFile(
        ClusterFile.FORMAT,
        "",
        null,
        true,
        Layers.inZones("input", "abc"),
        logical,
        chassis,
        tuning);
  }

  static ClusterFile file(int logical, int chassis, Tuning tuning) {
    String zones = "abcdefghijklmnop";
    return file(zones.substring(0, logical), zones.substring(0, chassis), tuning);
  }

  /** Starts the node, after killing any that runs under its name. */
  void restart(String name) {
    if (hosts.containsKey(name)) {
      hosts.get(name).kill();
    }
    SimHost host = world.host(name);
    hosts.put(name, host);
    ShardMap map = log.map == null ? ShardMap.of(file) : log.map;
    ShardMap.Node node = map.node(name).orElse(null);
    if (node == null) {
      int onDisk = disks.applyAsInt(log.size());
      inputs.put(name, new SimulatedInput(host, file, file.member(name), log, onDisk));
    } else if (log.map == null) {
      start(host, file, node, new MapPost(map));
    } else {
      ClusterFile own = file(map.members(Layer.LOGICAL), map.members(Layer.CHASSIS), file.tuning());
      var _ = new MapLinks(host.newLoop("map"), own, name, post -> start(host, own, node, post));
    }
  }

  /** Ends any controller that the process has run, as the daemon does. */
  private void start(SimHost host, ClusterFile own, ShardMap.Node node, MapPost post) {
    String name = node.name();
    posts.put(name, post);
    List<LoopScope> loops = scopes.computeIfAbsent(host, _ -> new ArrayList<>());
    loops.forEach(LoopScope::end);
    UnaryOperator<Loop> scoped =
        loop -> {
          loops.add(new LoopScope(loop));
          return loops.getLast();
        };
    if (node.layer() == Layer.LOGICAL) {
      SimHost builder = world.host(name + "-builders");
      builders.put(name, builder);
      LogicalController.start(
          loop -> scoped.apply((loop.contains("bulk") ? builder : host).newLoop(loop)),
          own,
          name,
          post,
          promptRules);
    } else {
      chassis.put(
          name, ChassisController.start(loop -> scoped.apply(host.newLoop(loop)), own, name, post));
    }
  }

  /** Ends every fault. */
  void mend() {
    world.heal();
    for (String name : List.copyOf(hosts.keySet())) {
      if (hosts.get(name).dead()) {
        restart(name);
      }
    }
    hosts.values().forEach(SimHost::resume);
    builders.values().forEach(SimHost::resume);
    inputs.values().forEach(input -> input.cutFromLeader(false));
    for (ModelSwitch machine : switches) {
      machine.host().resume();
      machine.reject(_ -> false);
    }
  }

  boolean delivered() {
    return switches.stream().allMatch(promises::delivered);
  }
}
