package dev.tern.cli;

import dev.tern.client.RefusedException;
import dev.tern.client.TernClient;
import dev.tern.config.ResourceName;
import dev.tern.daemon.ExitCode;
import dev.tern.model.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "get",
    description = {"Show resources.", "What -o yaml and -o json print, 'tern apply' takes back."},
    footerHeading = "%nExamples:%n",
    footer = {
      "  tern get switches",
      "  tern get ports -t shop",
      "  tern get ports --switch hv-3",
      "  tern get subnet shop/web -o yaml",
      "  tern get all -t shop -o yaml > shop.yaml"
    })
final class GetCommand implements Callable<Integer> {
  @Parameters(
      index = "0",
      paramLabel = "KIND",
      completionCandidates = KindName.class,
      description = "${COMPLETION-CANDIDATES}, or all for tenants and what they own.")
  String kindName = "";

  @Parameters(
      index = "1..*",
      paramLabel = "[TENANT/]NAME",
      description =
          "The resources (default: all of the kind, in every tenant unless one is given).")
  List<String> names = List.of();

  @Option(names = "--switch", paramLabel = "SWITCH", description = "Only the ports on this switch.")
  @Nullable String switchName;

  @Option(
      names = "--wait-up",
      description = "Wait until the named ports are plugged in and have their rules.")
  boolean awaitUp;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      description = "How long to wait (default: 10s).")
  Duration timeout = Duration.ofSeconds(10);

  @Mixin TenantOption tenant = new TenantOption();
  @Mixin ClientOptions client = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() {
    boolean all = kindName.equalsIgnoreCase("all");
    if (all && !names.isEmpty()) {
      throw new IllegalArgumentException("'all' takes no names; choose a tenant with --tenant");
    }
    Kind kind = all ? Kind.TENANT : KindName.parse(kindName);
    if (switchName != null && (kind != Kind.PORT || !names.isEmpty())) {
      throw new IllegalArgumentException("--switch goes with 'get ports' and no names");
    }
    if (awaitUp && (kind != Kind.PORT || names.isEmpty())) {
      throw new IllegalArgumentException("--wait-up goes with 'get port' and names");
    }
    long deadline = System.nanoTime() + timeout.toNanos();
    try (TernClient api = client.connect(awaitUp ? timeout : Duration.ZERO)) {
      ResourceFinder catalog = new ResourceFinder(api);
      List<JsonNode> found =
          all
              ? everything(catalog)
              : names.isEmpty()
                  ? list(catalog, kind)
                  : Parallel.map(
                      names,
                      name -> get(catalog, catalog.resolve(kind, name, tenant.name), deadline));
      output.print(
          names.size() == 1 ? found.getFirst() : Map.of("items", found),
          out -> {
            if (found.isEmpty()) {
              output.err().println("No " + kind.collection().replace('-', ' ') + ".");
            }
            ResourceTables.print(out, found);
          });
      return !awaitUp || found.stream().allMatch(port -> port.path("up").asBoolean(false))
          ? 0
          : ExitCode.NOT_INSTALLED;
    }
  }

  private JsonNode get(ResourceFinder catalog, ResourceName name, long deadline) {
    long millis = Math.max(0, Duration.ofNanos(deadline - System.nanoTime()).toMillis());
    return catalog.get(name, awaitUp ? "?wait=up&timeout=" + millis + "ms" : "");
  }

  private List<JsonNode> list(ResourceFinder catalog, Kind kind) {
    if (switchName != null) {
      return catalog.portsOn(switchName).stream()
          .filter(port -> tenant.name == null || tenant.name.equals(port.path("tenant").asString()))
          .toList();
    }
    return kind.inTenant() ? owned(catalog, kind) : catalog.list(kind, "");
  }

  private List<JsonNode> owned(ResourceFinder catalog, Kind kind) {
    if (tenant.name != null) {
      return catalog.list(kind, tenant.name);
    }
    return catalog
        .listEverywhere(kind)
        .orElseGet(
            () ->
                Parallel.map(catalog.names(Kind.TENANT), each -> listIfThere(catalog, kind, each))
                    .stream()
                    .flatMap(List::stream)
                    .toList());
  }

  /** Each tenant, followed by what it owns. */
  private List<JsonNode> everything(ResourceFinder catalog) {
    List<JsonNode> tenants =
        tenant.name == null
            ? catalog.list(Kind.TENANT, "")
            : List.of(catalog.get(ResourceName.ofTenant(tenant.name)));
    List<Kind> kinds = Arrays.stream(Kind.values()).filter(Kind::inTenant).toList();
    Map<String, List<JsonNode>> byOwner =
        Parallel.map(kinds, kind -> owned(catalog, kind)).stream()
            .flatMap(List::stream)
            .collect(Collectors.groupingBy(resource -> resource.path("tenant").asString()));
    List<JsonNode> all = new ArrayList<>();
    for (JsonNode owner : tenants) {
      all.add(owner);
      all.addAll(byOwner.getOrDefault(owner.path("name").asString(), List.of()));
    }
    return all;
  }

  /** A tenant that nobody named may be deleted while the others are listed. */
  private static List<JsonNode> listIfThere(ResourceFinder catalog, Kind kind, String owner) {
    try {
      return catalog.list(kind, owner);
    } catch (RefusedException refused) {
      if (refused.status() == 404) {
        return List.of();
      }
      throw refused;
    }
  }
}
