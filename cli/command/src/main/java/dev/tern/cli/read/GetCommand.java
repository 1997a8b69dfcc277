package dev.tern.cli.read;

import dev.tern.cli.change.ChangeOptions;
import dev.tern.cli.common.ClientOptions;
import dev.tern.cli.common.KindName;
import dev.tern.cli.common.OutputOptions;
import dev.tern.cli.common.Parallel;
import dev.tern.cli.common.ResourceFinder;
import dev.tern.cli.common.ResourceTables;
import dev.tern.cli.common.TenantOption;
import dev.tern.cli.common.TypedTime;
import dev.tern.client.TernClient;
import dev.tern.config.field.ResourceName;
import dev.tern.daemon.ExitCode;
import dev.tern.model.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
      "  tern get ports -l app=shop --subnet web",
      "  tern get subnet shop/web -o yaml",
      "  tern get ports -t shop --at 2h",
      "  tern get all -t shop -o yaml > shop.yaml"
    })
public final class GetCommand implements Callable<Integer> {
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
      names = {"-l", "--label"},
      paramLabel = "KEY[=VALUE]",
      description = "Only those with this label, or with all of several.")
  List<String> labels = List.of();

  @Option(names = "--subnet", paramLabel = "SUBNET", description = "Only the ports in this subnet.")
  @Nullable String subnet;

  @Option(names = "--ip", paramLabel = "IP", description = "Only the ports with this address.")
  @Nullable String ip;

  @Option(
      names = "--mac",
      paramLabel = "MAC",
      description = "Only the ports with this MAC address.")
  @Nullable String mac;

  @Option(
      names = "--iface-id",
      paramLabel = "ID",
      description = "Only the port with this iface_id.")
  @Nullable String ifaceId;

  @Option(
      names = "--at",
      paramLabel = "GROUP|TIME",
      description = "As they were then. " + TypedTime.MOMENT)
  @Nullable String at;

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
    if (Stream.of(switchName, subnet, ip, mac, ifaceId).anyMatch(Objects::nonNull)
        && (kind != Kind.PORT || !names.isEmpty())) {
      throw new IllegalArgumentException(
          "--switch, --subnet, --ip, --mac and --iface-id go with 'get ports' and no names");
    }
    if (!labels.isEmpty() && !names.isEmpty()) {
      throw new IllegalArgumentException("give --label or names, not both");
    }
    if (awaitUp && (kind != Kind.PORT || names.isEmpty())) {
      throw new IllegalArgumentException("--wait-up goes with 'get port' and names");
    }
    if (awaitUp && at != null) {
      throw new IllegalArgumentException("give --at or --wait-up, not both");
    }
    if (at != null) {
      String moment = TypedTime.moment("--at", at);
      return client.whereKept(
          Duration.ZERO, api -> show(new ResourceFinder(api, "", moment), kind, all));
    }
    try (TernClient api = client.connect(awaitUp ? timeout : Duration.ZERO)) {
      return show(new ResourceFinder(api), kind, all);
    }
  }

  private int show(ResourceFinder finder, Kind kind, boolean all) {
    long deadline = System.nanoTime() + timeout.toNanos();
    ResourceFinder catalog =
        finder
            .where("label", labels.isEmpty() ? null : String.join(",", labels))
            .where("subnet", subnet)
            .where("ip", ip)
            .where("mac", mac)
            .where("iface_id", ifaceId);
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
    return !awaitUp || found.stream().allMatch(ChangeOptions::knownUp) ? 0 : ExitCode.NOT_INSTALLED;
  }

  private JsonNode get(ResourceFinder catalog, ResourceName name, long deadline) {
    long millis = Math.max(0, Duration.ofNanos(deadline - System.nanoTime()).toMillis());
    return awaitUp ? catalog.get(name, "?wait=up&timeout=" + millis + "ms") : catalog.get(name);
  }

  private List<JsonNode> list(ResourceFinder catalog, Kind kind) {
    if (switchName != null && at != null) {
      String wanted =
          ResourceFinder.composed(catalog.get(ResourceName.ofSwitch(switchName)).path("name"));
      return owned(catalog, kind).stream()
          .filter(port -> wanted.equals(port.path("switch").asString("")))
          .toList();
    } else if (switchName != null) {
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
                // A tenant that nobody named may be deleted while the others are listed.
                Parallel.map(
                        catalog.unfiltered().names(Kind.TENANT),
                        each -> ResourceFinder.ifThere(() -> catalog.list(kind, each)))
                    .stream()
                    .flatMap(List::stream)
                    .toList());
  }

  /** Each tenant, followed by what it owns. */
  private List<JsonNode> everything(ResourceFinder catalog) {
    List<JsonNode> tenants =
        tenant.name == null
            ? catalog.unfiltered().list(Kind.TENANT, "")
            : List.of(catalog.get(ResourceName.ofTenant(tenant.name)));
    List<Kind> kinds = Arrays.stream(Kind.values()).filter(Kind::inTenant).toList();
    Map<String, List<JsonNode>> byOwner =
        Parallel.map(kinds, kind -> owned(catalog, kind)).stream()
            .flatMap(List::stream)
            .collect(Collectors.groupingBy(resource -> resource.path("tenant").asString()));
    Set<JsonNode> selected =
        (labels.isEmpty() ? tenants : catalog.list(Kind.TENANT, ""))
            .stream().map(owner -> owner.path("name")).collect(Collectors.toSet());
    List<JsonNode> all = new ArrayList<>();
    for (JsonNode owner : tenants) {
      if (selected.contains(owner.path("name"))) {
        all.add(owner);
      }
      all.addAll(byOwner.getOrDefault(owner.path("name").asString(), List.of()));
    }
    return all;
  }
}
