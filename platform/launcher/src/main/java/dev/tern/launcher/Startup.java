package dev.tern.launcher;

import static java.util.stream.Collectors.toSet;

import dev.tern.client.TernClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Brings a local cluster up, new or resumed. If that fails, what it started is stopped again. */
public final class Startup {
  private static final Duration INSTALL_LIMIT = Duration.ofMinutes(3);

  /** The status's reasons that pass by themselves. It also lists filled switches, for a remark. */
  static final Pattern UNFILLED =
      Pattern.compile(
          "unknown|not connected|not answering|empty|being filled|catching up|its table");

  private Startup() {}

  /**
   * Returns once every controller is ready, and every switch holds its rules or another cluster's.
   *
   * @return the switches that wait to be adopted
   */
  public static List<String> run(LocalCluster cluster, Consumer<String> progress) {
    List<Node> wanted = Resize.join(Resize.withoutOldTiers(cluster), cluster.nodes(Role.SWITCH));
    List<Node> starting = LocalCluster.stopped(wanted);
    try (var undo = new Cleanup(() -> cluster.abandon(starting));
        var client = new TernClient(cluster.access())) {
      progress.accept(
          starting.isEmpty()
              ? "Every node is running. New settings wait for a restart, as by 'tern chaos roll'"
              : "Starting " + Words.nodes(starting));
      cluster.start(starting);
      cluster.awaitReady(
          wanted,
          () ->
              stepAskedBy(starting, cluster)
                  .ifPresent(
                      step -> {
                        undo.cancel();
                        throw new IllegalStateException(step + ". The nodes are left running");
                      }));
      cluster.layout().ovs().awaitWired();
      if (!cluster.founded()) {
        cluster.registerSwitches(client);
        cluster.layout().ovs().register(client);
        cluster.update(Manifest::asFounded);
      }
      awaitInstalled(cluster, client, progress);
      awaitFilled(starting, client);
      List<String> foreign = lagging(client.get("/v1/status"), true);
      undo.cancel();
      return foreign;
    }
  }

  /** What one of these says, if only an operator can let it go on. */
  private static Optional<String> stepAskedBy(List<Node> nodes, LocalCluster cluster) {
    return nodes.stream()
        .filter(node -> node.role() == Role.INPUT)
        .flatMap(node -> cluster.page(node, "/v1/members").stream())
        .map(page -> page.json().path("waiting_for").asString(""))
        .filter(reason -> reason.contains("tern members trust-disk"))
        .findFirst();
  }

  /**
   * Gives a cluster's controllers other JVM options and tuning, and this installation's programs.
   * Each takes them when it next starts. A tier that partly runs another installation stays as it
   * is, since releases do not mix within one.
   */
  public static void reconfigure(LocalCluster cluster, ClusterSpec spec) {
    if (!spec.fixedOptions().equals(cluster.spec().fixedOptions())) {
      throw new IllegalArgumentException(
          "%s holds a cluster made with %s. Resume it as it is, change its layers with 'tern resize', or choose another --dir"
              .formatted(cluster.dir(), cluster.spec().fixedOptions()));
    }
    var layout = new Layout(cluster.dir(), spec);
    var nodes = new ArrayList<Node>();
    boolean keepsTier =
        runsAnother(
            Resize.withoutOldTiers(cluster).stream()
                .filter(node -> node.role() != Role.INPUT)
                .toList());
    boolean keepsInputs = runsAnother(cluster.nodes(Role.INPUT));
    for (Node node : cluster.controllers()) {
      boolean kept = node.role() == Role.INPUT ? keepsInputs : keepsTier;
      nodes.add(kept ? node : layout.withCurrentCommand(node));
    }
    List<Node> switches = cluster.nodes(Role.SWITCH);
    if (keepsTier) {
      nodes.addAll(switches);
    } else {
      // A simulated switch, or a real one's agent, knows only what its own release uses.
      UnaryOperator<Node> renewed = layout.renewal();
      Processes.stop(switches.stream().filter(node -> !renewed.apply(node).equals(node)).toList());
      switches.stream().map(renewed).forEach(nodes::add);
    }
    layout.writeClusterFile(cluster.access().token(), Resize.withoutOldTiers(cluster));
    cluster.update(manifest -> manifest.withSpec(spec).withNodes(nodes));
  }

  static boolean runsAnother(List<Node> controllers) {
    return Processes.running(controllers).stream()
        .anyMatch(node -> !node.command().contains(Installation.classPath()));
  }

  /**
   * Waits until the cluster's own switches have confirmed all that was committed when the wait
   * began. Others that a user has registered may be away, and those of another cluster are left
   * alone.
   */
  public static void awaitInstalled(
      LocalCluster cluster, TernClient client, Consumer<String> progress) {
    Set<String> own = cluster.nodes(Role.SWITCH).stream().map(Node::name).collect(toSet());
    client.get("/v1/switches?limit=1"); // After a read, that node's status is current.
    long committed = client.get("/v1/status").path("committed").asLong();
    var report = new ProgressNotes(progress);
    boolean installed =
        Waiting.until(
            INSTALL_LIMIT,
            () -> {
              JsonNode status = client.get("/v1/status");
              long reached = status.path("installed").asLong();
              report.sometimes("Switches are at group " + reached + " of " + committed);
              return reached >= committed || onlyOthersLag(status, own, committed);
            });
    if (!installed) {
      throw new IllegalStateException(
          "the switches did not reach group " + committed + ": " + client.get("/v1/status"));
    }
  }

  /** A switch that has started again is empty, whatever it confirmed before. */
  private static void awaitFilled(List<Node> started, TernClient client) {
    Set<String> names = started.stream().map(Node::name).collect(toSet());
    if (!Waiting.until(
        INSTALL_LIMIT,
        () ->
            client
                .get("/v1/status")
                .path("lagging_switches")
                .valueStream()
                .filter(each -> UNFILLED.matcher(each.path("reason").asString()).lookingAt())
                .noneMatch(each -> names.contains(each.path("name").asString())))) {
      throw new IllegalStateException("the switches were not filled: " + client.get("/v1/status"));
    }
  }

  private static List<String> lagging(JsonNode status, boolean foreign) {
    return status
        .path("lagging_switches")
        .valueStream()
        .filter(each -> each.hasNonNull("foreign_cluster") == foreign)
        .map(each -> each.path("name").asString())
        .toList();
  }

  private static boolean onlyOthersLag(JsonNode status, Set<String> own, long group) {
    return !status.path("lagging_switches").isEmpty()
        && lagging(status, false).stream().noneMatch(own::contains)
        && status
            .path("nodes")
            .valueStream()
            .filter(node -> node.path("role").asString().equals(Role.CHASSIS.toString()))
            .allMatch(node -> node.path("group").asLong(0) >= group);
  }
}
