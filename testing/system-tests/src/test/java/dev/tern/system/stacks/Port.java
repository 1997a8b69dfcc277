package dev.tern.system.stacks;

import dev.tern.node.Json;
import dev.tern.system.packets.Datagram.End;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** A port as its operator sees it. Its MAC follows from its IP, so tenants' ports can be twins. */
final class Port {
  private final Site site;
  private final String tenant;
  private final String name;
  private JsonNode saved;

  Port(Site site, String tenant, String name, String ip, String... rules) {
    this.site = site;
    this.tenant = tenant;
    this.name = name;
    String[] octets = ip.split("\\.", -1);
    String mac =
        "52:54:00:00:%02x:%02x".formatted(Byte.valueOf(octets[2]), Byte.valueOf(octets[3]));
    String fields =
        "'subnet':'%s','ip':'%s','mac':'%s','security_groups':['%s']"
            .formatted(octets[2].equals("1") ? "a" : "b", ip, mac, name);
    site.install(group(rules) + "," + op("put", "port", fields));
    saved = read();
  }

  private String op(String op, String kind, String fields) {
    return "{'op':'%s','kind':'%s','tenant':'%s','name':'%s'%s}"
        .formatted(op, kind, tenant, name, fields.isEmpty() ? "" : "," + fields);
  }

  private String group(String... rules) {
    return op("put", "security_group", "'rules':[" + String.join(",", rules) + "]");
  }

  JsonNode read() {
    return site.client().get("/v1/tenants/%s/ports/%s".formatted(tenant, name));
  }

  /** Replaces the rules of its group. */
  void allow(String... rules) {
    site.install(group(rules));
  }

  Port patch(String fields) {
    site.install(op("patch", "port", fields));
    saved = read();
    return this;
  }

  /** Saves a patch, and does not wait for the switches. Returns its group. */
  long save(String fields) {
    return submit(op("patch", "port", fields));
  }

  /** Saves its group's rules, and does not wait for the switches. */
  void saveRules(String... rules) {
    submit(group(rules));
  }

  private long submit(String op) {
    JsonNode change = Json.MAPPER.readTree(op.replace('\'', '"'));
    return site.client().change(List.of(change)).get("group").asLong();
  }

  Port bind(String switchName) {
    return patch("'switch':'%s'".formatted(switchName));
  }

  Port bind(String switchName, int ofport) {
    return patch("'switch':'%s','ofport':%d".formatted(switchName, ofport));
  }

  void delete() {
    site.install(op("delete", "port", ""));
  }

  boolean up() {
    return read().path("up").asBoolean(false);
  }

  void awaitUp() {
    Site.await(this + " is up", this::up);
    site.forgetCachedVerdicts();
  }

  void awaitDown() {
    Site.await(this + " is down", () -> !up());
  }

  String label() {
    return saved.get("iface_id").asString();
  }

  String switchName() {
    return saved.get("switch").asString();
  }

  int ofport() {
    return saved.get("ofport").asInt();
  }

  String ip() {
    return saved.get("ip").asString();
  }

  String ip6() {
    return saved.get("ip6").asString();
  }

  String mac() {
    return saved.get("mac").asString();
  }

  String gateway() {
    return ip().replaceAll("\\d+$", "1");
  }

  End end(int servicePort) {
    return new End(mac(), ip(), servicePort);
  }

  @Override
  public String toString() {
    return tenant + "/" + name;
  }
}
