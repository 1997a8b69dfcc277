package dev.tern.system.packets;

import dev.tern.client.TernClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Every tenant's resources, as the API lists them.
 *
 * @param machines the ports that are bound to a switch
 */
record Intent(List<JsonNode> resources, List<Intent.Machine> machines) {
  /**
   * A port that is bound to a switch.
   *
   * @param era tells its tenant from an earlier one with the same name
   */
  record Machine(JsonNode port, JsonNode subnet, long era) {
    String tenant() {
      return text(port, "tenant");
    }

    String name() {
      return text(port, "name");
    }

    String network() {
      return text(subnet, "network");
    }

    String ip() {
      return text(port, "ip");
    }

    String mac() {
      return text(port, "mac");
    }

    String label() {
      return text(port, "iface_id");
    }

    /** To the other end of a connection, a port with a new MAC is another port. */
    String identity() {
      return label() + " " + mac();
    }

    String switchName() {
      return text(port, "switch");
    }

    int ofport() {
      return port.get("ofport").asInt();
    }

    boolean up() {
      return port.path("up").asBoolean(false);
    }

    boolean enabled() {
      return port.path("enabled").asBoolean(true);
    }

    boolean filtered() {
      return port.path("filtered").asBoolean(true);
    }

    List<String> groups() {
      return port.path("security_groups").valueStream().map(JsonNode::asString).toList();
    }

    /** Its address pairs. */
    List<String> ranges() {
      return port.path("allowed_address_pairs").findValuesAsString("ip");
    }

    Datagram.End end(int servicePort) {
      return new Datagram.End(mac(), ip(), servicePort);
    }
  }

  static Intent read(TernClient client) {
    var intent = new Intent(new ArrayList<>(), new ArrayList<>());
    for (JsonNode tenant : client.get("/v1/tenants").get("items")) {
      String owner = text(tenant, "name");
      for (String kind :
          List.of("subnets", "routers", "security-groups", "ports", "floating-ips")) {
        client.get("/v1/tenants/" + owner + "/" + kind).get("items").forEach(intent.resources::add);
      }
      intent
          .all(owner, "port")
          .filter(port -> port.hasNonNull("switch"))
          .map(
              port ->
                  new Machine(
                      port,
                      intent.get(owner, "subnet", text(port, "subnet")),
                      tenant.get("revision").asLong()))
          .forEach(intent.machines::add);
    }
    return intent;
  }

  /** A field's text, or the empty string if it is not set. */
  static String text(JsonNode resource, String field) {
    return resource.hasNonNull(field) ? resource.get(field).asString() : "";
  }

  Stream<JsonNode> all(String tenant, String kind) {
    return resources.stream()
        .filter(each -> text(each, "tenant").equals(tenant) && text(each, "kind").equals(kind));
  }

  JsonNode get(String tenant, String kind, String name) {
    return all(tenant, kind)
        .filter(each -> text(each, "name").equals(name))
        .findAny()
        .orElseThrow();
  }

  Optional<Machine> labelled(String label) {
    return machines.stream().filter(machine -> machine.label().equals(label)).findAny();
  }

  Optional<Machine> named(String tenant, String name) {
    return machines.stream()
        .filter(machine -> machine.tenant().equals(tenant) && machine.name().equals(name))
        .findAny();
  }

  List<Machine> machinesOn(String switchName) {
    return machines.stream().filter(machine -> machine.switchName().equals(switchName)).toList();
  }
}
