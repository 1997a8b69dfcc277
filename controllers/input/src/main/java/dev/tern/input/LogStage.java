package dev.tern.input;

import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Budget;
import dev.tern.config.command.Command;
import dev.tern.confirm.Installs;
import dev.tern.consensus.ReplicatedLog;
import dev.tern.input.admission.Admission;
import dev.tern.input.admission.ApplyTimer;
import dev.tern.input.balance.DownMembers;
import dev.tern.input.duty.FinishedMigrations;
import dev.tern.input.health.Timeline;
import dev.tern.input.history.GroupHistory;
import dev.tern.input.history.RecentGroups;
import dev.tern.input.publish.GroupPublisher;
import dev.tern.input.replica.AppliedState;
import dev.tern.input.replica.Configuration;
import dev.tern.input.trail.AuditTrail;
import dev.tern.input.trail.PastTrail;
import dev.tern.input.waits.GroupNews;
import dev.tern.input.waits.InstallSampler;

/** The log, and all that a snapshot or an entry is applied to. */
final class LogStage {
  final Timeline timeline = new Timeline();
  final GroupPublisher publisher;
  final Admission admission;
  final AuditTrail trail;
  final PastTrail past;
  final FinishedMigrations migrations;
  final DownMembers downMembers;
  final AppliedState state;
  private final StageSetup setup;
  private final LinksStage links;

  LogStage(StageSetup setup, LinksStage links, GroupPublisher publisher) {
    this.setup = setup;
    this.links = links;
    this.publisher = publisher;
    ConfigMachine machine = setup.machine();
    Installs installs = links.installs;
    GroupHistory history = links.history;
    admission =
        new Admission(
            setup.name(),
            setup.tuning(),
            this::tell,
            (change, nanos, answer) -> installs.watch(change.awaited(), nanos, answer),
            links.installsLoop,
            System::nanoTime);
    trail =
        new AuditTrail(
            setup.data().resolve("audit"),
            history,
            machine::groupTimes,
            setup.tuning(),
            System::currentTimeMillis,
            links.log::spareBytes);
    past =
        new PastTrail(
            setup.data().resolve("past"),
            setup.tuning(),
            System::currentTimeMillis,
            System::nanoTime,
            links.log::spareBytes,
            machine::catalog);
    migrations = new FinishedMigrations(links.installsLoop::nanoTime);
    downMembers = new DownMembers(machine, installs, setup.host().newLoop("balancers"));
    var sampler = new InstallSampler(installs, timeline, links.log::ready);
    var news = new GroupNews(installs, history);
    state =
        new AppliedState(
            machine,
            publisher,
            links.log::leads,
            history,
            new RecentGroups(
                setup.data().resolve("recent"), history, machine::upPorts, links.log::spareBytes),
            trail,
            past,
            sampler.andThen(migrations).andThen(news::applied).andThen(downMembers),
            () -> {
              news.skipped();
              downMembers.reload();
            },
            new ApplyTimer(admission, links.log::ready),
            installs::highestHeard,
            links.maps,
            links.desk);
  }

  /** Opens the data folder. The snapshot loads and the peers are dialed after this has returned. */
  void start(boolean found) {
    links.log.startAs(
        ReplicatedLog.start(
            setup.host(), setup.cluster(), setup.name(), setup.data(), found, state));
    setup.atClose().accept(links.log::close);
    trail.start();
    setup.atClose().accept(trail::close);
    past.start();
    setup.atClose().accept(past::close);
  }

  /** Below a command's level, admission does without it. */
  private void tell(Command command) {
    Configuration configuration = links.configuration;
    boolean urgent =
        command instanceof Command.Allow(Budget budget) && !budget.notice().verdicts().isEmpty();
    if (configuration.ready() && configuration.levels().current() >= command.level()) {
      var _ = configuration.prepare(command, command.encode(), urgent).apply(0);
    }
  }
}
