package dev.tern.system.stacks;

import static dev.tern.system.stacks.Rules.in;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Json;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.system.packets.Datagram.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Unlike the site's changes, these leave the switches' caches as Open vSwitch keeps them. */
@RealStacks
class RevokedFlowsTest extends AtAGateway {
  /** Each length makes another kind of flow, and the cache tries the kinds in no certain order. */
  private static final List<String> OFFICES =
      List.of(
          "198.18.1.16/32", "198.18.2.16/28", "198.18.3.0/24", "198.18.16.0/20", "198.19.0.0/16");

  private static final String OTHER = "198.18.0.20";
  private static final String WEB = in("udp", 80);
  private static final String SSH = in("udp", 22);

  private Vm server;

  @BeforeAll
  static void leaveTheCacheToTheAgent() {
    site.shell("hv-1", "ovs-vsctl remove bridge br-int external_ids tern-exact-flows");
  }

  /** An exact flow matches all that the switch has parsed, which depends on the protocol. */
  @Test
  void everyProtocolIsStopped() {
    site.install("{'op':'patch','kind':'subnet','tenant':'red','name':'a','cidr6':'fd00:1::/64'}");
    server = silent("vm", "10.0.1.2", "hv-1", Rules.ALL_IN, Rules.six(Rules.ALL_IN));
    Vm client = silent("client", "10.0.1.3", "hv-1", Rules.ALL_OUT, Rules.six(Rules.ALL_OUT));
    Port from = client.port();
    Port to = server.port();
    List<byte[]> frames = new ArrayList<>();
    for (int protocol = 1; protocol < 140; protocol++) {
      frames.add(Frames.as(protocol, packet(Kind.UDP, from.end(2048), to.end(5000)), 40, 1)[0]);
      frames.add(
          new Frames6(from.mac(), from.ip6(), to.mac(), to.ip6())
              .plain(protocol, "16000102".repeat(10)));
    }
    IntSupplier arriving =
        () -> {
          frames.forEach(client::inject);
          return server.overheard().size();
        };
    Site.await("most pass", () -> arriving.getAsInt() > frames.size() / 2);
    assertThat(arriving.getAsInt()).isPositive();
    allow(Stream.empty());
    Site.await("none passes", () -> arriving.getAsInt() == 0);
  }

  @Test
  void aClientWhoseFlowLiesWithinAWiderOneIsStopped() {
    server = silent("vm", "10.0.1.2", "hv-1", WEB);
    outside.floatTo("vm");
    site.restart("hv-1"); // It forgets what the agent has set.
    Site.await("anybody is let in at the other port", () -> arrivesTwice(80));
    List<String> clients = OFFICES.stream().map(range -> range.replaceAll("/.*", "")).toList();

    allow(OFFICES.stream().map(range -> SSH.replace("}", ",'remote_cidr':'" + range + "'}")));
    Site.await("the offices are let in", () -> clients.stream().allMatch(it -> arrives(it, 22)));
    // By chance, one packet in a hundred enters the cache of whole headers, and keeps its flow
    // alive.
    for (int round = 0; round < 10; round++) {
      assertThat(arrives(OTHER, 80)).isTrue();
      for (String client : clients) {
        site.rack().call("inject", Outside.MACHINE, Collections.nCopies(50, hex(call(client, 22))));
      }
    }

    allow(Stream.of(SSH));
    Site.await("all are let in", () -> arrivesTwice(22));
    allow(Stream.empty());
    Site.await("the offices are stopped", () -> clients.stream().noneMatch(it -> arrives(it, 22)));
  }

  @Test
  @KnownBug(value = "revocation-is-late-beside-many-connections", sometimes = true)
  void aRevocationActsWithinMillisecondsBesideManyConnections() throws InterruptedException {
    server = silent("vm", "10.0.1.2", "hv-1", WEB, SSH);
    outside.floatTo("vm");
    Site.await("it is let in", () -> arrivesTwice(22));
    List<String> others =
        IntStream.range(1024, 41_024)
            .mapToObj(from -> packet(Kind.UDP, Outside.as(OTHER, from), Outside.floating(81)))
            .map(each -> hex(each.bytes()))
            .toList();
    for (int first = 0; first < others.size(); first += 200) {
      site.rack().call("inject", Outside.MACHINE, others.subList(first, first + 200));
      outside.inject(call(OTHER, 22));
    }
    server.overheard();

    allow(Stream.empty());
    Thread.sleep(20);
    outside.inject(call(OTHER, 22));
    var heard = server.overheard();
    KnownBugs.demand(() -> assertThat(heard).noneMatch(Frames::isIp));
  }

  /** The second packet, of a known connection, makes the wide kind of flow. */
  private boolean arrivesTwice(int service) {
    return Stream.of(OTHER, OTHER).allMatch(client -> arrives(client, service));
  }

  private boolean arrives(String client, int service) {
    server.overheard();
    outside.inject(call(client, service));
    return server.overheard().stream().anyMatch(Frames::isIp);
  }

  private static byte[] call(String client, int service) {
    return packet(Kind.UDP, Outside.as(client, 5000), Outside.floating(service)).bytes();
  }

  private static void allow(Stream<String> besideWeb) {
    String op =
        "{'op':'put','kind':'security_group','tenant':'red','name':'vm','rules':[%s]}"
            .formatted(Stream.concat(Stream.of(WEB), besideWeb).collect(Collectors.joining(",")));
    site.client().changeAndWait(List.of(Json.MAPPER.readTree(op.replace('\'', '"'))));
  }
}
