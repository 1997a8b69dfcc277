package dev.tern.simulation;

import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Group;
import dev.tern.confirm.Installs;
import dev.tern.confirm.log.CommitPoint;
import dev.tern.input.publish.GroupPublisher;
import dev.tern.node.ClusterFile;
import dev.tern.node.Host;
import dev.tern.node.Loop;
import dev.tern.node.Member;
import dev.tern.node.Member.Service;
import dev.tern.node.map.Layer;
import dev.tern.node.map.MapDesk;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** An input controller's real state machine, publisher and install tracker, over a given log. */
final class SimulatedInput {
  final Installs installs;
  final Loop installsLoop;
  final Loop applier;
  final ConfigMachine machine = new ConfigMachine();
  private final CommittedLog log;
  private final boolean leading;
  private final GroupPublisher publisher;
  private int applied;

  /** While true, this node hears of no commit and cannot ask the leader anything. */
  private boolean cutFromLeader;

  private boolean awaitsElection;

  /**
   * Starts the node.
   *
   * @param onDisk how many entries its disk holds, which may be far fewer than it once applied
   */
  SimulatedInput(Host host, ClusterFile cluster, Member self, CommittedLog log, int onDisk) {
    this.log = log;
    this.leading = self.equals(cluster.inputs().getFirst());
    this.applier = host.newLoop("apply");
    log.found(machine);
    for (; applied < onDisk; applied++) {
      machine.apply(applied, log.entry(applied));
    }
    MapDesk desk =
        log.map == null ? null : new SimulatedPlacer(applier, self, log, () -> !cutFromLeader).desk;
    BiFunction<Loop, Layer, Loop> sharing = desk == null ? (loop, _) -> loop : desk::sharing;
    publisher =
        new GroupPublisher(
            sharing.apply(host.newLoop("groups"), Layer.LOGICAL),
            cluster.endpoint(self, Service.GROUPS),
            cluster.tuning(),
            machine,
            applier,
            host.newLoop("background"),
            () -> !cutFromLeader || awaitsElection);
    publisher.restart();
    installsLoop = sharing.apply(host.newLoop("installs"), Layer.CHASSIS);
    installs = new Installs(installsLoop, machine::appliedLog, this::askLeader);
    publisher.switchesAt(installs::switchesAt);
    if (desk != null) {
      desk.switchesAt(installs::switchesAt);
    }
    installs.start(cluster.endpoint(self, Service.CONFIRMATIONS));
    follow();
  }

  /** Applies what has been committed since the last call, an entry to a step. */
  void follow() {
    applier.execute(
        () -> {
          if (!cutFromLeader && applied < log.size()) {
            applyNext();
            follow();
          }
        });
  }

  /** The same in one step. Call it on the applier. */
  void catchUp() {
    while (applied < log.size()) {
      applyNext();
    }
  }

  private void applyNext() {
    Group group = machine.apply(applied, log.entry(applied++)).group();
    if (group != null) {
      publisher.publish(group, leading);
    }
  }

  void cutFromLeader(boolean cut) {
    cutFromLeader = cut;
    awaitsElection = false;
    follow();
  }

  /** It has started with all others, and offers what its disk holds until it hears a leader. */
  void awaitElection() {
    cutFromLeader = true;
    awaitsElection = true;
  }

  private void askLeader(Consumer<CommitPoint> answer) {
    if (!cutFromLeader) {
      var point = new CommitPoint(CommittedLog.CLUSTER, log.group());
      applier.execute(() -> answer.accept(point));
    }
  }
}
