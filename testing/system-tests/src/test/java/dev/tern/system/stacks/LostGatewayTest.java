package dev.tern.system.stacks;

import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A switch that became a gateway after the backup, and that the restored cluster gives up on. */
@RealStacks
class LostGatewayTest {
  @RegisterExtension static final Site site = new Site();

  /** Drops ARP with the operations 24 and 25, as it leaves. */
  private static final String STRICT_NETWORK =
      """
      tc qdisc add dev out clsact
      tc filter add dev out egress protocol arp u32 match u16 24 0xfffe at 6 \\
        action mirred egress redirect dev lo""";

  /** It reaches both gateways, whatever the outside's bridge has learned. */
  private static final End FLOATING_AT_ALL = Outside.floating(53).withMac("ff:ff:ff:ff:ff:ff");

  private static final String PLAIN_NOTICE = "f{12}1a74cb00711e08060001080006040001.{32}cb00711e.*";
  private static final String ARP_ANSWER = ".{12}0a74cb00711e08060001080006040002.*";

  private final Outside outside = new Outside(site);

  @Test
  void itYieldsThoughBothAgentsAreDownAndOnlyPlainArpPasses(@TempDir Path dir) {
    outside.build();
    String backup = dir.resolve("backup").toString();
    site.cluster().cli("backup", backup).ok();
    site.tenant("red");
    outside.open("['hv-1']");
    Vm former = site.vm("red", "vm", "10.0.1.2", "hv-1", ALL_IN, ALL_OUT);
    former.run("ip address flush dev eth0");
    outside.floatTo("vm");
    RawFlow toFormer = RawFlow.inward(17, outside, 9, former, FLOATING_AT_ALL);
    Site.await("it serves", toFormer::passes);
    List.of("hv-1", "hv-2").forEach(outside::awaitRulesForNotices);

    Runnable story =
        () -> {
          site.restore(backup);
          site.cluster().cli("adopt", "hv-0", "hv-2", "--wait").ok();
          site.cluster().cli("delete", "switch", "hv-1").ok();
          site.cluster().cli("forget", "hv-1").ok();
          site.shell("hv-2", STRICT_NETWORK);
          giveAway(toFormer);
          assertTheHeirOutlastsItsOwnNotice();
        };
    site.withoutAgent("hv-1", () -> site.withoutAgent("hv-2", story));
  }

  private void giveAway(RawFlow toFormer) {
    site.tenant("blue");
    site.install(
        "{'op':'put','kind':'external_network','name':'public','cidr':'203.0.113.0/24','switches':['hv-2']}");
    assertThat(toFormer.passes()).isTrue();
    outside.frames();

    outside.connect("blue", Outside.FLOATING);

    Site.await("the former tenant hears nothing", () -> !toFormer.passes());
    assertThat(outside.frames())
        .as("the network passes neither operation")
        .noneMatch(frame -> frame.matches(".{24}0806000108000604001[89].*"));
  }

  /** A network may send a broadcast back. */
  private void assertTheHeirOutlastsItsOwnNotice() {
    var notices = new ArrayList<String>();
    Site.await(
        "the notice is repeated",
        () ->
            notices.addAll(
                outside.frames().stream().filter(frame -> frame.matches(PLAIN_NOTICE)).toList()));
    outside.inject(HexFormat.of().parseHex(notices.getFirst()));
    site.rack().call("settle");
    site.forgetCachedVerdicts();
    Site.await(
        "the heir answers",
        () -> {
          outside.inject(
              AtAGateway.packet(Kind.ARP_REQUEST, Outside.as(Outside.UPSTREAM, 0), FLOATING_AT_ALL)
                  .bytes());
          return outside.frames().stream().anyMatch(frame -> frame.matches(ARP_ANSWER));
        });
  }
}
