package dev.tern.system.stacks;

import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Waiting;
import dev.tern.system.packets.Datagram.End;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway that no controller reaches, while its uplink and its tunnels work. */
@RealStacks
class CutOffGatewayTest extends AtAGateway {
  /** It reaches both gateways, whatever the outside's bridge has learned. */
  private static final End FLOATING_AT_ALL = Outside.floating(53).withMac("ff:ff:ff:ff:ff:ff");

  private static final String WHO_HAS_THE_FLOATING_IP =
      "ffffffffffff 525400ff0001 0806 0001080006040001 525400ff0001 cb007101 000000000000 cb00711e";

  private static final String NOTICE_FOR_THE_FLOATING_IP =
      "ffffffffffff 1a74cb00711e 0806 0001080006040019 1a74cb00711e 00000000 000000000007 cb00711e";

  private static final String NOTICE_FOR_THE_PREFIX =
      "ffffffffffff 1a74cb007163 0806 0001080006040019 000000000000 20010db8 000000000007 0100000a";

  /** These two are the notices in their plain forms. */
  private static final String PROBE_FOR_THE_FLOATING_IP =
      "ffffffffffff 1a74cb00711e 0806 0001080006040001 1a74cb00711e 00000000 800000000007 cb00711e";

  private static final String PROBE_IN_THE_PREFIX =
      "ffffffffffff 1a74cb007163 86dd 60000000 0018 3aff"
          + "00".repeat(16)
          + "ff020000000000000000 0001ff000007 8700cbd600000000 20010db80100000a 0000800000000007";

  private static final String OPEN_WHAT_NOTICES_SHUT =
      "ovs-ofctl dump-flows br-int table=247 | grep -o ' priority=2,[^ ]*' | sed 's/^/table=247,/' | ovs-ofctl --strict del-flows br-int -";

  private static final String UPSTREAM6 = "2001:db8:ff::1";
  private static final String PREFIX = "2001:db8:100:a::";
  private static final String SIGN = "600dcafe";
  private static final String END_OF_A_CLAIM_OF_THE_PREFIX = "0820010db80100000a";

  private static final String RESTORED_CLAIM_OF_THE_PREFIX =
      "ffffffffffff 1a74cb007163 0806 0001080006040018 1a74cb007163"
          + "00".repeat(32)
          + "0000000000000007 7000000000000000"
          + END_OF_A_CLAIM_OF_THE_PREFIX;

  @BeforeAll
  static void giveTheOutsideIpv6() {
    outside.run("sysctl -qw net.ipv6.conf.eth0.accept_dad=0 net.ipv6.conf.all.disable_ipv6=0");
    outside.run("ip address add " + UPSTREAM6 + "/64 dev eth0 nodad");
  }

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
    outside.awaitRulesForNotices("hv-1");

    site.withoutAgent(
        "hv-1",
        () -> {
          assertThat(call.arrives(1)).isTrue();
          send(NOTICE_FOR_THE_FLOATING_IP);
          Site.await("it is shut", () -> !call.passes());
          assertThat(arpAnswers()).isZero();
          assertThat(answersAPlainNotice()).isFalse();
        });

    Site.await("it serves again", call::passes);
  }

  @Test
  void itYieldsThoughItBecameAGatewayWhileItsAgentWasDown() {
    Vm vm = floating(ALL_IN, ALL_OUT);
    RawFlow call = RawFlow.inward(17, outside, 9, vm, FLOATING_AT_ALL);
    String only = "{'op':'patch','kind':'external_network','name':'public','switches':['%s']}";
    site.install(only.formatted("hv-2"));
    site.withoutAgent(
        "hv-1", () -> site.shell("hv-1", "ovs-ofctl del-flows br-int table=247,arp,arp_op=25"));
    outside.awaitRulesForNotices("hv-1");
    site.withoutAgent(
        "hv-1",
        () -> {
          site.install(only.formatted("hv-1"));
          Site.await("it serves", call::passes);
          send(NOTICE_FOR_THE_FLOATING_IP);
          Site.await("it is shut", () -> !call.passes());
        });
    Site.await("it serves again", call::passes);
  }

  @Test
  void itServesUntilANoticeReachesIt() {
    RawFlow call = RawFlow.inward(17, outside, 9, floating(ALL_IN, ALL_OUT), FLOATING_AT_ALL);
    assertThat(call.arrives(1)).isTrue();
    outside.awaitRulesForNotices("hv-1");
    site.withoutAgent(
        "hv-1",
        () -> {
          // The outside's bridge passes on no frame for the sender's own MAC.
          send(NOTICE_FOR_THE_FLOATING_IP.replace("ffffffffffff", Outside.MAC.replace(":", "")));
          assertThat(call.arrives(1)).isTrue();
          send(NOTICE_FOR_THE_FLOATING_IP);
          Site.await("it is shut", () -> !call.passes());
        });
    Site.await("it serves again", call::passes);
  }

  @Test
  void withKeysItYieldsToItsHeirButToNoStranger(@TempDir Path folder) {
    RawFlow call = RawFlow.inward(17, outside, 9, floating(ALL_IN, ALL_OUT), FLOATING_AT_ALL);
    try {
      giveKeys("hv-1", folder, "ours");
      giveKeys("hv-2", folder, "foreign");
      awaitASignatureOf("ours");
      send(NOTICE_FOR_THE_FLOATING_IP);
      assertThat(answersAPlainNotice()).isFalse();
      assertThat(call.passes()).as("after a forged notice").isTrue();

      site.rack().call("hold_controllers", "hv-1", true);
      save("'kind':'external_network','name':'public','switches':['hv-1','hv-2']");
      Site.await("the heir takes over", () -> outside.gateway().equals("hv-2"));
      save("'kind':'floating_ip','tenant':'red','name':'f','port':null");
      awaitASignatureOf("foreign");
      awaitASignatureOf("foreign");
      Site.await("the old gateway alone serves it", call::passes);

      giveKeys("hv-2", folder, "ours");
      Site.await("it yields", () -> !call.passes());
    } finally {
      List.of("hv-1", "hv-2").forEach(name -> site.shell(name, "ovs-vsctl del-ssl"));
    }
  }

  private static void awaitASignatureOf(String authority) {
    String issuer = hex(authority.getBytes(US_ASCII));
    Site.await(
        "a gateway signs",
        () -> outside.frames().stream().anyMatch(frame -> frame.contains(issuer)));
  }

  /** The controllers stay with their plain listener. The agent sees another beside it. */
  private static void giveKeys(String switchName, Path folder, String authority) {
    site.shell(
        switchName,
        """
        mkdir -p %1$s && cd %1$s
        new="openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
        [ -f %3$s.pem ] || $new -subj /CN=%3$s -keyout %3$s.key -out %3$s.pem
        $new -subj /CN=%2$s -CA %3$s.pem -CAkey %3$s.key -keyout %2$s.key -out %2$s.pem
        ovs-vsctl set-ssl $PWD/%2$s.key $PWD/%2$s.pem $PWD/%3$s.pem \\
          -- --id=@c create controller 'target="pssl:0:127.0.0.1"' -- add bridge br-int controller @c"""
            .formatted(folder, switchName, authority));
  }

  @Test
  void itYieldsAPrefixToItsHeir() {
    Vm vm = publicGuest();
    String former = vm.port().ip6();
    site.rack().call("hold_controllers", "hv-1", true);
    save("'kind':'external_network','name':'public','switches':['hv-1','hv-2']");
    Site.await("the heir takes over", () -> outside.gateway().equals("hv-2"));
    save("'kind':'port','tenant':'red','name':'vm','ip6':'%s9'".formatted(PREFIX));
    Site.await("it is shut", () -> !enters(vm, former) && !leaves(vm, former));

    heal();
    site.install(
        "{'op':'patch','kind':'external_network','name':'public','switches':['hv-1'],'down_switches':[]}");
    awaitService(vm, PREFIX + 9);
  }

  @ParameterizedTest(name = "in ARP with operation {0}")
  @ValueSource(strings = {"0018", "0001"})
  void itYieldsToARestoredClusterThatHasOnlyItsPrefix(String operation) {
    Vm vm = publicGuest();
    String ip = vm.port().ip6();
    Site.await(
        "it is shut",
        () -> {
          send(RESTORED_CLAIM_OF_THE_PREFIX.replace("06040018", "0604" + operation));
          return !enters(vm, ip) && !leaves(vm, ip);
        });

    vm.port().patch("'ip6':'%s9'".formatted(PREFIX));
    awaitService(vm, PREFIX + 9);
    Site.await(
        "it claims the prefix itself",
        () ->
            outside.frames().stream()
                .anyMatch(frame -> frame.endsWith(END_OF_A_CLAIM_OF_THE_PREFIX)));
  }

  @Test
  void itYieldsThatPrefixWithoutItsAgentToo() {
    Vm vm = publicGuest();
    String ip = vm.port().ip6();
    outside.awaitRulesForNotices("hv-1");
    site.withoutAgent(
        "hv-1",
        () -> {
          assertShutOnlyBy(NOTICE_FOR_THE_PREFIX, vm);
          site.shell("hv-1", OPEN_WHAT_NOTICES_SHUT);
          assertShutOnlyBy(PROBE_IN_THE_PREFIX, vm);
        });

    awaitService(vm, ip);
  }

  private static void assertShutOnlyBy(String notice, Vm vm) {
    String ip = vm.port().ip6();
    send(notice.replace("20010db8", "20010db9"));
    send(notice.replace("0100000a", "0100000b"));
    vm.overheard();
    awaitService(vm, ip);
    send(notice);
    Site.await("it is shut", () -> !enters(vm, ip) && !leaves(vm, ip));
  }

  /** A guest on the gateway itself, in a public prefix. Its own stack has no IPv6. */
  private static Vm publicGuest() {
    site.install(
        "{'op':'patch','kind':'external_network','name':'public','cidr6':'2001:db8:ff::/64','pool6':'2001:db8:100::/48'}");
    site.install(
        "{'op':'patch','kind':'subnet','tenant':'red','name':'a','cidr6':'%s/64'}"
            .formatted(PREFIX));
    String[] rules =
        Stream.of(ALL_IN, ALL_OUT)
            .map(rule -> rule.replace("{", "{'family':'ipv6',"))
            .toArray(String[]::new);
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-1", rules);
    awaitService(vm, vm.port().ip6());
    return vm;
  }

  private static void awaitService(Vm vm, String ip) {
    Site.await("packets enter", () -> enters(vm, ip));
    Site.await("packets leave", () -> leaves(vm, ip));
  }

  private static void send(String frame) {
    outside.inject(HexFormat.of().parseHex(frame.replace(" ", "")));
  }

  /** The packet reaches both gateways, whatever the outside's bridge has learned. */
  private static boolean enters(Vm vm, String ip) {
    outside.inject(
        new Frames6(Outside.MAC, UPSTREAM6, "ff:ff:ff:ff:ff:ff", ip)
            .plain(17, "00090035000cSSSS" + SIGN));
    return vm.overheard().stream().anyMatch(frame -> frame.matches(".{108}00090035.*" + SIGN));
  }

  private static boolean leaves(Vm vm, String ip) {
    vm.inject(
        new Frames6(vm.port().mac(), ip, GATEWAY_MAC, UPSTREAM6)
            .plain(17, "000a0035000cSSSS" + SIGN));
    return outside.frames().stream().anyMatch(frame -> frame.matches(".{108}000a0035.*" + SIGN));
  }

  /** An answer would draw the address's MAC to it. */
  private static boolean answersAPlainNotice() {
    outside.frames();
    send(PROBE_FOR_THE_FLOATING_IP);
    return outside.frames().stream().anyMatch(frame -> frame.startsWith("1a74cb00711e"));
  }

  private static long arpAnswers() {
    outside.overheard();
    send(WHO_HAS_THE_FLOATING_IP);
    return outside.frames().stream()
        .filter(frame -> frame.startsWith("525400ff00010a74cb00711e08060001080006040002"))
        .count();
  }
}
