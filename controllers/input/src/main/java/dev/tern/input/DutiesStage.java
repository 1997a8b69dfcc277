package dev.tern.input;

import dev.tern.confirm.Installs;
import dev.tern.input.clock.Duties;
import dev.tern.input.duty.Attendances;
import dev.tern.input.duty.GatewayFailover;
import dev.tern.input.duty.HeapReport;
import dev.tern.input.duty.KeptProgress;
import dev.tern.input.duty.LevelRollout;
import dev.tern.input.duty.LossRecorder;
import dev.tern.input.duty.Placer;
import dev.tern.input.duty.TunnelRecorder;
import dev.tern.input.duty.VoterNews;
import dev.tern.input.health.ClusterHealth;
import dev.tern.input.health.Monitor;
import dev.tern.input.health.Settler;
import dev.tern.input.health.UnheardSwitches;
import dev.tern.input.history.RecollectionFile;
import dev.tern.input.http.Workers;
import dev.tern.input.replica.Configuration;
import dev.tern.input.rollout.Rollouts;
import dev.tern.input.status.RollCall;
import dev.tern.input.waits.ChassisInquiry;
import dev.tern.input.waits.InstallWaits;
import dev.tern.input.waits.PortStates;
import dev.tern.input.write.KeyClock;

/** The periodic work: watching the cluster, recording progress, and placing shards. */
final class DutiesStage {
  final UnheardSwitches unheard;
  final Settler settler;
  final InstallWaits waits;
  final PortStates ports;
  final Monitor monitor;
  final Attendances attendances;
  final Placer placer;
  final RollCall roll;
  final Rollouts rollouts;
  private final KeptProgress kept;
  private final StageSetup setup;
  private final TunnelRecorder tunnels;
  private final LinksStage links;
  private final LogStage applied;

  DutiesStage(StageSetup setup, LinksStage links, LogStage applied) {
    this.setup = setup;
    this.links = links;
    this.applied = applied;
    Configuration configuration = links.configuration;
    ClusterHealth health = links.health;
    Installs installs = links.installs;
    Workers workers = setup.workers();
    unheard = new UnheardSwitches(configuration, health);
    tunnels = new TunnelRecorder(configuration, installs);
    settler = new Settler(tunnels::settled, configuration, health::outOfTouch);
    waits = new InstallWaits(installs, configuration, health, links.installsLoop, workers.bulk());
    ports = new PortStates(configuration, health, unheard, workers.housekeeping());
    var recollection =
        new RecollectionFile(
            setup.data().resolve("confirmed"), installs, Thread::startVirtualThread);
    setup.atClose().accept(recollection::close);
    kept = new KeptProgress(applied.state, installs, recollection, links.marks);
    monitor =
        new Monitor(
            links.log,
            configuration,
            applied.state,
            applied.admission,
            settler,
            health,
            unheard::hearsAll,
            installs);
    attendances = new Attendances(health, links.desk, monitor::members);
    placer = Placer.of(attendances, configuration, installs.releases::inUse);
    rollouts =
        new Rollouts(
            links.log,
            configuration,
            installs,
            health,
            setup.data().resolve("rollout"),
            workers.housekeeping(),
            Thread::startVirtualThread);
    roll = new RollCall(links.controllers, links.probes, monitor, installs, workers.bulk());
  }

  void start() {
    Configuration configuration = links.configuration;
    ClusterHealth health = links.health;
    Installs installs = links.installs;
    Workers workers = setup.workers();
    links.probes.start();
    links.log.tellMembers(
        () ->
            new ChassisInquiry.Hearing(
                    monitor.ready() && setup.host().stuckLoop().isEmpty(),
                    installs.absences.heardHere())
                .toNote(rollouts.note()));
    setup.atClose().accept(links.probes::close);
    var duties = new Duties(links.installsLoop);
    monitor.addTo(duties, workers.housekeeping());
    kept.addTo(duties);
    waits.recorder().addTo(duties);
    new LossRecorder(configuration, installs, health).addTo(duties);
    tunnels.addTo(duties);
    ports.addTo(duties);
    unheard.addTo(duties, installs, workers.housekeeping());
    applied.timeline.addTo(duties);
    rollouts.addTo(duties);
    new LevelRollout(health, rollouts::unfinished, configuration::submit).addTo(duties, monitor);
    new HeapReport(setup.name(), setup.machine(), configuration).addTo(duties, monitor);
    new KeyClock(setup.machine(), configuration::submit).addTo(duties);
    new VoterNews(links.controllers, installs, applied.publisher).addTo(duties);
    placer.addTo(new Duties(setup.host().newLoop("map")));
    new GatewayFailover(configuration, installs, health).addTo(duties);
    applied.downMembers.start(configuration, health);
    applied.migrations.addTo(duties, configuration, waits, workers.bulk());
    roll.addTo(duties);
    applied.publisher.addTo(new Duties(links.groupsLoop));
  }
}
