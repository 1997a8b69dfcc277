package dev.tern.cli;

import dev.tern.client.RefusedException;
import dev.tern.client.TernClient;
import dev.tern.client.UnavailableException;
import dev.tern.config.ResourceName;
import dev.tern.daemon.ClusterOption;
import dev.tern.daemon.Converters;
import dev.tern.daemon.ExitCode;
import dev.tern.launcher.Cleanup;
import dev.tern.model.Kind;
import dev.tern.node.ClusterFile;
import dev.tern.node.Endpoint;
import dev.tern.node.Loop;
import dev.tern.node.NettyHost;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "label",
    description = {
      "Move switches from plugging by number to plugging by iface_id.",
      "On each switch with no ovsdb, it labels the interface at each port's ofport, sets ovsdb, and waits until those ports are up. An interface that has a label keeps it, and the port takes it as its iface_id.",
      "Run tern-attach on the hypervisors first, and this on a new chassis controller's machine, with --api, --ca and --token."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  tern label --all --cluster deployment.json --name chassis-3 --dry-run",
      "  tern label hv-3 --cluster deployment.json --name chassis-3"
    })
final class LabelCommand implements Callable<Integer> {
  private static final int AT_ONCE = 16;

  /** A port that was plugged by number. Without an interface, nothing is plugged in for it. */
  record Labelled(String port, int ofport, @Nullable String iface, String ifaceId) {}

  /** How it went on one switch. It is {@code changed} once its {@code ovsdb} is saved. */
  record Outcome(String name, List<Labelled> ports, boolean changed, @Nullable String failure) {
    boolean cutsMachinesOff() {
      return changed && failure != null;
    }
  }

  @Parameters(
      paramLabel = "SWITCH",
      split = Converters.COMMA,
      splitSynopsisLabel = ",",
      description = "The switches to label.")
  List<String> names = List.of();

  @Option(names = "--all", description = "Every switch that has no ovsdb.")
  boolean all;

  @Mixin ClusterOption clusterFile = new ClusterOption();

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NODE",
      description = "The chassis controller whose certificate the databases are shown.")
  String controller = "";

  @Option(
      names = "--ovsdb-port",
      paramLabel = "PORT",
      description = "Where the databases listen, on each switch's host (default: 6640).")
  int ovsdbPort = 6640;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      description = "How long to wait for a port to be up (default: 10s).")
  Duration timeout = Duration.ofSeconds(10);

  @Option(
      names = "--dry-run",
      description = "Read the databases and show the labels, but write nothing.")
  boolean dryRun;

  @Option(
      names = "--restored",
      description =
          "After restoring a backup from before the labelling, and before 'tern adopt': take each interface for the port that has its number, unless its attached-mac differs. Check the dry run first.")
  boolean restored;

  @Mixin ClientOptions client = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  private final List<Outcome> outcomes = new CopyOnWriteArrayList<>();
  private volatile @Nullable UnavailableException unavailable;

  @Override
  public Integer call() {
    if (all != names.isEmpty()) {
      throw new IllegalArgumentException("give either switches or --all");
    }
    if (ovsdbPort < 1 || ovsdbPort > 65_535) {
      throw new IllegalArgumentException("--ovsdb-port goes from 1 to 65535");
    }
    ClusterFile cluster = clusterFile.read();
    if (cluster.chassis().stream().noneMatch(member -> member.name().equals(controller))) {
      throw new IllegalArgumentException(
          controller + " is not a chassis controller in " + clusterFile.file);
    }
    try (TernClient api = client.connect(timeout);
        var host = new NettyHost(cluster, controller)) {
      var catalog = new ResourceFinder(api);
      List<JsonNode> switches =
          (all
                  ? catalog.list(Kind.SWITCH, "")
                  : Parallel.map(names, name -> catalog.get(ResourceName.ofSwitch(name))))
              .stream().filter(node -> !node.hasNonNull("ovsdb")).toList();
      // The report is printed after a failure and at Ctrl-C too.
      try (var _ = new Cleanup(() -> report(switches))) {
        labelInTurn(catalog, host.newLoop("label"), switches);
      }
      if (unavailable != null) {
        boolean partial = outcomes.stream().anyMatch(Outcome::changed);
        throw partial && !unavailable.outcomeUnknown()
            ? new IllegalStateException(unavailable.getMessage(), unavailable)
            : unavailable;
      }
      return outcomes.stream().allMatch(each -> each.failure == null) ? 0 : ExitCode.FAILED;
    }
  }

  private void report(List<JsonNode> switches) {
    List<String> order = switches.stream().map(node -> node.path("name").asString()).toList();
    outcomes.sort(Comparator.comparingInt(each -> order.indexOf(each.name)));
    int untouched = switches.size() - outcomes.size();
    output.print(
        Map.of("switches", outcomes, "not_tried", untouched), out -> describe(out, untouched));
  }

  /**
   * One at a time until one has shown that the controllers can seat, and none after one has not.
   */
  private void labelInTurn(ResourceFinder catalog, Loop loop, List<JsonNode> switches) {
    while (outcomes.size() < switches.size()
        && unavailable == null
        && outcomes.stream().noneMatch(Outcome::cutsMachinesOff)) {
      boolean proven =
          dryRun
              || outcomes.stream()
                  .filter(Outcome::changed)
                  .flatMap(each -> each.ports.stream())
                  .anyMatch(port -> port.iface != null);
      int end = Math.min(switches.size(), outcomes.size() + (proven ? AT_ONCE : 1));
      Parallel.map(
          switches.subList(outcomes.size(), end),
          node -> outcomes.add(attempt(catalog, loop, node)));
    }
  }

  private Outcome attempt(ResourceFinder catalog, Loop loop, JsonNode node) {
    try {
      return label(catalog, loop, node);
    } catch (UnavailableException e) {
      return new Outcome(node.path("name").asString(), List.of(), false, stopAt(e));
    } catch (RefusedException e) {
      return new Outcome(node.path("name").asString(), List.of(), false, e.getMessage());
    }
  }

  /** Keeps the failure that decides the exit code, and returns its first line. */
  private synchronized String stopAt(UnavailableException failure) {
    if (unavailable == null || !unavailable.outcomeUnknown()) {
      unavailable = failure;
    }
    return String.valueOf(failure.getMessage()).lines().findFirst().orElseThrow();
  }

  private Outcome label(ResourceFinder catalog, Loop loop, JsonNode node) {
    String name = node.path("name").asString();
    String address = node.path("address").asString();
    String schemeAndHost = address.substring(0, address.lastIndexOf(':'));
    String host =
        schemeAndHost.substring(schemeAndHost.indexOf(':') + 1).replaceAll("[\\[\\]]", "");
    List<JsonNode> bound = catalog.portsOn(name);
    if (!bound.stream().allMatch(port -> port.hasNonNull("iface_id"))) {
      return new Outcome(
          name, List.of(), false, "its ports have no iface_id yet; finish the upgrade first");
    }
    List<JsonNode> ports =
        bound.stream().filter(port -> restored || port.path("by_number").asBoolean(false)).toList();
    List<Labelling.Match> matches;
    try {
      var database = new Endpoint(host, ovsdbPort, address.startsWith("ssl:"));
      matches = Labelling.run(loop, database, node, ports, dryRun);
    } catch (IllegalStateException e) {
      return new Outcome(name, List.of(), false, e.getMessage());
    }
    List<Labelled> labelled = ports.stream().map(port -> labelled(port, matches)).toList();
    try {
      save(catalog.client(), name, schemeAndHost + ":" + ovsdbPort, matches);
    } catch (RefusedException e) {
      return new Outcome(name, labelled, false, e.getMessage());
    }
    try {
      return new Outcome(
          name, labelled, !dryRun, dryRun || restored ? null : awaitUp(catalog.client(), matches));
    } catch (UnavailableException e) {
      return new Outcome(name, labelled, true, "its ovsdb is set, but " + stopAt(e));
    } catch (RefusedException e) {
      return new Outcome(name, labelled, true, "its ovsdb is set, but " + e.getMessage());
    }
  }

  private static Labelled labelled(JsonNode port, List<Labelling.Match> matches) {
    String name = port.path("tenant").asString() + "/" + port.path("name").asString();
    int ofport = port.path("ofport").asInt();
    return matches.stream()
        .filter(match -> match.port().equals(port))
        .map(match -> new Labelled(name, ofport, match.plugged().name(), match.ifaceId()))
        .findFirst()
        .orElse(new Labelled(name, ofport, null, port.path("iface_id").asString()));
  }

  private void save(TernClient api, String name, String ovsdb, List<Labelling.Match> matches) {
    var ops = new ArrayList<JsonNode>();
    ops.add(ResourceFinder.op("patch", ResourceName.ofSwitch(name)).put("ovsdb", ovsdb));
    for (Labelling.Match match : matches) {
      if (!match.ifaceId().equals(match.port().path("iface_id").asString())) {
        ops.add(
            ResourceFinder.op("patch", ResourceFinder.nameOf(match.port()))
                .put("iface_id", match.ifaceId()));
      }
    }
    api.call("POST", "/v1/changes" + (dryRun ? "?dry_run=true" : ""), Map.of("ops", ops));
  }

  /** Returns what went wrong, if a port that carried traffic does not come up. */
  private @Nullable String awaitUp(TernClient api, List<Labelling.Match> matches) {
    for (Labelling.Match match : matches) {
      ResourceName port = ResourceFinder.nameOf(match.port());
      String wait = "?wait=up&timeout=" + timeout.toMillis() + "ms";
      if (match.plugged().present()
          && match.port().path("enabled").asBoolean(true)
          && !api.get(KindName.path(Kind.PORT, port.tenant(), port.name()) + wait)
              .path("up")
              .asBoolean(false)) {
        return "its ovsdb is set, but " + port + " is not up; 'tern status' says why";
      }
    }
    return null;
  }

  private void describe(PrintWriter out, int untouched) {
    var ports = new TextTable("SWITCH", "PORT", "OFPORT", "INTERFACE", "IFACE_ID");
    var failures = new TextTable("SWITCH", "FAILURE");
    int failed = 0;
    for (Outcome outcome : outcomes) {
      for (Labelled each : outcome.ports) {
        String iface = each.iface == null ? "(none)" : each.iface;
        ports.row(outcome.name, each.port, each.ofport, iface, each.ifaceId);
      }
      if (outcome.failure != null) {
        failed++;
        failures.row(outcome.name, outcome.failure);
      }
    }
    ports.print(out);
    if (failed > 0) {
      out.println();
      failures.print(out);
    }
    out.printf(
        "%s %d of %d switches.%s%n",
        dryRun ? "Dry run: nothing was written. It would label" : "Labelled",
        outcomes.size() - failed,
        outcomes.size() + untouched,
        untouched > 0 ? " It stopped before the last " + untouched + "." : "");
  }
}
