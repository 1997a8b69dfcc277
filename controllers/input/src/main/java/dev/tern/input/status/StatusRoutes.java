package dev.tern.input.status;

import dev.tern.confirm.Installs;
import dev.tern.confirm.tier.InstallStatus;
import dev.tern.input.health.Monitor;
import dev.tern.input.health.NodeProbes;
import dev.tern.input.health.OverdueSwitches;
import dev.tern.input.health.Timeline;
import dev.tern.input.http.Routes;
import dev.tern.input.http.Workers;
import dev.tern.input.replica.AppliedState;
import dev.tern.input.replica.Configuration;
import dev.tern.input.rollout.RolloutStatus.Brief;
import dev.tern.input.rollout.Rollouts;
import dev.tern.input.status.SwitchListing.FormerDatapath;
import dev.tern.input.status.SwitchListing.Lagging;
import dev.tern.model.Resource;
import dev.tern.node.Member;
import dev.tern.node.http.Response;
import dev.tern.node.map.Layer;
import dev.tern.node.map.MapDesk;
import dev.tern.node.map.ShardMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The whole cluster as this node sees it. It needs no majority, so it answers in an outage. */
public record StatusRoutes(
    String name,
    AppliedState state,
    Configuration configuration,
    Monitor monitor,
    Installs installs,
    NodeProbes probes,
    Timeline timeline,
    RollCall roll,
    MapDesk desk,
    Rollouts rollouts,
    Supplier<CompletableFuture<Integer>> unheardLogicalShards,
    Workers workers) {

  /**
   * The groups are null where nothing but this node's own disk speaks for them.
   *
   * @param atLeast no input controller that serves is heard, so groups and lags may be too low
   * @param installing some replica of every logical and chassis shard is at work, in each tier that
   *     is to have switches
   * @param saving most input controllers serve, and are in touch
   */
  record Status(
      String node,
      String cluster,
      @Nullable String leader,
      @Nullable Long committed,
      @Nullable Long installed,
      boolean atLeast,
      boolean saving,
      boolean installing,
      int switches,
      long switchesChanged,
      List<Node> nodes,
      List<Lagging> laggingSwitches,
      List<String> goneSwitches,
      List<FormerDatapath> formerDatapaths,
      List<String> advice,
      @Nullable String rollout,
      @Nullable String rolloutState,
      SurvivalForecast survives,
      List<ZoneStatus> zones,
      List<ControllerLayout.Runners> shards) {}

  /**
   * One controller. Its group and its lag, in groups, are null unless they are known.
   *
   * @param admission an input controller's {@link dev.tern.input.admission.Limit}
   */
  record Node(
      String name,
      String role,
      @Nullable String zone,
      String state,
      boolean healthy,
      boolean drained,
      @Nullable Long group,
      @Nullable Long lag,
      @Nullable String detail,
      @Nullable String page,
      @Nullable JsonNode admission) {}

  public void addTo(Routes routes) {
    routes.forOperators("GET /v1/status", _ -> status());
    routes.forOperators(
        "GET /v1/status/switches",
        _ ->
            CompletableFuture.supplyAsync(
                () ->
                    Response.json(
                        Map.of("names", configuration.switches().map(Resource::name).toList())),
                workers.bulk()));
    routes.forOperators(
        "GET /v1/status/timing",
        _ ->
            CompletableFuture.supplyAsync(
                () -> Response.json(Map.of("seconds", timeline.seconds())), workers.bulk()));
  }

  private CompletableFuture<Response> status() {
    long askedAt = state.group();
    List<Member> inputs = roll.controllers().inputs();
    List<Member> asked =
        Stream.concat(inputs.stream(), secondTier().stream().map(ShardMap.Node::member)).toList();
    return rollouts
        .brief()
        .thenCompose(
            rollout ->
                roll.ask(asked).thenCompose(answers -> status(inputs, answers, rollout, askedAt)));
  }

  /** The nodes of a release that is to have switches, and that the map lacks. */
  private List<ShardMap.Node> secondTier() {
    return desk.beside(roll.controllers().map(), installs.releases.inUse());
  }

  private CompletableFuture<Response> status(
      List<Member> inputs, Map<String, JsonNode> answers, Brief rollout, long askedAt) {
    Monitor.Own own = monitor.own();
    answers.put(name, probes.withOwnWarning(name, roll.answer(own)));
    long due = due(reportsOf(inputs, answers));
    var asked = new CompletableFuture<InstallStatus>();
    installs.status(due, asked::complete);
    return asked.thenComposeAsync(
        heard ->
            OverdueSwitches.find(heard, configuration, state.group() < due, workers.bulk())
                .thenCombineAsync(
                    anotherTierWorks(heard),
                    (overdue, another) ->
                        Response.json(
                            assemble(
                                own, inputs, answers, heard, overdue, another, rollout, askedAt)),
                    workers.bulk()),
        workers.bulk());
  }

  private static List<JsonNode> reportsOf(List<Member> members, Map<String, JsonNode> reports) {
    return members.stream().flatMap(it -> Stream.ofNullable(reports.get(it.name()))).toList();
  }

  /**
   * The last group that may have been saved over a second ago. A node that has just started, was
   * paused or applies late takes old groups for new ones, so the member that had it first decides.
   * If none can tell, all groups count as old.
   */
  private static long due(List<JsonNode> inputs) {
    List<JsonNode> serving = serving(inputs);
    boolean dated = serving.stream().anyMatch(it -> it.hasNonNull("due"));
    return highest(serving.isEmpty() ? inputs : serving, dated ? "due" : "group");
  }

  private static List<JsonNode> serving(List<JsonNode> inputs) {
    return inputs.stream().filter(it -> it.path("ready").asBoolean()).toList();
  }

  private List<Node> inputNodes(
      List<Member> inputs,
      ControllerLayout spread,
      Map<String, JsonNode> reports,
      @Nullable Long from) {
    List<Node> nodes = new ArrayList<>();
    roll.present(inputs, reports)
        .forEach(it -> nodes.add(node(it, "input", spread, reports, from)));
    for (String voter : monitor.members()) {
      if (inputs.stream().noneMatch(input -> input.name().equals(voter))) {
        nodes.add(
            new Node(
                voter, "input", null, "unreachable", false, false, null, null, null, null, null));
      }
    }
    return nodes;
  }

  private static String stateIn(JsonNode report, boolean servesAShard) {
    boolean ready = report.path("ready").asBoolean(false);
    return report
        .path("state")
        .stringValue(
            ready
                ? "ready"
                : report.path("group").asLong(0) > 0 && !(servesAShard && takesOneOn(report))
                    ? "stalled"
                    : "loading");
  }

  private static boolean takesOneOn(JsonNode report) {
    return report.path("shards").valueStream().anyMatch(it -> !it.path("loaded").asBoolean(false));
  }

  /** Late in a resize or an upgrade, the tier that works is not yet in the map. */
  private CompletableFuture<Boolean> anotherTierWorks(InstallStatus heard) {
    Set<String> named =
        roll.controllers().lower().stream().map(Member::name).collect(Collectors.toSet());
    return heard.knowsAll()
            && heard.reporters().stream().anyMatch(each -> !named.contains(each.node()))
        ? unheardLogicalShards.get().thenApply(count -> count == 0)
        : CompletableFuture.completedFuture(false);
  }

  /**
   * A node that does not serve may be far behind, so it goes by the others. One that serves
   * measures lag from the group at which the nodes were asked, not from a later one.
   */
  private Status assemble(
      Monitor.Own own,
      List<Member> members,
      Map<String, JsonNode> reports,
      InstallStatus heard,
      Int2LongMap overdue,
      boolean anotherTierWorks,
      Brief rollout,
      long askedAt) {
    List<JsonNode> inputs = reportsOf(members, reports);
    List<JsonNode> serving = serving(inputs);
    boolean outage = serving.isEmpty();
    long installed = Math.max(own.installed(), highest(outage ? inputs : serving, "installed"));
    long newest = Math.max(installed, highest(outage ? inputs : serving, "group"));
    boolean known = inputs.stream().anyMatch(it -> !it.path("state").asString().equals("waiting"));
    for (InstallStatus.Reporter chassis : heard.reporters()) {
      known |= chassis.loaded();
      newest = Math.max(newest, chassis.loaded() ? chassis.written() : 0);
    }
    Long committed = known ? newest : null;
    Long from = outage ? null : Long.valueOf(own.ready() ? askedAt : newest);
    ControllerLayout spread = roll.spread(members, reports);
    List<Node> nodes = inputNodes(members, spread, reports, from);
    for (Layer layer : Layer.values()) {
      for (Member each : roll.controllers().map().members(layer)) {
        nodes.add(node(each, layer.toString(), spread, reports, from));
      }
      secondTier().stream()
          .filter(each -> each.layer() == layer)
          .forEach(each -> nodes.add(node(each.member(), layer.toString(), spread, reports, from)));
    }
    monitor.lagDates().follow(heard);
    var switches = new SwitchListing(heard, configuration, monitor.lagDates());
    boolean stranded = heard.anyOrphaned() || monitor.tiersInUse(heard.reporters()).stalled();
    boolean lacksShard = stranded || !spread.installs(_ -> true);
    boolean replaced = lacksShard && anotherTierWorks && !stranded && !rollout.needsOldTier();
    List<Lagging> lagging =
        switches.lagging(overdue, rollout, committed, Math.max(installed, heard.installed()));
    SurvivalForecast survival =
        replaced || RollCall.superseded(roll.controllers().map(), heard)
            ? SurvivalForecast.UNKNOWN
            : SurvivalForecast.of(spread);
    List<String> advice =
        new ArrayList<>(
            OperatorAdvice.on(
                replaced ? ofMap(nodes) : nodes,
                outage,
                lacksShard,
                replaced,
                monitor.unwitnessed()));
    advice.addAll(OperatorAdvice.onDisks(spread));
    OperatorAdvice.onUnknownSwitches(configuration.unknownSwitches()).ifPresent(advice::add);
    OperatorAdvice.onZones(spread, survival).ifPresent(advice::add);
    return new Status(
        name,
        HexFormat.of().toHexDigits(state.cluster()),
        own.leader(),
        committed,
        outage && installed == 0 ? null : installed,
        outage,
        spread.saves(_ -> true),
        !lacksShard || replaced,
        state.switches(),
        state.switchesChanged(),
        nodes,
        lagging,
        switches.gone(),
        switches.formerDatapaths(),
        advice,
        rollout.summary(),
        rollout.state(),
        survival,
        ZoneStatus.of(
            spread.places().stream().filter(it -> !roll.controllers().map().drained(it.name())),
            configuration.switches(),
            lagging),
        spread.shards());
  }

  private List<Node> ofMap(List<Node> nodes) {
    ShardMap map = roll.controllers().map();
    return nodes.stream()
        .filter(it -> it.role().equals("input") || map.node(it.name()).isPresent())
        .toList();
  }

  private static long highest(List<JsonNode> reports, String field) {
    return reports.stream().mapToLong(it -> it.path(field).asLong(0)).max().orElse(0);
  }

  private Node node(
      Member member,
      String role,
      ControllerLayout spread,
      Map<String, JsonNode> reports,
      @Nullable Long newest) {
    JsonNode report = reports.get(member.name());
    String zone = spread.zoneOf(member.name());
    String page = role.equals("input") ? probes.address(member).resolve("/").toString() : null;
    boolean drained = roll.controllers().map().drained(member.name());
    if (report == null) {
      return new Node(
          member.name(), role, zone, "unreachable", false, drained, null, null, null, page, null);
    }
    boolean ready = report.path("ready").asBoolean(false);
    long group = report.path("group").asLong(0);
    boolean idle = report.has("shards") && report.path("shards").isEmpty();
    boolean loaded = (ready && !idle) || group > 0;
    return new Node(
        member.name(),
        role,
        zone,
        stateIn(report, ControllerLayout.servesAShard(report)),
        ready,
        drained,
        loaded ? group : null,
        loaded ? SwitchListing.lag(configuration, newest, group) : null,
        report.path("detail").stringValue(null),
        page,
        report.get("admission"));
  }
}
