package dev.tern.system.stacks;

import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Waiting;
import dev.tern.node.Json;
import dev.tern.system.packets.Datagram.End;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A gateway that no controller reaches, while its uplink and its tunnels work. */
@RealStacks
class CutOffGatewayTest extends AtAGateway {
  /** It reaches both gateways, whatever the outside's bridge has learned. */
  private static final End FLOATING_AT_ALL = Outside.floating(53).withMac("ff:ff:ff:ff:ff:ff");

  private static final String WHO_HAS_THE_FLOATING_IP =
      "ffffffffffff 525400ff0001 0806 0001080006040001 525400ff0001 cb007101 000000000000 cb00711e";

  private static final String NOTICE_FOR_THE_FLOATING_IP =
      "ffffffffffff 1a74cb00711e 0806 0001080006040019 1a74cb00711e 00000000 000000000007 cb00711e";

  @AfterEach
  void heal() {
    site.rack().call("hold_controllers", "hv-1", false);
  }

  @ParameterizedTest(name = "its agent is down during the failover: {0}")
  @ValueSource(booleans = {false, true})
  void itYieldsToItsHeirAndServesAgainOnceItIsGivenTheTenantBack(boolean deaf) {
    Vm former = floating(ALL_IN, ALL_OUT);
    Vm next = silent("next", "10.0.1.3", "hv-0", ALL_IN);
    Vm local = silent("local", "10.0.1.4", "hv-1", ALL_OUT);
    RawFlow toFormer = RawFlow.inward(17, outside, 9, former, FLOATING_AT_ALL);
    RawFlow toNext = RawFlow.inward(17, outside, 9, next, FLOATING_AT_ALL);
    RawFlow leaving = RawFlow.outward(17, local, 9, outside, 53);
    assertThat(List.of(toFormer, leaving)).allMatch(RawFlow::passes);

    Runnable failover =
        () -> {
          site.rack().call("hold_controllers", "hv-1", true);
          save("'kind':'external_network','name':'public','switches':['hv-1','hv-2']");
          Site.await("the heir takes over", () -> outside.gateway().equals("hv-2"));
          save("'kind':'floating_ip','tenant':'red','name':'f','port':'next'");
          Site.await("the heir serves the next port", toNext::passes);
        };
    if (deaf) {
      site.withoutAgent("hv-1", failover);
    } else {
      failover.run();
    }
    Site.await("the former port hears nothing", () -> !toFormer.passes());
    assertThat(toNext.passes()).isTrue();
    assertThat(arpAnswers()).isOne();
    assertThat(leaving.passes()).as("a packet that would draw the address back").isFalse();

    site.withoutAgent("hv-1", () -> assertThat(toFormer.passes()).isFalse());
    assertThat(Waiting.until(Duration.ofSeconds(2), toFormer::passes)).isFalse();

    heal();
    outside.open("['hv-1']");
    Site.await("it serves again", leaving::passes);
    assertThat(toNext.passes()).isTrue();
    assertThat(arpAnswers()).isOne();
  }

  @Test
  void withoutItsAgentItYieldsToARestoredClusterUntilTheAgentFindsThatGone() {
    RawFlow call = RawFlow.inward(17, outside, 9, floating(ALL_IN, ALL_OUT), FLOATING_AT_ALL);
    assertThat(call.arrives(1)).isTrue();
    Site.await(
        "the agent has prepared the switch",
        () ->
            site.rack().appctl("hv-1", "bridge/dump-flows", "br-int").contains("learn(table=247"));

    site.withoutAgent(
        "hv-1",
        () -> {
          assertThat(call.arrives(1)).isTrue();
          outside.inject(HexFormat.of().parseHex(NOTICE_FOR_THE_FLOATING_IP.replace(" ", "")));
          Site.await("it is shut", () -> !call.passes());
          assertThat(arpAnswers()).isZero();
        });

    Site.await("it serves again", call::passes);
  }

  /** Does not wait for the switches. */
  private static void save(String patch) {
    String op = "{'op':'patch'," + patch + "}";
    site.client().change(List.of(Json.MAPPER.readTree(op.replace('\'', '"'))));
  }

  private static long arpAnswers() {
    outside.overheard();
    outside.inject(HexFormat.of().parseHex(WHO_HAS_THE_FLOATING_IP.replace(" ", "")));
    return site.rack()
        .call("overheard", Outside.MACHINE)
        .valueStream()
        .map(JsonNode::asString)
        .filter(frame -> frame.startsWith("525400ff00010a74cb00711e08060001080006040002"))
        .count();
  }
}
