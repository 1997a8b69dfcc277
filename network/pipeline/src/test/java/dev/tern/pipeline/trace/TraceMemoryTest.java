package dev.tern.pipeline.trace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.model.IpAddress;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.pipeline.Saved;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TraceMemoryTest {
  private static final int SWITCHES = 4;
  private static final int ROUTERS = 50;

  private final Saved saved = new Saved();

  @Test
  void aTraceKeepsNoRulesForTheSwitchesThatItVisits() {
    List<Resource> tenant = withManyRoutesAndASharedAddress();
    var client =
        (Port) tenant.stream().filter(each -> each.name().equals("client")).findAny().orElseThrow();
    var probe =
        new Probe(
            client,
            Probe.Protocol.ICMP,
            client.mac(),
            IpAddress.v4(client.ip()),
            0,
            OptionalLong.empty(),
            IpAddress.parse("10.0.0.200"),
            0,
            64);
    long before = liveBytes();
    Map<Integer, Long> kept = new HashMap<>();
    Trace trace =
        Tracer.trace(
            tenant,
            switchKey -> {
              kept.computeIfAbsent(switchKey, _ -> liveBytes() - before);
              return "hv";
            },
            probe);
    assertThat(trace.verdict()).isEqualTo(Trace.DELIVERED);
    assertThat(kept.values()).hasSize(SWITCHES).allMatch(bytes -> bytes < 10 << 20, "under 10 MiB");
  }

  private List<Resource> withManyRoutesAndASharedAddress() {
    saved.accept(Saved.putSwitches(SWITCHES));
    saved.accept(
        """
        [{'op':'put','kind':'tenant','name':'t'},
         {'op':'put','kind':'network','tenant':'t','name':'n'},
         {'op':'put','kind':'subnet','tenant':'t','name':'s','network':'n','cidr':'10.0.0.0/24'},
         {'op':'put','kind':'port','tenant':'t','name':'client','subnet':'s','switch':'hv-0',
          'filtered':false}]""");
    for (String host : Saved.switchNames(SWITCHES)) {
      saved.accept(
          """
          [{'op':'put','kind':'port','tenant':'t','name':'on-%s','subnet':'s','switch':'%s',
            'filtered':false,'allowed_address_pairs':[{'ip':'10.0.0.200'}]}]"""
              .formatted(host, host));
    }
    String routes =
        IntStream.rangeClosed(1, 1_000)
            .mapToObj("{'destination':'2001:db8:%x::/48','nexthop':'fd00::5'}"::formatted)
            .collect(Collectors.joining(","));
    for (int i = 0; i < ROUTERS; i++) {
      saved.accept(
          "[{'op':'put','kind':'router','tenant':'t','name':'r%d','routes':[%s]}]"
              .formatted(i, routes));
    }
    return saved.resourcesOf("t");
  }

  private static long liveBytes() {
    var memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }
}
