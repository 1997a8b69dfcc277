package dev.tern.system.model;

import dev.tern.client.TernClient;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Every tenant's resources at one moment, as the API lists them. */
public final class Intent {
  private static final List<String> LISTS =
      List.of(
          "networks",
          "subnets",
          "routers",
          "security-groups",
          "ports",
          "floating-ips",
          "load-balancers");

  /** Fields that each switch obeys by itself, or that move a port and change nothing else. */
  private static final List<String> LOCAL_FIELDS =
      List.of(
          "revision",
          "rules",
          "security_groups",
          "up",
          "up_stale",
          "down_members",
          "found_down",
          "ofport",
          "switch",
          "migrating_to",
          "migrated_from",
          "earlier_sources");

  /**
   * A port that is bound to a switch, or a front: one that holds the address of a balancer.
   *
   * @param era tells its tenant from an earlier one with the same name
   */
  public record Machine(JsonNode port, JsonNode subnet, long era) {
    public String tenant() {
      return text(port, "tenant");
    }

    public String name() {
      return text(port, "name");
    }

    public String network() {
      return text(subnet, "network");
    }

    public String address(Family family) {
      return text(port, family.field("ip"));
    }

    public String mac() {
      return text(port, "mac");
    }

    public String label() {
      return text(port, "iface_id");
    }

    public String instance() {
      return text(port, "instance_id");
    }

    /**
     * To the other end of a connection, a port with a new MAC, network or instance is another port.
     */
    public String identity() {
      return label() + " " + mac() + " " + network() + " " + instance();
    }

    public String switchName() {
      return text(port, "switch");
    }

    /** Its switch, and the one that it is migrating to. */
    public List<String> places() {
      return migrating()
          ? List.of(switchName(), text(port, "migrating_to"))
          : List.of(switchName());
    }

    public boolean isFront() {
      return !port.hasNonNull("switch");
    }

    public boolean migrating() {
      return port.hasNonNull("migrating_to");
    }

    /** Whether that switch delivers its packets, or relays them after a migration. */
    public boolean servedBy(String switchName) {
      return places().contains(switchName)
          || text(port, "migrated_from").equals(switchName)
          || texts(port.path("earlier_sources")).contains(switchName);
    }

    public int ofport() {
      return port.get("ofport").asInt();
    }

    public boolean up() {
      return port.path("up").asBoolean(false);
    }

    public boolean enabled() {
      return port.path("enabled").asBoolean(true);
    }

    public boolean filtered() {
      return port.path("filtered").asBoolean(true);
    }

    /** Whether it has no anti-spoofing. */
    public boolean open() {
      return !port.path("anti_spoofing").asBoolean(true);
    }

    public List<String> groups() {
      return texts(port.path("security_groups"));
    }

    /** The addresses and ranges of its address pairs. */
    public List<String> pairs() {
      return port.path("allowed_address_pairs").findValuesAsString("ip");
    }

    public List<String> pairs(Family family) {
      return pairs().stream().filter(family::has).toList();
    }

    boolean lists(Family family, String address) {
      return pairs(family).stream().anyMatch(pair -> Range.within(address, pair));
    }

    /** Whether the address lies behind it, in a range among its pairs. */
    boolean forwardsTo(Family family, String address) {
      return !address.equals(address(family))
          && pairs(family).stream()
              .anyMatch(pair -> !Range.single(pair) && Range.within(address, pair));
    }

    /** One for each of its pairs. It lasts while this guest keeps that pair. */
    Stream<Tenure> tenures() {
      return pairs().stream().map(pair -> new Tenure(label(), instance(), network(), pair));
    }

    @Override
    public String toString() {
      return tenant() + "/" + name();
    }
  }

  private record Tenant(
      long era, Map<String, List<JsonNode>> byKind, List<Machine> machines, List<Machine> fronts) {}

  private final Map<String, Tenant> tenants;
  private final List<Machine> machines;
  private final Map<String, Machine> byLabel = new HashMap<>();
  private final Map<String, String> shapes = new HashMap<>();

  private Intent(Map<String, Tenant> tenants) {
    this.tenants = tenants;
    machines = tenants.values().stream().flatMap(each -> each.machines.stream()).toList();
    machines.forEach(each -> byLabel.put(each.label(), each));
  }

  public static Intent read(TernClient client) {
    return new Intent(Map.of()).after(client, _ -> true);
  }

  /** Reads those tenants again that may have changed. */
  Intent after(TernClient client, Predicate<String> changed) {
    var next = new TreeMap<String, Tenant>();
    for (JsonNode tenant : client.get("/v1/tenants").get("items")) {
      String name = text(tenant, "name");
      next.put(name, changed.test(name) ? read(client, tenant) : tenants.get(name));
    }
    return new Intent(next);
  }

  private static Tenant read(TernClient client, JsonNode tenant) {
    Map<String, List<JsonNode>> byKind = new TreeMap<>();
    for (String list : LISTS) {
      for (JsonNode each :
          client.get("/v1/tenants/" + text(tenant, "name") + "/" + list).get("items")) {
        byKind.computeIfAbsent(text(each, "kind"), _ -> new ArrayList<>()).add(each);
      }
    }
    long era = tenant.get("revision").asLong();
    List<String> fronts =
        byKind.getOrDefault("load_balancer", List.of()).stream()
            .map(each -> text(each, "port"))
            .toList();
    Map<Boolean, List<Machine>> ports =
        byKind.getOrDefault("port", List.of()).stream()
            .filter(port -> port.hasNonNull("switch") || fronts.contains(text(port, "name")))
            .map(port -> new Machine(port, find(byKind.get("subnet"), text(port, "subnet")), era))
            .collect(Collectors.partitioningBy(Machine::isFront));
    return new Tenant(era, byKind, ports.get(false), ports.get(true));
  }

  private static JsonNode find(Collection<JsonNode> all, String name) {
    return all.stream().filter(each -> text(each, "name").equals(name)).findAny().orElseThrow();
  }

  /** A field's text, or the empty string if it is not set. */
  public static String text(JsonNode resource, String field) {
    return resource.hasNonNull(field) ? resource.get(field).asString() : "";
  }

  public static List<String> texts(JsonNode list) {
    return list.valueStream().map(JsonNode::asString).toList();
  }

  public Set<String> tenants() {
    return tenants.keySet();
  }

  /** It differs between tenants that have had one name, and is -1 for none. */
  public long era(String tenant) {
    return tenants.containsKey(tenant) ? tenants.get(tenant).era : -1;
  }

  public Stream<JsonNode> all(String tenant, String kind) {
    return Stream.ofNullable(tenants.get(tenant))
        .flatMap(each -> each.byKind.getOrDefault(kind, List.of()).stream());
  }

  public Stream<JsonNode> all(String kind) {
    return tenants.keySet().stream().flatMap(tenant -> all(tenant, kind));
  }

  public JsonNode get(String tenant, String kind, String name) {
    return find(all(tenant, kind).toList(), name);
  }

  public int mtu(String tenant, String network) {
    return get(tenant, "network", network).get("mtu").asInt();
  }

  public List<Machine> machines() {
    return machines;
  }

  public List<Machine> machinesOf(String tenant) {
    return tenants.containsKey(tenant) ? tenants.get(tenant).machines : List.of();
  }

  public List<Machine> machinesOn(String switchName) {
    return machines.stream().filter(machine -> machine.switchName().equals(switchName)).toList();
  }

  /** The bound ports and the fronts. */
  public Stream<Machine> portsOf(String tenant) {
    return Stream.ofNullable(tenants.get(tenant))
        .flatMap(each -> Stream.concat(each.machines.stream(), each.fronts.stream()));
  }

  /** Those of a balancer's members that can take this family's packets. */
  public Stream<Machine> members(Family family, JsonNode balancer) {
    List<String> names = texts(balancer.path("members"));
    return machinesOf(text(balancer, "tenant")).stream()
        .filter(port -> names.contains(port.name()))
        .filter(port -> port.enabled() && !port.address(family).isEmpty());
  }

  /** Those of them that get new connections: all that are not draining, or else all. */
  public List<Machine> drawn(Family family, JsonNode balancer) {
    List<String> draining = texts(balancer.path("draining_members"));
    List<Machine> up =
        members(family, balancer).filter(port -> !draining.contains(port.name())).toList();
    return up.isEmpty() ? members(family, balancer).toList() : up;
  }

  /** The enabled ports of a network. */
  public Stream<Machine> live(String tenant, String network) {
    return portsOf(tenant).filter(port -> port.network().equals(network) && port.enabled());
  }

  public Optional<Machine> owner(Family family, String tenant, String network, String address) {
    return live(tenant, network).filter(port -> port.address(family).equals(address)).findAny();
  }

  public Optional<Machine> labelled(String label) {
    return Optional.ofNullable(byLabel.get(label));
  }

  public Optional<Machine> named(String tenant, String name) {
    return portsOf(tenant).filter(machine -> machine.name().equals(name)).findAny();
  }

  /** All of a tenant that two switches must agree on, for its packets to be promised. */
  String shape(String tenant) {
    return shapes.computeIfAbsent(
        tenant,
        _ ->
            era(tenant)
                + Stream.ofNullable(tenants.get(tenant))
                    .flatMap(each -> each.byKind.values().stream())
                    .flatMap(List::stream)
                    .map(each -> ((ObjectNode) each.deepCopy()).without(LOCAL_FIELDS))
                    .toList()
                    .toString()
                + machinesOf(tenant));
  }
}
