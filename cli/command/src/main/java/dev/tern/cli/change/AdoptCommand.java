package dev.tern.cli.change;

import dev.tern.cli.common.OutputOptions;
import dev.tern.cli.common.ResourceFinder;
import dev.tern.client.TernClient;
import dev.tern.config.field.ResourceName;
import dev.tern.daemon.Converters;
import dev.tern.daemon.ExitCode;
import dev.tern.launcher.Waiting;
import dev.tern.model.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "adopt",
    description = {
      "Let this cluster replace another cluster's rules on some switches.",
      "After a restore or a new founding, switches keep their old rules until they are adopted. What this cluster does not know of is then removed from them.",
      "It needs --force only if their rules name a tunnel address that no switch here has. That switch is then forgotten.",
      "A guest whose port is missing here is cut off, with or without --force."
    },
    footerHeading = "%nExamples:%n",
    footer = {"  tern adopt hv-3 --wait", "  tern adopt --all"})
public final class AdoptCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "SWITCH",
      split = Converters.COMMA,
      splitSynopsisLabel = ",",
      description = "The switches to adopt.")
  List<String> names = List.of();

  @Option(names = "--all", description = "Every switch that holds another cluster's rules.")
  boolean all;

  @Option(
      names = "--from",
      paramLabel = "CLUSTER_ID",
      description =
          "The other cluster's id, which also covers switches that are down (default: what each switch reports).")
  @Nullable String from;

  @Mixin ChangeOptions change = new ChangeOptions();
  @Mixin OutputOptions output = new OutputOptions();

  /** The wanted switches that the status last listed. */
  private List<JsonNode> lagging = List.of();

  @Override
  public Integer call() {
    names = names.stream().map(ResourceFinder::typed).toList();
    if (all != names.isEmpty()) {
      throw new IllegalArgumentException("give either switches or --all");
    }
    try (TernClient client = change.connect()) {
      client.get("/v1/switches?limit=1"); // After a read, that node's status is current.
      var _ = Waiting.until(change.timeout, () -> unjudged(look(client)).isEmpty());
      var catalog = new ResourceFinder(client);
      Map<String, String> owners = owners(catalog);
      List<String> ofOthers = ofOtherClusters();
      ofOthers.forEach(owners::remove);
      Set<String> live = Set.copyOf(catalog.names(Kind.SWITCH));
      List<List<ObjectNode>> changes = new ArrayList<>();
      // Deleted switches go apart, since a cluster in mid-upgrade refuses to adopt them.
      for (boolean deleted : new boolean[] {false, true}) {
        List<ObjectNode> ops =
            owners.entrySet().stream()
                .filter(
                    owner -> deleted == (!live.contains(owner.getKey()) && (all || from == null)))
                .map(
                    owner ->
                        ResourceFinder.op("patch", ResourceName.ofSwitch(owner.getKey()))
                            .put("adopt_from", owner.getValue()))
                .toList();
        if (!ops.isEmpty()) {
          changes.add(ops);
        }
      }
      List<JsonNode> answers = submit(client, changes);
      if (answers.isEmpty()) {
        output.print(
            Map.of("resources", List.of()),
            out ->
                out.println(
                    ofOthers.isEmpty()
                        ? "No switch reports another cluster's rules."
                        : "No switch was adopted."));
      }
      int code = answers.isEmpty() ? 0 : change.report(output, List.of(), answers);
      List<String> left = unjudged(lagging);
      if (!left.isEmpty()) {
        output.warn(
            "it is not known whose rules these hold: "
                + String.join(" ", left)
                + "; run the command again when "
                + (from == null
                    ? "they answer, or give --from"
                    : "their chassis controllers answer"));
      }
      if (!ofOthers.isEmpty()) {
        output.warn(
            "these hold the rules of another cluster than --from names, and were left alone: "
                + String.join(" ", ofOthers));
      }
      return left.isEmpty() && ofOthers.isEmpty() ? code : ExitCode.NOT_INSTALLED;
    }
  }

  /** A table that names an unknown switch is the only sign of it, so that is looked for first. */
  private List<JsonNode> submit(TernClient client, List<List<ObjectNode>> changes) {
    if (change.dryRun) {
      List<JsonNode> answers = changes.stream().map(ops -> change.submit(client, ops)).toList();
      unregistered(answers).ifPresent(output::warn);
      return answers;
    }
    String path = "/v1/changes?dry_run=true";
    List<JsonNode> tried =
        changes.stream().map(ops -> client.call("POST", path, Map.of("ops", ops))).toList();
    Optional<String> refusal = unregistered(tried);
    if (refusal.isPresent() && !change.force) {
      throw new IllegalStateException(refusal.get());
    }
    for (String ip : tunnelIps(tried).toList()) {
      // Below level 10 the cluster waits for no such switch, and says that it knows none.
      var answer = client.send("POST", "/v1/switches/" + ip + "/forget", null, FileChange.newKey());
      var _ = answer.status() == 404 ? answer : answer.orThrow();
    }
    return changes.stream().map(ops -> change.submit(client, ops)).toList();
  }

  private static Stream<String> tunnelIps(List<JsonNode> dryRuns) {
    return dryRuns.stream()
        .flatMap(answer -> answer.at("/dry_run/unregistered_tunnel_ips").valueStream())
        .map(JsonNode::asString)
        .distinct();
  }

  private static Optional<String> unregistered(List<JsonNode> dryRuns) {
    return tunnelIps(dryRuns)
        .reduce((some, next) -> some + " " + next)
        .map(
            ips ->
                "the old rules name tunnel addresses that no registered switch has: "
                    + ips
                    + "\nSuch a switch may still serve its old tenants. Register it, or stop it and add --force.");
  }

  /** Those that {@code --from} would not free, and whose earlier adoption it would undo. */
  private List<String> ofOtherClusters() {
    return lagging.stream()
        .filter(
            each ->
                from != null
                    && each.hasNonNull("foreign_cluster")
                    && !digits(from).equals(digits(each.get("foreign_cluster").asString())))
        .map(each -> each.path("name").asString())
        .toList();
  }

  private static String digits(String id) {
    return id.strip().toLowerCase(Locale.ROOT).replace(":", "").replaceFirst("^(0x)?0*", "");
  }

  private List<JsonNode> look(TernClient client) {
    lagging =
        LaggingSwitches.of(client).stream()
            .filter(each -> all || names.contains(each.path("name").asString()))
            .toList();
    return lagging;
  }

  /**
   * Those that may hold another cluster's rules, and are not known to. Given that cluster's id, it
   * is enough that a chassis controller speaks of a switch: only those list the deleted ones.
   */
  private List<String> unjudged(List<JsonNode> lagging) {
    return lagging.stream()
        .filter(each -> !each.hasNonNull("foreign_cluster") && each.path("lag").asLong(1) > 0)
        .filter(each -> from == null || each.path("unknown").asBoolean(false))
        .map(each -> each.path("name").asString())
        .toList();
  }

  /** For each switch to adopt, the cluster to take it from. */
  private Map<String, String> owners(ResourceFinder catalog) {
    Map<String, String> owners = new TreeMap<>();
    if (from != null) {
      for (String name : all ? catalog.names(Kind.SWITCH) : names) {
        owners.put(name, from);
      }
      lagging.forEach(each -> owners.put(each.path("name").asString(), from));
      return owners;
    }
    for (JsonNode each : lagging) {
      if (each.hasNonNull("foreign_cluster")) {
        owners.put(each.path("name").asString(), each.get("foreign_cluster").asString());
      }
    }
    for (String name : names) {
      if (!owners.containsKey(name)) {
        catalog.get(ResourceName.ofSwitch(name));
        throw new IllegalStateException(
            name + " does not report another cluster's rules; if it is down, give --from");
      }
    }
    return owners;
  }
}
