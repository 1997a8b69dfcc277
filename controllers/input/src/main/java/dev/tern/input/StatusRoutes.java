package dev.tern.input;

import dev.tern.confirm.InstallStatus;
import dev.tern.confirm.Installs;
import dev.tern.confirm.LaggingSwitch;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.node.ClusterFile;
import dev.tern.node.Json;
import dev.tern.node.Member;
import dev.tern.node.http.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The whole cluster as this node sees it. It needs no majority, so it answers in an outage. */
record StatusRoutes(
    ClusterFile cluster,
    String name,
    AppliedState state,
    Configuration configuration,
    Monitor monitor,
    Installs installs,
    NodeProbes probes,
    Timeline timeline,
    Workers workers) {

  record Status(
      String node,
      String cluster,
      @Nullable String leader,
      long committed,
      long installed,
      int switches,
      long switchesChanged,
      List<Node> nodes,
      List<Lagging> laggingSwitches,
      List<String> goneSwitches) {}

  /** One controller. Its lag is in groups; both are null unless it is heard and loaded. */
  record Node(
      String name,
      String role,
      String state,
      boolean healthy,
      @Nullable Long group,
      @Nullable Long lag,
      @Nullable String detail) {}

  /** A switch that is not known to be right. It is {@code unknown} if nothing is known of it. */
  record Lagging(
      String name, long lag, String reason, boolean unknown, @Nullable String foreignCluster) {}

  void addTo(Routes routes) {
    routes.forOperators("GET /v1/status", _ -> status());
    routes.forOperators(
        "GET /v1/status/switches",
        _ ->
            CompletableFuture.supplyAsync(
                () -> Response.json(Map.of("names", switches().map(Resource::name).toList())),
                workers.bulk()));
    routes.forOperators(
        "GET /v1/status/timing",
        _ ->
            CompletableFuture.supplyAsync(
                () -> Response.json(Map.of("seconds", timeline.seconds())), workers.bulk()));
  }

  private CompletableFuture<Response> status() {
    long askedAt = state.group();
    Map<String, CompletableFuture<Optional<JsonNode>>> reports = new HashMap<>();
    return CompletableFuture.supplyAsync(
            () -> {
              for (Member member : cluster.members()) {
                if (!member.name().equals(name)) {
                  reports.put(member.name(), probes.ask(member));
                }
              }
              return reports.values().toArray(CompletableFuture[]::new);
            },
            workers.bulk())
        .thenCompose(CompletableFuture::allOf)
        .thenCompose(
            _ -> {
              var heard = new CompletableFuture<InstallStatus>();
              installs.status(heard::complete);
              return heard;
            })
        .thenApplyAsync(
            heard -> {
              Map<String, JsonNode> answers = new HashMap<>();
              reports.forEach(
                  (node, report) -> report.join().ifPresent(it -> answers.put(node, it)));
              return Response.json(assemble(answers, heard, askedAt));
            },
            workers.bulk());
  }

  /** Lag is measured from the group at which the nodes were asked, not from a later one. */
  private Status assemble(Map<String, JsonNode> reports, InstallStatus heard, long askedAt) {
    Monitor.Own own = monitor.own();
    reports.put(name, Json.MAPPER.valueToTree(own));
    long committed = heard.installed();
    List<Node> nodes = new ArrayList<>();
    for (Member member : cluster.inputs()) {
      Node node = node(member, "input", reports.get(member.name()), askedAt);
      committed = Math.max(committed, node.group() == null ? 0 : node.group());
      nodes.add(node);
    }
    for (String voter : monitor.members()) {
      if (cluster.inputs().stream().noneMatch(listed -> listed.name().equals(voter))) {
        String detail = "it votes, but " + name + " was started from a cluster file without it";
        nodes.add(new Node(voter, "input", "unlisted", false, null, null, detail));
      }
    }
    cluster
        .logical()
        .forEach(it -> nodes.add(node(it, "logical", reports.get(it.name()), askedAt)));
    cluster
        .chassis()
        .forEach(it -> nodes.add(node(it, "chassis", reports.get(it.name()), askedAt)));
    return new Status(
        name,
        HexFormat.of().toHexDigits(state.cluster()),
        own.leader(),
        committed,
        heard.installed(),
        state.switches(),
        state.switchesChanged(),
        nodes,
        lagging(heard, committed),
        heard.lagging().stream().filter(LaggingSwitch::gone).map(LaggingSwitch::name).toList());
  }

  private Stream<Resource> switches() {
    return configuration.current().all(Resource.SYSTEM_TENANT, Kind.SWITCH);
  }

  /** No news of a switch is good news only while its chassis shard is heard. */
  private List<Lagging> lagging(InstallStatus heard, long committed) {
    var byKey = new TreeMap<Integer, Lagging>();
    var unknown = "unknown: no chassis controller speaks for it";
    switches()
        .filter(node -> !heard.knows(node.key()))
        .forEach(
            node ->
                byKey.put(
                    node.key(),
                    new Lagging(node.name(), committed - heard.installed(), unknown, true, null)));
    heard.lagging().stream()
        .filter(entry -> !entry.gone())
        .forEach(entry -> byKey.put(entry.key(), lagging(entry, committed)));
    return List.copyOf(byKey.values());
  }

  private static Node node(Member member, String role, @Nullable JsonNode report, long newest) {
    if (report == null) {
      return new Node(member.name(), role, "unreachable", false, null, null, null);
    }
    boolean ready = report.path("ready").asBoolean(false);
    long group = report.path("group").asLong(0);
    boolean loaded = ready || group > 0;
    return new Node(
        member.name(),
        role,
        report.path("state").stringValue(ready ? "ready" : group > 0 ? "stalled" : "loading"),
        ready,
        loaded ? group : null,
        loaded ? Math.max(0, newest - group) : null,
        report.path("detail").stringValue(null));
  }

  private static Lagging lagging(LaggingSwitch entry, long committed) {
    return new Lagging(
        entry.name(),
        Math.max(0, committed - Math.max(0, entry.firstLacking() - 1)),
        entry.reason(),
        false,
        entry.foreignCluster() == 0 ? null : HexFormat.of().toHexDigits(entry.foreignCluster()));
  }
}
