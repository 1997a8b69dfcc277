package dev.tern.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.schema.Access;
import dev.tern.consensus.LogStatus;
import dev.tern.consensus.Outcome;
import dev.tern.consensus.ReplicatedLog;
import dev.tern.input.clock.Duties;
import dev.tern.input.health.ClusterHealth;
import dev.tern.input.health.Controllers;
import dev.tern.input.http.Call;
import dev.tern.input.http.Deadlines;
import dev.tern.input.http.Routes;
import dev.tern.input.replica.Configuration;
import dev.tern.input.rollout.RolloutRoutes;
import dev.tern.input.rollout.Rollouts;
import dev.tern.input.waits.ChassisInquiry.Hearing;
import dev.tern.node.ClusterFile;
import dev.tern.node.Json;
import dev.tern.node.Loop;
import dev.tern.node.Member;
import dev.tern.node.http.Request;
import dev.tern.node.sim.SimHost;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** A {@link SimulatedInput} with the real health, rollout duty and rollout routes. */
final class RolloutMember {
  private static final long PING_NANOS = MILLISECONDS.toNanos(100);

  private record Note(long askedNanos, byte[] bytes) {}

  final String name;
  final SimHost host;
  final SimulatedInput input;
  final Rollouts rollouts;
  private final TwoTiers cluster;
  private final Loop loop;
  private final ClusterHealth health;
  private final Routes routes = new Routes();
  private final Map<String, Note> notes = new HashMap<>();
  private boolean deaf = true;

  RolloutMember(TwoTiers cluster, SimHost host, ClusterFile file, Path orderFile) {
    this.cluster = cluster;
    this.host = host;
    name = host.name();
    input = new SimulatedInput(host, file, file.member(name), cluster.log, cluster.log.size());
    loop = input.installsLoop;
    ReplicatedLog<Result> log = log();
    var configuration = new Configuration(input.machine, log);
    health =
        new ClusterHealth(
            new Controllers(file, name, file::inputs, () -> ready() ? cluster.leader() : null),
            this::probe,
            loop::nanoTime);
    Loop worker = host.newLoop("worker");
    rollouts = new Rollouts(log, configuration, input.installs, health, orderFile, worker, worker);
    new RolloutRoutes(rollouts).addTo(routes);
    var duties = new Duties(loop);
    rollouts.addTo(duties);
    duties.every(Deadlines.TICK, () -> health.tick(ready(), deaf));
    duties.every(PING_NANOS, this::ping);
  }

  boolean ready() {
    return cluster.inTouch(name) && cluster.leader() != null;
  }

  private void ping() {
    input.cutFromLeader(!ready());
    input.installs.knowsAll(yes -> deaf = !yes);
    for (RolloutMember peer : cluster.peersOf(name)) {
      var hearing = new Hearing(peer.ready(), peer.input.installs.absences.heardHere());
      notes.put(peer.name, new Note(loop.nanoTime(), hearing.toNote(peer.rollouts.note())));
    }
  }

  private CompletableFuture<Optional<JsonNode>> probe(Member asked) {
    return completedFuture(
        cluster.peersOf(name).stream()
            .filter(peer -> peer.name.equals(asked.name()))
            .findAny()
            .map(RolloutMember::status));
  }

  private JsonNode status() {
    return Json.MAPPER.valueToTree(
        Map.of(
            "ready",
            ready(),
            "deaf",
            deaf || health.outOfTouch(),
            "hears_chassis",
            input.installs.absences.heardHere()));
  }

  /** Has only the methods that rollouts need. */
  @SuppressWarnings("unchecked")
  private ReplicatedLog<Result> log() {
    return (ReplicatedLog<Result>)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ReplicatedLog.class},
            (_, method, args) ->
                switch (method.getName()) {
                  case "ready" -> ready();
                  case "leads" -> name.equals(cluster.leader());
                  case "applyThread" -> input.applier;
                  case "status" ->
                      new LogStatus(name, "", cluster.leader(), 0, 0, 0, TwoTiers.MEMBERS, null);
                  case "noteOf" ->
                      Optional.ofNullable(notes.get((String) args[0]))
                          .filter(note -> note.askedNanos >= (long) args[1])
                          .map(Note::bytes);
                  case "readBarrier", "witnessBarrier" -> barrier();
                  case "propose" -> propose((byte[]) args[0], (Consumer<Outcome<Result>>) args[2]);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  private CompletableFuture<Void> barrier() {
    return ready()
        ? CompletableFuture.runAsync(input::catchUp, input.applier)
        : CompletableFuture.failedFuture(new NoMajority());
  }

  /** The failure of a call that the log refuses. */
  static final class NoMajority extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private Void propose(byte[] command, Consumer<Outcome<Result>> done) {
    input.applier.execute(
        () -> {
          if (ready()) {
            Result result = cluster.commit(Command.decode(command));
            input.catchUp();
            done.accept(new Outcome.Applied<>(result));
          } else {
            done.accept(new Outcome.Unknown<>("no majority"));
          }
        });
    return null;
  }

  /** An operator's call. It never ends if this process does first. */
  CompletableFuture<JsonNode> call(String method, String path) {
    var request =
        new Request(
            method,
            path,
            Map.of(),
            null,
            null,
            null,
            null,
            0,
            0,
            0,
            null,
            new CompletableFuture<>());
    Routes.Route route =
        routes.all().stream()
            .filter(it -> List.of(it.method(), it.path()).equals(List.of(method, path)))
            .findAny()
            .orElseThrow();
    var call = new Call(request, Caller.OPERATOR, Access.OPERATOR, Map.of(), null);
    return CompletableFuture.supplyAsync(() -> route.handler().answer(call), loop)
        .thenCompose(answer -> answer)
        .thenApply(response -> Json.MAPPER.readTree(response.body()));
  }
}
