package dev.tern.input;

import dev.tern.confirm.Installs;
import dev.tern.input.api.Api;
import dev.tern.input.event.EventRoutes;
import dev.tern.input.event.Followers;
import dev.tern.input.event.GroupRoutes;
import dev.tern.input.event.HeldChanges;
import dev.tern.input.health.Monitor;
import dev.tern.input.health.PeerStatus;
import dev.tern.input.history.GroupHistory;
import dev.tern.input.http.OpenRequests;
import dev.tern.input.http.PastSearches;
import dev.tern.input.http.Routes;
import dev.tern.input.http.StartupQueue;
import dev.tern.input.http.Workers;
import dev.tern.input.replica.Configuration;
import dev.tern.input.replica.PastStates;
import dev.tern.input.rollout.RolloutRoutes;
import dev.tern.input.route.AuditRoutes;
import dev.tern.input.route.ForgetRoutes;
import dev.tern.input.route.LogRoutes;
import dev.tern.input.route.NodeRoutes;
import dev.tern.input.route.ResourceRoutes;
import dev.tern.input.route.TokenRoutes;
import dev.tern.input.route.TraceRoutes;
import dev.tern.input.status.LagRoutes;
import dev.tern.input.status.StatusRoutes;
import dev.tern.input.waits.InstallWaits;
import dev.tern.input.waits.PortStates;
import dev.tern.input.write.ChangeRoutes;
import dev.tern.input.write.LastRoom;
import dev.tern.input.write.RevertRoutes;
import dev.tern.node.Member.Service;
import dev.tern.node.http.AdminRoutes;
import dev.tern.node.http.HttpLimits;
import dev.tern.node.http.HttpServer;
import java.util.concurrent.CompletableFuture;

/** The HTTP port and its routes. */
final class ApiStage {
  final Routes routes = new Routes();
  private final StageSetup setup;
  private final Api api;

  ApiStage(StageSetup setup, LinksStage links, LogStage applied, DutiesStage duties) {
    this.setup = setup;
    Configuration configuration = links.configuration;
    Installs installs = links.installs;
    GroupHistory history = links.history;
    InstallWaits waits = duties.waits;
    PortStates ports = duties.ports;
    Monitor monitor = duties.monitor;
    Workers workers = setup.workers();
    var startupQueue = new StartupQueue(links.installsLoop, links.log::ready, monitor::allServed);

    var changes =
        new ChangeRoutes(
            configuration,
            waits,
            ports,
            monitor,
            applied.admission,
            startupQueue,
            duties.settler,
            applied.timeline,
            workers,
            new LastRoom(configuration, monitor.foreign(), workers));
    changes.addTo(routes);
    var past = new PastStates(configuration, applied.past, new PastSearches());
    new RevertRoutes(changes, past).addTo(routes);
    new ResourceRoutes(configuration, past, installs, ports, workers).addTo(routes);
    new GroupRoutes(configuration, history, waits, workers).addTo(routes);
    var followers =
        new Followers(
            history,
            configuration::upPorts,
            links.log::ready,
            waits.recorder()::hasten,
            workers.housekeeping());
    var held =
        new HeldChanges(
            history,
            reach -> EventRoutes.installed(waits, history, reach, workers.bulk()),
            System::nanoTime,
            workers.housekeeping());
    new EventRoutes(configuration, applied.state, history, followers, held, waits, ports, workers)
        .addTo(routes);
    new AuditRoutes(configuration, applied.trail, workers).addTo(routes);
    new TokenRoutes(configuration, workers).addTo(routes);
    new TraceRoutes(configuration, waits, monitor::health, workers).addTo(routes);
    new LagRoutes(configuration, history, waits, workers).addTo(routes);
    new ForgetRoutes(configuration, workers).addTo(routes);
    new LogRoutes(links.log, configuration).addTo(routes);
    new NodeRoutes(
            configuration, links.controllers, duties.attendances, duties.placer, workers.bulk())
        .addTo(routes);
    new RolloutRoutes(duties.rollouts).addTo(routes);
    new StatusRoutes(
            setup.name(),
            applied.state,
            configuration,
            monitor,
            installs,
            links.probes,
            applied.timeline,
            duties.roll,
            links.desk,
            duties.rollouts,
            () -> CompletableFuture.supplyAsync(applied.publisher::unheardShards, links.groupsLoop),
            workers)
        .addTo(routes);

    var admin =
        new AdminRoutes(
            monitor::ready,
            () -> {
              Monitor.Own own = monitor.own();
              return PeerStatus.of(own, links.desk, installs).writeTo(duties.roll.answer(own));
            },
            setup.host()::stuckLoop);
    api =
        new Api(
            setup.cluster().operatorTokenSha256(),
            configuration,
            routes,
            new OpenRequests(setup.tuning(), setup.machine()::shareOf),
            startupQueue,
            links.health,
            admin);
  }

  void start() {
    HttpServer server =
        HttpServer.start(
            setup.endpoint(Service.HTTP),
            setup.host().httpTls(),
            HttpLimits.api(setup.tuning()),
            api);
    setup.atClose().accept(server::close);
  }
}
