package dev.tern.launcher;

import dev.tern.node.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A network in which controllers can be cut off. Each controller has a network namespace, joined to
 * a router namespace that drops packets on request. Clients and switches stay in the machine's own
 * namespace, which gains one interface and no rule. Making it needs root.
 *
 * <p>All addresses are in one /24 of the loopback range, so no packet can leave the machine, even
 * after the namespaces are gone. Names and addresses follow from the cluster's first port.
 *
 * @param zones how many addresses the switches have
 */
public record Namespaces(int basePort, int zones) {
  static final int MOST_ZONES = 32;

  private static final int CLIENTS = 1;
  private static final int SWITCHES = 2;
  private static final int LATER_ZONES = 200;
  private static final int ROUTER = 254;
  static final int FIRST_CONTROLLER = 10;

  /** Lets loopback addresses cross the interfaces that the namespace gets afterwards. */
  private static final String ROUTE_LOOPBACK = "echo 1 >/proc/sys/net/ipv4/conf/%s/route_localnet";

  /** Whether this process may make namespaces. */
  public static boolean permitted() {
    return Shell.run("command -v ip >/dev/null && unshare -n true 2>/dev/null && echo yes || :")
        .contains("yes");
  }

  String address(int host) {
    if (host > ROUTER) {
      throw new IllegalArgumentException("too many controllers for a partitionable cluster");
    }
    return "127.%d.%d.%d".formatted(1 + basePort / 256 % 254, basePort % 256, host);
  }

  public String switchAddress(int zone) {
    return address(zone == 0 ? SWITCHES : LATER_ZONES + zone);
  }

  List<String> switchAddresses() {
    return IntStream.range(0, zones).mapToObj(this::switchAddress).toList();
  }

  /** What goes before a controller's command. */
  List<String> enter(String node) {
    return List.of("ip", "netns", "exec", router() + "-" + node);
  }

  /** Makes whatever is missing for these controllers. */
  void create(List<Node> controllers) {
    var script = new StringBuilder(":\n");
    if (!exists(router())) {

      script.append(routerScript());
    }
    for (Node node : controllers) {
      if (!exists(router() + "-" + node.name())) {
        script.append(controllerScript(node));
      }
    }
    Shell.run(script.toString());
  }

  private String routerScript() {
    // The route goes in the local table, where it is more specific than the one for 127.0.0.0/8.
    return """
        ip netns add ROUTER
        ip netns exec ROUTER sh -ec '%s; echo 1 >/proc/sys/net/ipv4/ip_forward'
        ip netns exec ROUTER sh -ec 'cd /proc/sys/net/ipv4/conf; echo 0 >all/rp_filter; echo 0 >default/rp_filter'
        ip link add ROUTER type veth peer name machine netns ROUTER
        %s
        ip addr add CLIENTS/32 dev ROUTER scope link
        for each in SWITCHES; do ip addr add $each/32 dev ROUTER scope link; done
        ip link set ROUTER up
        ip route add table local GATEWAY dev ROUTER scope link
        ip route add table local SUBNET via GATEWAY dev ROUTER onlink src CLIENTS
        ip -n ROUTER addr add GATEWAY/32 dev machine scope link
        ip -n ROUTER link set machine up
        ip -n ROUTER route add SUBNET dev machine
        """
        .formatted(ROUTE_LOOPBACK.formatted("all"), ROUTE_LOOPBACK.formatted(router()))
        .replace("ROUTER", router())
        .replace("CLIENTS", address(CLIENTS))
        .replace("SWITCHES", String.join(" ", switchAddresses()))
        .replace("GATEWAY", address(ROUTER))
        .replace("SUBNET", address(0) + "/24");
  }

  private String controllerScript(Node node) {
    return """
        ip netns add INSIDE
        ip netns exec INSIDE sh -ec '%s'
        ip -n INSIDE link set lo up
        ip -n INSIDE addr add 127.0.0.1/32 dev lo
        ip -n INSIDE addr del 127.0.0.1/8 dev lo
        ip -n ROUTER link add LINK type veth peer name eth0 netns INSIDE
        ip -n ROUTER addr add GATEWAY peer HOST dev LINK scope link
        ip -n ROUTER link set LINK up
        ip -n INSIDE addr add HOST peer GATEWAY dev eth0 scope link
        ip -n INSIDE link set eth0 up
        ip -n INSIDE route add SUBNET via GATEWAY dev eth0 onlink src HOST
        """
        .formatted(ROUTE_LOOPBACK.formatted("all"))
        .replace("INSIDE", router() + "-" + node.name())
        .replace("ROUTER", router())
        .replace("LINK", link(node).device())
        .replace("HOST", node.host())
        .replace("GATEWAY", address(ROUTER))
        .replace("SUBNET", address(0) + "/24");
  }

  ControllerLink link(Node controller) {
    return new ControllerLink(router(), controller.port());
  }

  /** Silently drops every packet from some addresses to others; either may be "all". */
  void drop(Collection<String> senders, Collection<String> receivers) {
    rules(
        senders.stream()
            .flatMap(
                from ->
                    receivers.stream()
                        .map(to -> "add from %s to %s blackhole".formatted(from, to))));
  }

  /** Every address that has a place in the network. */
  Stream<String> addresses(List<Node> controllers) {
    return Stream.of(
            Stream.of(address(CLIENTS)),
            switchAddresses().stream(),
            controllers.stream().map(Node::host))
        .flatMap(some -> some);
  }

  /** Ends every cut that names one of the addresses. */
  void heal(Collection<String> addresses) {
    if (exists(router())) {
      rules(
          cuts()
              .filter(cut -> addresses.contains(cut.from) || addresses.contains(cut.to))
              .map(cut -> "del priority " + cut.priority));
    }
  }

  /** In one process, so that they take effect at nearly the same moment. */
  private void rules(Stream<String> edits) {
    String lines = edits.map(edit -> "rule " + edit + "\n").collect(Collectors.joining());
    Shell.run("ip -n %s -batch - <<EOF\n%sEOF".formatted(router(), lines));
  }

  private record Cut(int priority, String from, String to) {}

  private Stream<Cut> cuts() {
    return Json.MAPPER
        .readTree(Shell.run("ip -json -n " + router() + " rule"))
        .valueStream()
        .filter(rule -> rule.path("action").asString("").equals("blackhole"))
        .map(
            rule ->
                new Cut(
                    rule.path("priority").asInt(),
                    rule.path("src").asString("all"),
                    rule.path("dst").asString("all")));
  }

  void remove(List<Node> controllers) {
    controllers.stream()
        .map(node -> router() + "-" + node.name())
        .filter(Namespaces::exists)
        .forEach(name -> Shell.run("ip netns del " + name));
  }

  void removeRouter() {
    if (exists(router())) {
      // The kernel would remove the link too, but some time later.
      Shell.run("ip link del %1$s 2>/dev/null || :\nip netns del %1$s".formatted(router()));
    }
  }

  private String router() {
    return "tern" + basePort;
  }

  static boolean exists(String namespace) {
    return Files.exists(Path.of("/run/netns", namespace));
  }
}
