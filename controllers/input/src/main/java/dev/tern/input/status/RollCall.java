package dev.tern.input.status;

import dev.tern.confirm.Installs;
import dev.tern.confirm.tier.InstallStatus;
import dev.tern.input.admission.ChassisProgress;
import dev.tern.input.clock.Duties;
import dev.tern.input.health.Controllers;
import dev.tern.input.health.Monitor;
import dev.tern.input.health.NodeProbes;
import dev.tern.input.http.InputMetrics;
import dev.tern.node.DiskTrouble;
import dev.tern.node.Json;
import dev.tern.node.Member;
import dev.tern.node.map.ShardMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Asks every controller how it stands: for the status, and now and then for the gauges. */
public record RollCall(
    Controllers controllers,
    NodeProbes probes,
    Monitor monitor,
    Installs installs,
    Executor worker) {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

  public void addTo(Duties duties) {
    duties.every(PERIOD_NANOS, this::measure);
  }

  /** This controller's own answer, as {@code /status} gives it. */
  public ObjectNode answer(Monitor.Own own) {
    return Json.MAPPER
        .<ObjectNode>valueToTree(own)
        .put("name", controllers.self())
        .set(DiskTrouble.MEMBER, Json.MAPPER.valueToTree(monitor.diskTrouble()))
        .put(ControllerLayout.ZONE, controllers.file().member(controllers.self()).zoneOrHost());
  }

  /** The reports of these and of the map's controllers, if they answer. It ends on the worker. */
  CompletableFuture<Map<String, JsonNode>> ask(List<Member> others) {
    Map<String, CompletableFuture<Optional<JsonNode>>> reports = new HashMap<>();
    return CompletableFuture.supplyAsync(
            () -> {
              Stream.concat(others.stream(), controllers.lower().stream())
                  .filter(member -> !member.name().equals(controllers.self()))
                  .forEach(member -> reports.put(member.name(), probes.ask(member)));
              return reports.values().toArray(CompletableFuture[]::new);
            },
            worker)
        .thenCompose(CompletableFuture::allOf)
        .thenApplyAsync(
            _ -> {
              Map<String, JsonNode> answers = new HashMap<>();
              reports.forEach(
                  (node, report) -> report.join().ifPresent(it -> answers.put(node, it)));
              return answers;
            },
            worker);
  }

  /** An input controller that neither votes nor answers was removed, or has yet to be added. */
  List<Member> present(List<Member> inputs, Map<String, JsonNode> reports) {
    List<String> voters = monitor.members();
    return inputs.stream()
        .filter(
            it -> voters.isEmpty() || voters.contains(it.name()) || reports.containsKey(it.name()))
        .toList();
  }

  ControllerLayout spread(List<Member> inputs, Map<String, JsonNode> reports) {
    return ControllerLayout.of(
        controllers.file(),
        controllers.map(),
        present(inputs, reports),
        monitor.members(),
        reports);
  }

  /** Whether a release that the map lacks has the switches. The map's tier takes none back. */
  static boolean superseded(ShardMap map, InstallStatus heard) {
    var newer = new ChassisProgress(heard.reporters()).newerRelease().reporters();
    return newer.isEmpty()
        ? heard.anyOrphaned()
        : newer.stream().allMatch(it -> map.node(it.node()).isEmpty());
  }

  /** A gauge that is not known has no value, since alerts take the least of all members. */
  private void measure() {
    var asked = new CompletableFuture<InstallStatus>();
    installs.status(0, asked::complete);
    List<Member> inputs = controllers.inputs();
    var _ =
        ask(inputs)
            .thenAcceptBothAsync(
                asked,
                (reports, heard) -> {
                  reports.put(controllers.self(), answer(monitor.own()));
                  ControllerLayout spread = spread(inputs, reports);
                  SurvivalForecast survival = SurvivalForecast.of(spread);
                  InputMetrics.ZONES.set(SurvivalForecast.Kind.ZONE.divide(spread).size());
                  if (superseded(controllers.map(), heard)) {
                    InputMetrics.FATAL_LOSSES.clear();
                    return;
                  }
                  for (SurvivalForecast.Kind kind : SurvivalForecast.Kind.values()) {
                    InputMetrics.FATAL_LOSSES
                        .labelValues(kind.toString())
                        .set((double) survival.fatal(kind));
                  }
                },
                worker);
  }
}
