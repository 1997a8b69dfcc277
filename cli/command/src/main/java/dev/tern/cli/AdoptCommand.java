package dev.tern.cli;

import dev.tern.client.TernClient;
import dev.tern.config.ResourceName;
import dev.tern.daemon.Converters;
import dev.tern.model.Kind;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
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
      "After a restore or a new founding, switches keep their old rules until they are adopted. What this cluster does not know of is then removed from them."
    },
    footerHeading = "%nExamples:%n",
    footer = {"  tern adopt hv-3 --wait", "  tern adopt --all"})
final class AdoptCommand implements Callable<Integer> {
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

  @Override
  public Integer call() {
    if (all != names.isEmpty()) {
      throw new IllegalArgumentException("give either switches or --all");
    }
    try (TernClient client = change.connect()) {
      List<ObjectNode> ops =
          owners(new ResourceFinder(client)).entrySet().stream()
              .map(
                  owner ->
                      ResourceFinder.op("patch", ResourceName.ofSwitch(owner.getKey()))
                          .put("adopt_from", owner.getValue()))
              .toList();
      if (ops.isEmpty()) {
        output.print(
            Map.of("resources", List.of()),
            out -> out.println("No switch reports another cluster's rules."));
        return 0;
      }
      return change.report(output, ops, change.submit(client, ops));
    }
  }

  /** For each switch to adopt, the cluster to take it from. */
  private Map<String, String> owners(ResourceFinder catalog) {
    Map<String, String> owners = new TreeMap<>();
    if (from != null) {
      for (String name : all ? catalog.names(Kind.SWITCH) : names) {
        owners.put(name, from);
      }
      return owners;
    }
    for (JsonNode lagging : LaggingSwitches.of(catalog.client())) {
      String name = lagging.path("name").asString();
      if (lagging.hasNonNull("foreign_cluster") && (all || names.contains(name))) {
        owners.put(name, lagging.get("foreign_cluster").asString());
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
