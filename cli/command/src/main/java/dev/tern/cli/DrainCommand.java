package dev.tern.cli;

import dev.tern.client.RefusedException;
import dev.tern.client.TernClient;
import dev.tern.config.Limits;
import dev.tern.config.ResourceName;
import dev.tern.daemon.Converters;
import dev.tern.model.Kind;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "drain",
    description = {
      "Move every port off some switches, in one change for each switch.",
      "This rebinds the ports and prints where each went; moving the VMs is up to the compute service."
    },
    footerHeading = "%nExamples:%n",
    footer = {"  tern drain hv-3 --dry-run", "  tern drain hv-3 hv-4 --to hv-7,hv-8 --wait"})
final class DrainCommand implements Callable<Integer> {
  /** How often a switch is listed again because its ports changed meanwhile. */
  private static final int ROUNDS = 10;

  /** The answers to the changes that emptied one switch. */
  record Drained(String name, List<JsonNode> changes) {}

  @Parameters(
      arity = "1..*",
      paramLabel = "SWITCH",
      split = Converters.COMMA,
      splitSynopsisLabel = ",",
      description = "The switches to empty.")
  List<String> names = List.of();

  @Option(
      names = "--to",
      paramLabel = "SWITCH",
      split = Converters.COMMA,
      splitSynopsisLabel = ",",
      description =
          "Share the ports among these (default: all other switches that are not lagging).")
  List<String> to = List.of();

  @Option(names = "--unbind", description = "Leave the ports on no switch.")
  boolean unbind;

  @Mixin ChangeOptions change = new ChangeOptions();
  @Mixin OutputOptions output = new OutputOptions();

  private final AtomicInteger turn = new AtomicInteger();

  @Override
  public Integer call() {
    try (TernClient client = change.connect()) {
      ResourceFinder catalog = new ResourceFinder(client);
      List<String> sources = names.stream().distinct().toList();
      List<String> targets = targets(catalog);
      List<Drained> drained = Parallel.map(sources, name -> drain(catalog, name, targets));
      output.print(
          Map.of("switches", drained),
          out -> {
            TextTable table = new TextTable("PORT", "FROM", "TO", "OFPORT", "IFACE_ID");
            for (Drained each : drained) {
              each.changes.forEach(
                  answer ->
                      answer
                          .path("resources")
                          .forEach(
                              port ->
                                  table.row(
                                      port.path("tenant").asString()
                                          + "/"
                                          + port.path("name").asString(),
                                      each.name,
                                      port.path("switch").asString("-"),
                                      port.path("ofport").asString("-"),
                                      port.path("iface_id").asString("-"))));
            }
            table.print(out);
            for (Drained each : drained) {
              if (each.changes.isEmpty()) {
                out.println(each.name + ": It has no ports.");
              }
              each.changes.forEach(
                  answer -> out.println(each.name + ": " + change.outcome(answer)));
            }
          });
      return drained.stream()
          .flatMap(each -> each.changes.stream())
          .mapToInt(change::exitCode)
          .max()
          .orElse(0);
    }
  }

  /** Also checks every name, so that a typing mistake moves nothing. */
  private List<String> targets(ResourceFinder catalog) {
    if (unbind && !to.isEmpty()) {
      throw new IllegalArgumentException("give --to or --unbind, not both");
    }
    for (String target : to) {
      if (names.contains(target)) {
        throw new IllegalArgumentException(target + " cannot both be drained and take ports");
      }
    }
    List<String> named = new ArrayList<>(names);
    named.addAll(to);
    Parallel.map(named, name -> catalog.get(ResourceName.ofSwitch(name)));
    if (unbind || !to.isEmpty()) {
      return to;
    }
    Set<String> others = new LinkedHashSet<>(catalog.names(Kind.SWITCH));
    names.forEach(others::remove);
    LaggingSwitches.of(catalog.client())
        .forEach(lagging -> others.remove(lagging.path("name").asString()));
    if (others.isEmpty()) {
      throw new IllegalStateException(
          "no other switch is up to date; choose some with --to, or use --unbind");
    }
    return List.copyOf(others);
  }

  private Drained drain(ResourceFinder catalog, String name, List<String> targets) {
    Drained drained = new Drained(name, new ArrayList<>());
    for (int round = 0; round < ROUNDS; round++) {
      List<ObjectNode> ops =
          catalog.portsOn(name).stream()
              .limit(Limits.OPERATIONS_PER_CHANGE)
              .map(port -> move(port, targets))
              .toList();
      if (ops.isEmpty()) {
        return drained;
      }
      try {
        drained.changes.add(change.submit(catalog.client(), ops));
        if (change.dryRun) {
          return drained;
        }
      } catch (RefusedException refused) {
        boolean overtaken =
            refused.status() == 412 || (refused.status() == 404 && !refused.problem().has("field"));
        if (!overtaken) {
          throw refused;
        }
      }
    }
    throw new IllegalStateException(name + " still has ports, because others keep changing them");
  }

  /** The revision keeps this from undoing a migration that someone else made meanwhile. */
  private ObjectNode move(JsonNode port, List<String> targets) {
    ObjectNode op =
        ResourceFinder.op("patch", ResourceFinder.nameOf(port))
            .put("if_revision", port.path("revision").asLong());
    return unbind
        ? op.putNull("switch")
        : op.put("switch", targets.get(turn.getAndIncrement() % targets.size()));
  }
}
