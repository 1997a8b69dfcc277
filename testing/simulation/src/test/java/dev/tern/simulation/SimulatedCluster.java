package dev.tern.simulation;

import dev.tern.chassis.ChassisController;
import dev.tern.chassis.model.ModelSwitch;
import dev.tern.logical.LogicalController;
import dev.tern.node.ClusterFile;
import dev.tern.node.Endpoint;
import dev.tern.node.Layers;
import dev.tern.node.Member;
import dev.tern.node.Tuning;
import dev.tern.node.map.MapPost;
import dev.tern.node.map.ShardMap;
import dev.tern.node.sim.SimHost;
import dev.tern.node.sim.SimWorld;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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

  /**
   * Where each logical and chassis node gets its maps. One that restarts begins with the file's.
   */
  final Map<String, MapPost> posts = new LinkedHashMap<>();

  private final int promptRules;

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
    return new ClusterFile(
        ClusterFile.FORMAT,
        "",
        null,
        true,
        Layers.inZones("input", "abc"),
        Layers.inZones("logical", logical),
        Layers.inZones("chassis", chassis),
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
    Member member = file.member(name);
    if (file.inputs().contains(member)) {
      int onDisk = world.random().nextInt(log.size() + 1);
      inputs.put(name, new SimulatedInput(host, file, member, log, onDisk));
    } else if (file.logical().contains(member)) {
      SimHost builder = world.host(name + "-builders");
      builders.put(name, builder);
      LogicalController.start(
          loop -> (loop.contains("bulk") ? builder : host).newLoop(loop),
          file,
          name,
          newPost(name),
          promptRules);
    } else {
      chassis.put(name, ChassisController.start(host, file, name, newPost(name)));
    }
  }

  private MapPost newPost(String name) {
    posts.put(name, new MapPost(ShardMap.of(file)));
    return posts.get(name);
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
