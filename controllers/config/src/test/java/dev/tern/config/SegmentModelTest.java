package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Result;
import dev.tern.model.Cidr;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.IpAddress;
import dev.tern.model.Kind;
import dev.tern.model.OutsideAddress;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.node.sim.Seeds;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random changes on two VLANs, beside switches that lag. A switch may serve all that it has been
 * given since it last confirmed. No two tenants may then be served with one address or MAC, nor on
 * a VLAN that each had to itself.
 */
class SegmentModelTest {
  private static final List<String> TENANTS = List.of("acme", "bolt", "cove");

  /** What a switch does for a tenant: a MAC, or else a range. */
  private record Served(int at, int vlan, int tenant, boolean alone, long mac, Cidr range) {
    boolean clashesWith(Served other) {
      return vlan == other.vlan
          && tenant != other.tenant
          && ((mac != 0 && mac == other.mac)
              || range.overlaps(other.range)
              || (alone && other.alone));
    }
  }

  private final Driver driver = Driver.withTenants();
  private SplittableRandom random;
  private boolean dedicated;

  static LongStream seeds() {
    return Seeds.of(8);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noTwoTenantsMeet(long seed) {
    random = new SplittableRandom(seed);
    dedicated = seed % 2 == 0;
    Set<Served> served = new HashSet<>();
    Set<Integer> everServed = new HashSet<>();
    ConfigMachine replay = driver.copy().machine;
    for (int step = 0; step < 1500; step++) {
      String[] ops =
          Stream.generate(this::ops)
              .limit(1 + random.nextInt(2))
              .flatMap(List::stream)
              .toArray(String[]::new);
      Result result = driver.send(Caller.OPERATOR, null, ops);
      if (result instanceof Result.Refused refused) {
        assertThat(refused.problem().status()).isNotEqualTo(500);
      } else if (driver.lastGroup != null) {
        assertThat(replay.replay(driver.lastGroup.changes()).group().records())
            .isEqualTo(driver.lastGroup.records());
      }
      if (random.nextInt(12) == 0) {
        int lagging = driver.key(random.nextInt(4) == 0 ? "switch hv-1" : "switch hv-2");
        driver.settle(lagging);
        served.removeIf(each -> each.at != lagging);
        driver.reload();
      }
      List<Served> now = served();
      served.addAll(now);
      for (Served one : now) {
        everServed.add(one.tenant);
        assertThat(served).as("%s after %s", one, List.of(ops)).noneMatch(one::clashesWith);
      }
    }
    assertThat(everServed).hasSizeGreaterThan(TENANTS.size());
  }

  private List<Served> served() {
    List<Resource> all = driver.machine.capture().resources();
    List<Served> found = new ArrayList<>();
    for (Resource resource : all) {
      OutsideAddress outside = OutsideAddress.of(resource);
      Port port = resource instanceof Port it && it.segment() != null ? it : null;
      if (port == null && outside == null) {
        continue;
      }
      int key = port != null ? port.segment().externalNetwork() : outside.network();
      var network = (ExternalNetwork) driver.machine.find(Kind.EXTERNAL_NETWORK, key);
      List<Cidr> ranges = new ArrayList<>();
      ranges.add(Cidr.of(IpAddress.v4(port != null ? port.ip() : outside.ip())));
      if (port != null) {
        port.pairs().forEach(pair -> ranges.add(pair.range()));
      }
      for (Port.Binding at : resource.bindings()) {
        for (Cidr range : ranges) {
          found.add(
              new Served(
                  at.switchKey(),
                  network.vlan(),
                  resource.tenant(),
                  dedicated,
                  port == null ? 0 : port.mac(),
                  range));
        }
      }
    }
    return found;
  }

  private List<String> ops() {
    String tenant = pick(TENANTS);
    String network = pick(List.of("x", "y"));
    String port = "port %s/p%d".formatted(tenant, random.nextInt(2));
    String ip = "'192.0.2.%d'".formatted(8 + random.nextInt(8));
    String node = pick(List.of("'hv-1'", "'hv-2'", "'hv-2'", "null"));
    String named = random.nextBoolean() ? ip : "null";
    String declare =
        "put external_network %s {cidr: '192.0.2.0/24', pool: '192.0.2.8/29', physical_network: 'rack', switches: ['hv-%d'], vlan: %d, tenants: %s}"
            .formatted(
                network,
                1 + random.nextInt(2),
                1 + random.nextInt(3),
                dedicated ? "['" + tenant + "']" : "null");
    return switch (random.nextInt(16)) {
      case 0, 1 -> List.of("put tenant " + tenant, declare);
      case 2 -> List.of("delete external_network " + network);
      case 3 -> List.of("delete tenant %s {cascade: true}".formatted(tenant));
      case 4, 5, 6 ->
          List.of(
              "put tenant " + tenant,
              "put network %s/lan {external_network: '%s'}".formatted(tenant, network),
              "put subnet %s/lan {network: 'lan', cidr: '192.0.2.0/24'}".formatted(tenant),
              "put %s {subnet: 'lan', switch: %s, ip: %s}".formatted(port, node, named));
      case 7 -> List.of("delete " + port);
      case 8 -> List.of("patch %s {migrating_to: %s}".formatted(port, node));
      case 9 -> List.of("patch %s {mac: '52:54:00:00:00:0%d'}".formatted(port, random.nextInt(2)));
      case 10, 11, 12 ->
          List.of(
              "patch %s {allowed_address_pairs: %s}"
                  .formatted(
                      port,
                      pick(
                          List.of("null", "[{ip: %s}]".formatted(ip), "[{ip: '192.0.2.12/31'}]"))));
      case 13 ->
          List.of(
              "put router %s/r {external_network: '%s', external_ip: %s}"
                  .formatted(tenant, network, named));
      case 14 -> List.of("delete router %s/r".formatted(tenant));
      default -> List.of("patch subnet %s/lan {router: 'r', gateway_ip: %s}".formatted(tenant, ip));
    };
  }

  private String pick(List<String> among) {
    return among.get(random.nextInt(among.size()));
  }
}
