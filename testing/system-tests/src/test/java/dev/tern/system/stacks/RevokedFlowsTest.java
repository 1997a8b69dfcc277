package dev.tern.system.stacks;

import static dev.tern.system.stacks.Rules.in;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Json;
import dev.tern.system.packets.Datagram.Kind;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  @Test
  void aClientWhoseFlowLiesWithinAWiderOneIsStopped() {
    server = silent("vm", "10.0.1.2", "hv-1", WEB);
    outside.floatTo("vm");
    site.rack().restart("hv-1"); // The agent alone sets it up.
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
