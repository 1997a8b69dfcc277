package dev.tern.input;

import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Result;
import dev.tern.confirm.Installs;
import dev.tern.confirm.log.CommitPoint;
import dev.tern.consensus.DeferredLog;
import dev.tern.input.health.ClusterHealth;
import dev.tern.input.health.Controllers;
import dev.tern.input.health.MapView;
import dev.tern.input.health.NodeProbes;
import dev.tern.input.health.Witnesses;
import dev.tern.input.history.GroupHistory;
import dev.tern.input.history.PendingMarks;
import dev.tern.input.publish.GroupPublisher;
import dev.tern.input.replica.Configuration;
import dev.tern.input.waits.ChassisInquiry;
import dev.tern.input.waits.LoggedSeats;
import dev.tern.node.Fatal;
import dev.tern.node.Loop;
import dev.tern.node.Member.Service;
import dev.tern.node.Tunable;
import dev.tern.node.map.Layer;
import dev.tern.node.map.MapDesk;
import java.util.function.Consumer;

/**
 * The ports that logical and chassis controllers dial, and all that their links can reach. These
 * open before the log, which waits for its witnesses to call here before it may lead.
 */
final class LinksStage {
  final DeferredLog<Result> log;
  final Configuration configuration;
  final MapView maps;
  final Controllers controllers;
  final NodeProbes probes;
  final GroupHistory history;
  final MapDesk desk;
  final Loop installsLoop;
  final Loop groupsLoop;
  final ClusterHealth health;
  final Installs installs;
  final PendingMarks marks;
  private final StageSetup setup;

  LinksStage(StageSetup setup) {
    this.setup = setup;
    ConfigMachine machine = setup.machine();
    log = new DeferredLog<>(setup.name());
    configuration = new Configuration(machine, log);
    maps = new MapView(setup.cluster(), machine::map);
    controllers =
        new Controllers(
            setup.cluster(), setup.name(), log::voters, () -> log.status().leader(), maps);
    probes = new NodeProbes(setup.cluster(), setup.host().tls(), configuration::switches);
    history = new GroupHistory(setup.tuning().get(Tunable.GROUP_HISTORY_BYTES), System::nanoTime);
    desk = new MapDesk(setup.self());
    installsLoop = desk.sharing(setup.host().newLoop("installs"), Layer.CHASSIS);
    groupsLoop = desk.sharing(setup.host().newLoop("groups"), Layer.LOGICAL);
    health = new ClusterHealth(controllers, probes::ask, installsLoop::nanoTime);

    installs = new Installs(installsLoop, machine::appliedLog, this::fetchCommitPoint);
    marks =
        new PendingMarks(setup.data().resolve("marks"), installs::mark, Thread::startVirtualThread);
    setup.atClose().accept(marks::close);
    desk.switchesAt(installs::switchesAt);
    installs.doubtWhile(log::inDoubt);
    installs.historyBeganAt(machine::historyBegan);
    installs.recallMarksFrom(stamp -> marks.mark(stamp.cluster(), stamp.group()));
    installs.onDivergence(
        new Witnesses(
            () -> maps.get().holders(Layer.CHASSIS),
            log::era,
            machine::historyBegan,
            System::nanoTime,
            log::doubt));
    installs.recordSeatsIn(new LoggedSeats(configuration, log::leads));
    installs.absences.inquireBy(
        new ChassisInquiry(health, log::noteOf, installsLoop, () -> log.status().members()));
  }

  /** Opens both ports, and gives what serves the logical controllers' one. */
  GroupPublisher start() {
    installs.start(setup.endpoint(Service.CONFIRMATIONS));
    var publisher =
        new GroupPublisher(
            groupsLoop,
            setup.endpoint(Service.GROUPS),
            setup.tuning(),
            setup.machine(),
            log.applyThread(),
            task -> setup.workers().bulk().execute(() -> Fatal.guard(task)),
            () -> log.ready() || log.restartsWithAll());
    publisher.switchesAt(installs::switchesAt);
    return publisher;
  }

  private void fetchCommitPoint(Consumer<CommitPoint> answer) {
    log.readBarrier()
        .thenRun(() -> answer.accept(new CommitPoint(configuration.cluster(), history.newest())));
  }
}
