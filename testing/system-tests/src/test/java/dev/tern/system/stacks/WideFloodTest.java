package dev.tern.system.stacks;

import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.field.Limits;
import dev.tern.node.Json;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.system.Rack;
import dev.tern.system.packets.Datagram;
import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Open vSwitch drops a frame whose copies take too many actions, so this floods at both limits. */
@RealStacks
class WideFloodTest {
  private static final String SHARED = "10.0.1.100";
  private static final String PAIRED = "'allowed_address_pairs':[{'ip':'%s'}]".formatted(SHARED);

  /** These are registered, and never answer. */
  private static final int ABSENT = Limits.SWITCHES_WITH_FLOODS - Rack.SWITCHES.size();

  @RegisterExtension static final Site site = new Site();

  @Test
  void aFloodReachesTheWidestSpanFromTheFullestSwitch() {
    site.tenant("red");
    site.install(
        """
        {'op':'patch','kind':'network','tenant':'red','name':'a','broadcast':true},
        {'op':'put','kind':'subnet','tenant':'red','name':'crowd','network':'a','cidr':'10.0.8.0/22'}""");
    Vm sender =
        site.boot(site.port("red", "sender", "10.0.1.2", ALL_OUT).patch(PAIRED).bind("hv-0"));
    List<Vm> hearers =
        List.of(
            site.vm("red", "near", "10.0.1.3", "hv-0", ALL_IN),
            site.vm("red", "far", "10.0.1.4", "hv-1", ALL_IN),
            site.vm("red", "further", "10.0.1.5", "hv-2", ALL_IN));
    if (Rack.KERNEL) {
      site.shell("hv-0", "ip route add 198.19.0.0/16 via 198.18.0.3");
    } else {
      site.rack().appctl("hv-0", "ovs/route/add", "198.19.0.0/16", "br-phys", "198.18.0.3");
    }
    String port =
        "{'op':'put','kind':'port','tenant':'red','name':'%s','subnet':'crowd','switch':'%s','security_groups':['near']}";
    int unused = site.cluster().sparePort();
    save(
        ABSENT,
        i ->
            "{'op':'put','kind':'switch','name':'s%d','datapath_id':'%016x','tunnel_ip':'198.19.%d.%d','address':'tcp:127.19.%3$d.%4$d:%5$d'}"
                .formatted(i, 0x1000 + i, i / 200, 1 + i % 200, unused));
    save(Limits.PORTS_ON_A_SWITCH_WITH_FLOODS - 2, i -> port.formatted("crowd" + i, "hv-0"));
    save(ABSENT, i -> port.formatted("p" + i, "s" + i));
    try {
      var all = new End(Datagram.BROADCAST, "10.0.1.255", 53);
      End announced = new End(Datagram.BROADCAST, SHARED, 0);
      byte[] udp = new Datagram(Kind.UDP, sender.port().end(4000), all, Datagram.TTL).bytes();
      byte[] announcement =
          new Datagram(Kind.ARP_REQUEST, announced.withMac(sender.port().mac()), announced, 0)
              .bytes();
      Site.await(
          "the switch has its rules",
          () ->
              site.shell(
                      "hv-0",
                      "ovs-ofctl -O OpenFlow15 dump-flows br-int | grep -c '198.19.0.1-.*198.19.1.1-' || true")
                  .strip()
                  .equals("2"));
      site.forgetCachedVerdicts();

      for (byte[] frame : List.of(udp, announcement)) {
        String sent = HexFormat.of().formatHex(frame);
        // An announcement goes to each switch's listeners, and to its agent.
        assertThat(copiesForAbsentSwitches(sender, sent))
            .isEqualTo(Arrays.equals(frame, udp) ? ABSENT : 2 * ABSENT);
        hearers.forEach(Vm::overheard);
        sender.inject(frame);
        assertThat(hearers).allMatch(vm -> vm.overheard().contains(sent));
      }
    } finally {
      save(1, _ -> "{'op':'delete','kind':'tenant','name':'red','cascade':true}");
    }
  }

  @Test
  @KnownBug("senders-groups-drop-a-fragmented-flood")
  void aSendersGroupsCostAFragmentedFloodNoReceiver() {
    site.tenant("blue");
    site.install("{'op':'patch','kind':'network','tenant':'blue','name':'a','broadcast':true}");
    Vm sender = site.vm("blue", "sender", "10.0.1.2", "hv-0", ALL_OUT);
    Vm far = site.vm("blue", "far", "10.0.1.3", "hv-1", ALL_IN);
    site.install(
        IntStream.range(0, 9)
            .mapToObj(
                "{'op':'put','kind':'security_group','tenant':'blue','name':'g%d','rules':[]}"
                    ::formatted)
            .collect(Collectors.joining(",")));
    site.install(
        IntStream.range(0, 100)
            .mapToObj(
                "{'op':'put','kind':'port','tenant':'blue','name':'p%d','subnet':'a','switch':'hv-0','security_groups':['g0','g1','far']}"
                    ::formatted)
            .collect(Collectors.joining(",")));
    var all = new End(Datagram.BROADCAST, "10.0.1.255", 53);
    var datagram = new Datagram(Kind.UDP, sender.port().end(4000), all, Datagram.TTL);
    BooleanSupplier arrives =
        () -> {
          far.overheard();
          sender.inject(Frames.fragments(datagram, 2, 600));
          return far.overheard().stream().filter(Frames::isIp).count() == 2;
        };
    assertThat(arrives.getAsBoolean()).isTrue();
    sender
        .port()
        .patch("'security_groups':['g0','g1','g2','g3','g4','g5','g6','g7','g8','sender']");
    KnownBugs.demand(() -> assertThat(arrives.getAsBoolean()).isTrue());
  }

  private static long copiesForAbsentSwitches(Vm sender, String frame) {
    return site.rack()
        .appctl("hv-0", "ofproto/trace", "br-int", "in_port=" + sender.device(), frame)
        .lines()
        .filter(line -> line.startsWith("Datapath actions"))
        .flatMap(line -> Pattern.compile("dst=198\\.19\\.").matcher(line).results())
        .count();
  }

  private static void save(int count, IntFunction<String> op) {
    site.client()
        .change(
            IntStream.range(0, count)
                .mapToObj(i -> Json.MAPPER.readTree(op.apply(i).replace('\'', '"')))
                .toList());
  }
}
