package dev.tern.input;

import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Budget;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.confirm.Installs;
import dev.tern.confirm.log.CommitPoint;
import dev.tern.consensus.ReplicatedLog;
import dev.tern.input.admission.Admission;
import dev.tern.input.admission.ApplyTimer;
import dev.tern.input.api.Api;
import dev.tern.input.balance.DownMembers;
import dev.tern.input.clock.Duties;
import dev.tern.input.duty.Attendances;
import dev.tern.input.duty.FinishedMigrations;
import dev.tern.input.duty.GatewayFailover;
import dev.tern.input.duty.HeapReport;
import dev.tern.input.duty.KeptProgress;
import dev.tern.input.duty.LevelRollout;
import dev.tern.input.duty.PeersProgress;
import dev.tern.input.duty.Placer;
import dev.tern.input.duty.VoterNews;
import dev.tern.input.event.EventRoutes;
import dev.tern.input.event.Followers;
import dev.tern.input.event.GroupRoutes;
import dev.tern.input.health.ClusterHealth;
import dev.tern.input.health.Controllers;
import dev.tern.input.health.MapView;
import dev.tern.input.health.Monitor;
import dev.tern.input.health.NodeProbes;
import dev.tern.input.health.PeerStatus;
import dev.tern.input.health.Settler;
import dev.tern.input.health.Timeline;
import dev.tern.input.health.UnheardSwitches;
import dev.tern.input.health.Witnesses;
import dev.tern.input.history.GroupHistory;
import dev.tern.input.history.InstalledMark;
import dev.tern.input.history.PendingMarks;
import dev.tern.input.history.RecentGroups;
import dev.tern.input.history.RecollectionFile;
import dev.tern.input.http.OpenRequests;
import dev.tern.input.http.Routes;
import dev.tern.input.http.StartupQueue;
import dev.tern.input.http.Workers;
import dev.tern.input.publish.GroupPublisher;
import dev.tern.input.replica.AppliedState;
import dev.tern.input.replica.Configuration;
import dev.tern.input.route.AuditRoutes;
import dev.tern.input.route.ForgetRoutes;
import dev.tern.input.route.LogRoutes;
import dev.tern.input.route.NodeRoutes;
import dev.tern.input.route.ResourceRoutes;
import dev.tern.input.route.TokenRoutes;
import dev.tern.input.route.TraceRoutes;
import dev.tern.input.status.LagRoutes;
import dev.tern.input.status.RollCall;
import dev.tern.input.status.StatusRoutes;
import dev.tern.input.trail.AuditTrail;
import dev.tern.input.waits.ChassisInquiry;
import dev.tern.input.waits.GroupNews;
import dev.tern.input.waits.InstallSampler;
import dev.tern.input.waits.InstallWaits;
import dev.tern.input.waits.LoggedSeats;
import dev.tern.input.waits.PortStates;
import dev.tern.input.write.ChangeRoutes;
import dev.tern.input.write.KeyClock;
import dev.tern.node.ClusterFile;
import dev.tern.node.Fatal;
import dev.tern.node.Loop;
import dev.tern.node.Member;
import dev.tern.node.Member.Service;
import dev.tern.node.NettyHost;
import dev.tern.node.Tls;
import dev.tern.node.Tunable;
import dev.tern.node.Tuning;
import dev.tern.node.http.AdminRoutes;
import dev.tern.node.http.HttpLimits;
import dev.tern.node.http.HttpServer;
import dev.tern.node.map.Layer;
import dev.tern.node.map.MapDesk;
import io.netty.handler.ssl.ClientAuth;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * One input controller, assembled. A change passes through these threads:
 *
 * <pre>
 * http: parse -&gt; log: save -&gt; apply -&gt; groups: send to the logical controllers
 *                               \-&gt; installs: wait for the switches -&gt; http: answer
 * </pre>
 */
public final class InputController implements AutoCloseable {
  private final ArrayDeque<Runnable> closers = new ArrayDeque<>();
  private final ConfigMachine machine = new ConfigMachine();
  private final Timeline timeline = new Timeline();
  private final Routes routes = new Routes();

  /** The log calls its state machine, and chassis controllers dial, while it is still starting. */
  private final CompletableFuture<ReplicatedLog<Result>> startedLog = new CompletableFuture<>();

  private final Admission admission;
  private final AppliedState state;
  private final Configuration configuration;
  private final Monitor monitor;
  private final Workers workers;

  /**
   * Starts the named input controller, without waiting for its peers.
   *
   * @param found permits founding a new cluster, if every input controller's folder is empty
   */
  public static InputController start(ClusterFile cluster, String name, Path data, boolean found) {
    return new InputController(cluster, name, data, found);
  }

  private InputController(ClusterFile cluster, String name, Path data, boolean found) {
    Member self = cluster.member(name);
    if (!cluster.inputs().contains(self)) {
      throw new IllegalArgumentException(name + " is not an input controller");
    }
    Tuning tuning = cluster.tuning();
    var host = new NettyHost(cluster, name);
    workers = new Workers(tuning, machine::shareOf);
    closers.push(workers::close); // After the loops, which hand them work until they stop.
    closers.push(host::close);
    try {
      var maps = new MapView(cluster, machine::map);
      var desk = new MapDesk(self);
      Loop loop = desk.sharing(host.newLoop("installs"));
      var history = new GroupHistory(tuning.get(Tunable.GROUP_HISTORY_BYTES), System::nanoTime);
      Executor applyThread = task -> startedLog.thenAccept(log -> log.applyThread().execute(task));
      Loop groupsLoop = desk.sharing(host.newLoop("groups"));
      var publisher =
          new GroupPublisher(
              groupsLoop,
              cluster.endpoint(self, Service.GROUPS),
              tuning,
              machine,
              applyThread,
              task -> workers.bulk().execute(() -> Fatal.guard(task)),
              this::logReady);
      var installs =
          new Installs(
              loop,
              cluster.endpoint(self, Service.CONFIRMATIONS),
              machine::appliedLog,
              this::fetchCommitPoint);
      installs.doubtWhile(() -> !startedLog.isDone() || startedLog.join().inDoubt());
      installs.historyBeganAt(machine::historyBegan);
      var marks =
          new PendingMarks(data.resolve("marks"), installs::mark, Thread::startVirtualThread);
      closers.push(marks::close);
      installs.recallMarksFrom(stamp -> marks.mark(stamp.cluster(), stamp.group()));
      var sampler = new InstallSampler(installs, timeline, this::logReady);
      admission =
          new Admission(
              name,
              tuning,
              this::logBudget,
              (change, nanos, answer) -> installs.watch(change.awaited(), nanos, answer),
              loop,
              System::nanoTime);
      var meter = new ApplyTimer(admission, this::logReady);
      var trail =
          new AuditTrail(
              data.resolve("audit"),
              history,
              machine::groupTimes,
              tuning,
              System::currentTimeMillis);
      var recent = new RecentGroups(data.resolve("recent"), history, machine::upPorts);
      var migrations = new FinishedMigrations(loop::nanoTime);
      var news = new GroupNews(installs, history);
      var downMembers = new DownMembers(machine, installs, host.newLoop("balancers"));
      state =
          new AppliedState(
              machine,
              publisher,
              this::leading,
              history,
              recent,
              trail,
              sampler.andThen(migrations).andThen(news::applied).andThen(downMembers),
              () -> {
                news.skipped();
                downMembers.reload();
              },
              meter,
              installs::highestHeard,
              maps,
              desk);

      ReplicatedLog<Result> log = ReplicatedLog.start(host, cluster, name, data, found, state);
      closers.push(log::close);
      // Other threads use the configuration as soon as they see that the log has started.
      configuration = new Configuration(machine, log);
      startedLog.complete(log);
      trail.start();
      closers.push(trail::close);

      installs.onDivergence(
          new Witnesses(
              () -> maps.get().holders(Layer.CHASSIS),
              log::era,
              machine::historyBegan,
              System::nanoTime,
              log::doubt));
      installs.recordSeatsIn(new LoggedSeats(configuration, log::leads));
      var probes = new NodeProbes(cluster, host.tls(), configuration::switches);
      closers.push(probes::close);
      var controllers =
          new Controllers(cluster, name, log::voters, () -> log.status().leader(), maps);
      var health = new ClusterHealth(controllers, probes::ask, loop::nanoTime);
      var unheard = new UnheardSwitches(configuration, health);
      var settler = new Settler(installs, configuration, health::outOfTouch);
      var waits = new InstallWaits(installs, configuration, health, loop, workers.bulk());
      installs.absences.inquireBy(new ChassisInquiry(health, loop, () -> log.status().members()));
      var ports = new PortStates(configuration, health, unheard, workers.housekeeping());
      monitor =
          new Monitor(log, configuration, state, admission, settler, health, unheard::hearsAll);
      var mark = new InstalledMark(data.resolve("installed"), installs);
      var recollection =
          new RecollectionFile(data.resolve("confirmed"), installs, Thread::startVirtualThread);
      closers.push(recollection::close);

      var duties = new Duties(loop);
      monitor.addTo(duties, installs, mark, workers.housekeeping());
      new KeptProgress(state, installs, mark, recollection, marks).addTo(duties);
      new PeersProgress(state, configuration, installs, health).addTo(duties);
      waits.recorder().addTo(duties);
      ports.addTo(duties);
      unheard.addTo(duties, installs, workers.housekeeping());
      timeline.addTo(duties);
      new LevelRollout(health, configuration::submit).addTo(duties, monitor);
      new HeapReport(name, machine, configuration).addTo(duties, monitor);
      new KeyClock(machine, configuration::submit).addTo(duties);
      new VoterNews(controllers, installs, publisher).addTo(duties);
      var attendances = new Attendances(health, desk, monitor::members);
      var placer = Placer.of(attendances, configuration);
      placer.addTo(new Duties(host.newLoop("map")));
      new GatewayFailover(configuration, installs, health).addTo(duties);
      downMembers.start(configuration, health);
      migrations.addTo(duties, configuration, waits, workers.bulk());
      var roll = new RollCall(controllers, probes, monitor, installs, workers.bulk());
      roll.addTo(duties);
      publisher.addTo(new Duties(groupsLoop));

      new ChangeRoutes(configuration, waits, ports, monitor, admission, settler, timeline, workers)
          .addTo(routes);
      new ResourceRoutes(configuration, installs, ports, workers).addTo(routes);
      new GroupRoutes(configuration, history, waits, workers).addTo(routes);
      var followers =
          new Followers(
              history,
              configuration::upPorts,
              log::ready,
              waits.recorder()::hasten,
              workers.housekeeping());
      new EventRoutes(configuration, state, history, followers, waits, ports, workers)
          .addTo(routes);
      new AuditRoutes(configuration, trail, workers).addTo(routes);
      new TokenRoutes(configuration, workers).addTo(routes);
      new TraceRoutes(configuration, waits, monitor::health, workers).addTo(routes);
      new LagRoutes(configuration, history, waits, workers).addTo(routes);
      new ForgetRoutes(configuration, workers).addTo(routes);
      new LogRoutes(log, configuration).addTo(routes);
      new NodeRoutes(configuration, controllers, attendances, placer, workers.bulk()).addTo(routes);
      new StatusRoutes(
              name,
              state,
              configuration,
              monitor,
              installs,
              probes,
              timeline,
              roll,
              () -> CompletableFuture.supplyAsync(publisher::unheardShards, groupsLoop),
              workers)
          .addTo(routes);

      var admin =
          new AdminRoutes(
              monitor::ready,
              () -> {
                Monitor.Own own = monitor.own();
                return PeerStatus.of(own, desk, installs).writeTo(roll.answer(own));
              },
              host::stuckLoop);
      Tls tls = host.tls();
      HttpServer server =
          HttpServer.start(
              cluster.endpoint(self, Service.HTTP),
              tls == null ? null : tls.server(ClientAuth.NONE),
              HttpLimits.api(tuning),
              new Api(
                  cluster.operatorTokenSha256(),
                  configuration,
                  routes,
                  new OpenRequests(tuning, machine::shareOf),
                  new StartupQueue(loop, log::ready, answer -> monitor.allServed(installs, answer)),
                  health,
                  admin));
      closers.push(server::close);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Below the level that has budgets, nothing is deferred. */
  private void logBudget(Budget budget) {
    var command = new Command.Allow(budget);
    if (logReady() && configuration.levels().current() >= command.level()) {
      var _ =
          configuration
              .prepare(command, command.encode(), !budget.notice().verdicts().isEmpty())
              .apply(0);
    }
  }

  private boolean leading() {
    return startedLog.isDone() && startedLog.join().leads();
  }

  private boolean logReady() {
    return startedLog.isDone() && startedLog.join().ready();
  }

  private void fetchCommitPoint(Consumer<CommitPoint> answer) {
    startedLog
        .thenCompose(ReplicatedLog::readBarrier)
        .thenRun(() -> answer.accept(new CommitPoint(state.cluster(), state.group())));
  }

  /** Whether this node has caught up, knows a leader and is making progress. */
  public boolean ready() {
    return monitor.ready();
  }

  public Configuration configuration() {
    return configuration;
  }

  Workers workers() {
    return workers;
  }

  public Routes routes() {
    return routes;
  }

  @Override
  public void close() {
    while (!closers.isEmpty()) {
      closers.pop().run();
    }
  }
}
