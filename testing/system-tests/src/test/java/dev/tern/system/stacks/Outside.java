package dev.tern.system.stacks;

import dev.tern.system.Fabric;
import dev.tern.system.packets.Datagram.End;
import dev.tern.universal.Seat;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** A site's external network, with uplinks on hv-1 and hv-2, and the one machine that is on it. */
record Outside(Site site) {
  static final String MACHINE = "wan";
  static final String UPSTREAM = "203.0.113.1";
  static final String FAR = "198.51.100.7";

  /** The addresses of the tenant red. */
  static final String ROUTER = "203.0.113.10";

  static final String FLOATING = "203.0.113.30";

  private static final String LABEL = "uplink/public";
  static final String MAC = "52:54:00:ff:00:01";

  /** Makes it, once for the site. */
  void build() {
    List<String> gateways = List.of("hv-1", "hv-2");
    site.rack().call("add_outside", MACHINE, "out", gateways);
    site.rack().call("configure", MACHINE, MAC, UPSTREAM + "/24", "203.0.113.254");
    run("ip address add " + FAR + "/32 dev eth0");
    String plug = "add-port br-int out -- set interface out " + Fabric.labelled(LABEL);
    String mark = Long.toHexString(Seat.mark(LABEL));
    for (String name : gateways) {
      site.rack().vsctl(name, List.of(plug.split(" ")));
      Site.await(
          name + " has its uplink",
          () -> site.rack().appctl(name, "bridge/dump-flows", "br-int").contains(mark));
    }
  }

  /** Gives red's router a way out through these switches. */
  void open(String switches) {
    site.install(
        "{'op':'put','kind':'external_network','name':'public','cidr':'203.0.113.0/24','down_switches':[],'switches':%s}"
            .formatted(switches));
    connect("red", ROUTER);
    run("ip route flush cache");
  }

  void connect(String tenant, String ip) {
    site.install(
        "{'op':'patch','kind':'router','tenant':'%s','name':'r','external_network':'public','external_ip':'%s'}"
            .formatted(tenant, ip));
  }

  void floatTo(String port) {
    site.install(
        "{'op':'put','kind':'floating_ip','tenant':'red','name':'f','external_network':'public','ip':'%s','port':'%s'}"
            .formatted(FLOATING, port));
  }

  String gateway() {
    return site.client().get("/v1/tenants/red/routers/r").get("gateway_switch").asString();
  }

  /** A connection to the far host, which answers datagrams only from the address that is given. */
  Connection from(Vm vm, String protocol, String seenAs) {
    String ip = protocol.equals("udp") ? UPSTREAM : FAR;
    return connection(
            protocol, vm.device(), seenAs, 40_000, MACHINE, ip, 443, Site.PATIENCE_SECONDS)
        .orElseThrow();
  }

  Optional<Connection> enter(Vm vm, String ip, int service, double seconds) {
    return connection("tcp", MACHINE, UPSTREAM, 0, vm.device(), ip, service, seconds);
  }

  /** Takes what the rack's {@code connect} does. */
  Optional<Connection> connection(Object... arguments) {
    JsonNode ends = site.rack().call("connect", arguments);
    return ends.isNull()
        ? Optional.empty()
        : Optional.of(
            new Connection(
                site.rack(),
                List.of(arguments).toString(),
                ends.get(0).asInt(),
                ends.get(1).asInt()));
  }

  boolean pings(String ip, int bytes, double seconds) {
    return site.rack().call("ping", MACHINE, ip, bytes, seconds).asBoolean();
  }

  /** The machine, with any address. */
  static End as(String ip, int port) {
    return new End(MAC, ip, port);
  }

  /** The floating IP, as the machine addresses it. */
  static End floating(int port) {
    return new End("0a:74:cb:00:71:1e", FLOATING, port);
  }

  static End router(int port) {
    return new End("0a:74:cb:00:71:0a", ROUTER, port);
  }

  void inject(byte[] frame) {
    site.rack().call("inject", MACHINE, List.of(HexFormat.of().formatHex(frame)));
  }

  /** The IP frames that have reached the machine since the last call, in hex. */
  List<String> overheard() {
    return frames().stream().filter(Frames::isIp).toList();
  }

  /** The same for frames of any kind. */
  List<String> frames() {
    return site.rack().call("overheard", MACHINE).valueStream().map(JsonNode::asString).toList();
  }

  /** Until the switch has a rule for each form of a restored cluster's notice. */
  void awaitRulesForNotices(String switchName) {
    Site.await(
        "the agent has prepared the switch",
        () ->
            site.rack()
                    .appctl(switchName, "bridge/dump-flows", "br-int")
                    .lines()
                    .filter(rule -> rule.contains("learn(table=247"))
                    .count()
                == 3);
  }

  String run(String command) {
    return site.rack().run(MACHINE, List.of(command.split(" ")));
  }
}
