package dev.tern.cli.change;

import dev.tern.cli.common.OutputOptions;
import dev.tern.cli.common.Parallel;
import dev.tern.cli.common.ResourceFinder;
import dev.tern.cli.common.TextTable;
import dev.tern.client.RefusedException;
import dev.tern.client.TernClient;
import dev.tern.client.UnavailableException;
import dev.tern.config.field.Limits;
import dev.tern.config.field.ResourceName;
import dev.tern.daemon.Converters;
import dev.tern.daemon.ExitCode;
import dev.tern.launcher.Cleanup;
import dev.tern.launcher.Waiting;
import dev.tern.model.Kind;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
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
      "This rebinds the ports and prints where each went; moving the VMs is up to the compute service.",
      "A guest that still runs there would lose its network, so a port that is up needs --force."
    },
    footerHeading = "%nExamples:%n",
    footer = {"  tern drain hv-3 --dry-run", "  tern drain hv-3 hv-4 --to hv-7,hv-8 --wait"})
public final class DrainCommand implements Callable<Integer> {
  /** How often a switch is listed again because its ports changed meanwhile. */
  private static final int ROUNDS = 10;

  /** The answers to the changes that were saved for one switch. */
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
  private final Set<String> emptied = ConcurrentHashMap.newKeySet();

  /** The switch to which each of these ports was migrating, until this command called that off. */
  private final Map<String, String> calledOff = new ConcurrentHashMap<>();

  private final List<RuntimeException> failures = new CopyOnWriteArrayList<>();

  @Override
  public Integer call() {
    names = names.stream().map(ResourceFinder::typed).toList();
    to = to.stream().map(ResourceFinder::typed).toList();
    try (TernClient client = change.connect()) {
      ResourceFinder catalog = new ResourceFinder(client);
      List<String> sources = names.stream().distinct().toList();
      List<String> targets = targets(catalog);
      List<Drained> all =
          sources.stream().map(name -> new Drained(name, new CopyOnWriteArrayList<>())).toList();
      // The report is printed at Ctrl-C too.
      try (var _ = new Cleanup(() -> report(all))) {
        Parallel.map(all, each -> attempt(catalog, each, targets));
      }
      List<JsonNode> saved = all.stream().flatMap(each -> each.changes.stream()).toList();
      if (failures.isEmpty()) {
        int code = saved.stream().mapToInt(change::exitCode).max().orElse(0);
        List<String> empty =
            all.stream().filter(each -> each.changes.isEmpty()).map(Drained::name).toList();
        return code == 0 && !empty.isEmpty() ? awaitEarlierDrains(client, empty) : code;
      }
      for (RuntimeException failure : failures) {
        if (failure instanceof UnavailableException e && e.outcomeUnknown()) {
          throw failure;
        }
      }
      RuntimeException first = failures.getFirst();
      throw saved.isEmpty() || change.dryRun
          ? first
          : new IllegalStateException(first.getMessage(), first);
    }
  }

  private int awaitEarlierDrains(TernClient client, List<String> empty) {
    int code = new EarlierChanges(client, change, output).awaitAll();
    if (code != 0 || !change.awaitUp) {
      return code;
    }
    List<ObjectNode> moved =
        Parallel.map(empty, name -> new LastDeparture(client, name).boundPorts()).stream()
            .flatMap(List::stream)
            .toList();
    if (change.portsComeUp(client, moved)) {
      return 0;
    }
    output.warn("not every port that an earlier change moved away is up");
    return ExitCode.NOT_INSTALLED;
  }

  /** After a failure no other switch is begun, but those under way are heard to the end. */
  private Drained attempt(ResourceFinder catalog, Drained drained, List<String> targets) {
    try {
      if (failures.isEmpty()) {
        drain(catalog, drained, targets);
        emptied.add(drained.name);
      }
    } catch (RefusedException | UnavailableException | IllegalStateException e) {
      failures.add(e);
    }
    return drained;
  }

  private void report(List<Drained> all) {
    List<String> unfinished =
        all.stream().map(Drained::name).filter(name -> !emptied.contains(name)).toList();
    List<Drained> drained =
        all.stream()
            .filter(each -> emptied.contains(each.name) || !each.changes.isEmpty())
            .toList();
    output.print(
        Map.of("switches", drained, "unfinished", unfinished), out -> describe(out, drained));
    if (!unfinished.isEmpty()) {
      output
          .err()
          .printf(
              "tern: %s %d of %d switches; these may still have ports: %s%n",
              change.dryRun ? "checked" : "drained",
              all.size() - unfinished.size(),
              all.size(),
              String.join(" ", unfinished))
          .flush();
    }
  }

  private void describe(PrintWriter out, List<Drained> drained) {
    TextTable table = new TextTable("PORT", "FROM", "TO", "OFPORT", "IFACE_ID");
    for (Drained each : drained) {
      for (JsonNode answer : each.changes) {
        for (JsonNode port : ChangeOptions.written(answer)) {
          if (each.name.equals(calledOff.get(fullName(port)))) {
            out.printf(
                "%s stays on %s: its migration to %s is called off.%n",
                fullName(port), port.path("switch").asString("its switch"), each.name);
            continue;
          }
          table.row(
              fullName(port),
              each.name,
              port.path("switch").asString("-"),
              port.path("ofport").asString("-"),
              port.path("iface_id").asString("-"));
        }
      }
    }
    table.print(out);
    for (Drained each : drained) {
      if (each.changes.isEmpty()) {
        out.println(each.name + ": It has no ports.");
      }
      each.changes.forEach(answer -> out.println(each.name + ": " + change.outcome(answer)));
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

  private void drain(ResourceFinder catalog, Drained drained, List<String> targets) {
    String name = drained.name;
    for (int round = 0; round < ROUNDS; round++) {
      List<JsonNode> ports = catalog.portsOn(name);
      List<ObjectNode> ops =
          Stream.concat(
                  ports.stream()
                      .filter(port -> change.force || !port.has("migrating_to"))
                      .map(port -> move(port, targets)),
                  (change.force ? catalog.portsMigratingTo(name) : List.<JsonNode>of())
                      .stream().map(port -> callOff(port, name)))
              .limit(Limits.OPERATIONS_PER_CHANGE)
              .toList();
      if (ops.isEmpty()) {
        requireNoMigration(catalog, name, ports);
        awaitEndOfRelaying(catalog, name);
        return;
      }
      try {
        drained.changes.add(change.submit(catalog.client(), ops));
        if (change.dryRun) {
          requireNoMigration(catalog, name, ports);
          return;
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

  /** Only the compute service knows at which end of a migration the guest runs. */
  private void requireNoMigration(ResourceFinder catalog, String name, List<JsonNode> ports) {
    List<String> migrating =
        Stream.concat(ports.stream(), catalog.portsMigratingTo(name).stream())
            .filter(port -> !change.force && port.has("migrating_to"))
            .map(DrainCommand::fullName)
            .distinct()
            .toList();
    if (!migrating.isEmpty()) {
      throw new IllegalStateException(
          name
              + " keeps ports that are migrating: "
              + String.join(" ", migrating)
              + "; let that end, or add --force");
    }
  }

  /** Until then guests may need the switch, and it cannot be deleted. */
  private void awaitEndOfRelaying(ResourceFinder catalog, String name) {
    if (change.dryRun
        || Waiting.until(change.timeout, () -> catalog.portsRelayedBy(name).isEmpty())) {
      return;
    }
    List<String> relayed =
        catalog.portsRelayedBy(name).stream().map(DrainCommand::fullName).toList();
    if (!relayed.isEmpty()) {
      throw new IllegalStateException(
          name
              + " still passes on packets for ports that have migrated: "
              + String.join(" ", relayed)
              + "; that ends once the switches that 'tern status' lists have caught up");
    }
  }

  private static String fullName(JsonNode port) {
    return port.path("tenant").asString() + "/" + port.path("name").asString();
  }

  /** The revision keeps this from undoing a migration that someone else made meanwhile. */
  private static ObjectNode patch(JsonNode port) {
    return ResourceFinder.op("patch", ResourceFinder.nameOf(port))
        .put("if_revision", port.path("revision").asLong());
  }

  private ObjectNode callOff(JsonNode port, String destination) {
    calledOff.put(fullName(port), destination);
    return patch(port).putNull("migrating_to");
  }

  private ObjectNode move(JsonNode port, List<String> targets) {
    ObjectNode op = patch(port);
    return unbind
        ? op.putNull("switch")
        : op.put("switch", targets.get(turn.getAndIncrement() % targets.size()));
  }
}
