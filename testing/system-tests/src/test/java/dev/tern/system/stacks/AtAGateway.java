package dev.tern.system.stacks;

import static dev.tern.system.stacks.Outside.FAR;
import static dev.tern.system.stacks.Outside.FLOATING;
import static dev.tern.system.stacks.Rules.in;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Json;
import dev.tern.system.packets.Datagram;
import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each test starts with the tenant red, whose way out is on hv-1. */
abstract class AtAGateway {
  static final String GATEWAY_MAC = "02:74:72:00:00:00";

  @RegisterExtension static final Site site = new Site();

  static final Outside outside = new Outside(site);

  @BeforeAll
  static void addOutside() {
    outside.build();
  }

  @BeforeEach
  void makeTenant() {
    site.tenant("red");
    outside.open("['hv-1']");
  }

  /** A working flow to a server on hv-2 that may only answer. */
  static Connection betweenFloatingIps(Vm client) {
    Vm server = site.vm("red", "server", "10.0.2.2", "hv-2", in("udp", 53));
    String ip = "203.0.113.31";
    outside.floatTo("vm");
    site.install(
        "{'op':'put','kind':'floating_ip','tenant':'red','name':'g','external_network':'public','ip':'%s','port':'server'}"
            .formatted(ip));
    Connection flow =
        outside
            .connection("udp", client.device(), FLOATING, 0, server.device(), ip, 53, 0)
            .orElseThrow();
    assertThat(flow.ways()).allMatch(way -> way.carries(100));
    return flow;
  }

  /** Does not wait for the switches. */
  static void save(String patch) {
    String op = "{'op':'patch'," + patch + "}";
    site.client().change(List.of(Json.MAPPER.readTree(op.replace('\'', '"'))));
  }

  static void forget(String... switchNames) {
    Stream.of(switchNames).forEach(name -> site.rack().appctl(name, "dpctl/flush-conntrack"));
  }

  /** The ping shows the outside's bridge where the address is: another test may have moved it. */
  static void floatAndReach(Vm vm, byte[] frame) {
    outside.floatTo("vm");
    assertThat(vm.pings(FAR, 56)).isTrue();
    vm.overheard();
    outside.inject(frame);
    assertThat(vm.overheard()).anyMatch(Frames::isIp);
  }

  /** What the agent of hv-1 serves at port 9472, or why it does not. */
  static String metricsPage() {
    String read =
        "python3 -c 'import http.client as h; c = h.HTTPConnection(\"127.0.0.1:9472\"); c.request(\"GET\", \"/metrics\"); print(c.getresponse().read().decode())' || true";
    return site.shell("hv-1", read);
  }

  static String hex(byte[] frame) {
    return HexFormat.of().formatHex(frame);
  }

  /** A guest whose gateway knows its next hop, and nothing overheard outside. */
  static Vm reachingOut(String switchName, String... rules) {
    Vm vm = site.vm("red", "vm", "10.0.1.2", switchName, rules);
    assertThat(vm.pings(FAR, 56)).isTrue();
    outside.overheard();
    return vm;
  }

  /** A guest whose stack answers nothing. */
  static Vm silent(String name, String ip, String switchName, String... rules) {
    Vm vm = site.vm("red", name, ip, switchName, rules);
    vm.run("ip address flush dev eth0");
    return vm;
  }

  /** Such a guest on hv-0, with a floating IP that the outside has heard from. */
  static Vm floating(String... rules) {
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-0", rules);
    outside.floatTo("vm");
    assertThat(vm.pings(FAR, 56)).isTrue();
    vm.run("ip address flush dev eth0");
    return vm;
  }

  static End far(int port) {
    return new End(GATEWAY_MAC, FAR, port);
  }

  static Datagram packet(Kind kind, End from, End to) {
    return new Datagram(kind, from, to, Datagram.TTL);
  }
}
