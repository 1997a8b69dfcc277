package dev.tern.cli.parts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.cli.common.ResourceFinder;
import dev.tern.config.command.Caller;
import dev.tern.config.field.Limits;
import dev.tern.config.field.ResourceName;
import dev.tern.model.Addresses;
import dev.tern.model.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

/** No part allocates a value of a sort that a later one names. */
class PartsTest {
  private final List<ObjectNode> ops = new ArrayList<>();
  private final Map<ResourceName, Integer> partOf = new HashMap<>();
  private final PartwiseCluster cluster = PartwiseCluster.empty();

  private ObjectNode put(Kind kind, String tenant, String name) {
    ops.add(ResourceFinder.op("put", new ResourceName(kind, tenant, name)));
    return ops.getLast();
  }

  /** The tenant's router and most of its ports name nothing. Some ports name one value each. */
  private void tenant(String name, int ports, boolean names) {
    put(Kind.TENANT, "", name);
    put(Kind.NETWORK, name, "n");
    put(Kind.ROUTER, name, "r").put("external_network", "x");
    put(Kind.SUBNET, name, "s").put("network", "n").put("router", "r");
    for (int i = 0; i < ports; i++) {
      ObjectNode port = put(Kind.PORT, name, "p" + i).put("subnet", "s").put("switch", "hv");
      if (names && i == ports - 1) {
        put(Kind.FLOATING_IP, name, "f")
            .put("external_network", "x")
            .put("ip", "198.51.100.9")
            .put("port", "p" + i);
      } else if (names && i == ports - 2) {
        port.put("ofport", 7);
      } else if (names && i == ports - 3) {
        port.put("ip", "10.0.0.7");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 15000, 1", "3, 9000, 2", "1, 19999, 1", "300, 100, 30", "300, 100, 1"})
  void whateverTheTenantsNameAndLeaveOut(int tenants, int ports, int everyNthNames) {
    for (int i = 1; i <= tenants; i++) {
      tenant("t%03d".formatted(i), ports, i % everyNthNames == 0);
    }
    split();
    assertThat(partOf.values().stream().distinct()).hasSizeBetween(2, 4);
    assertThat(last(Kind.FLOATING_IP, "ip")).isLessThanOrEqualTo(first(Kind.ROUTER, "external_ip"));
    assertThat(last(Kind.PORT, "ofport")).isLessThanOrEqualTo(first(Kind.PORT, "ofport"));
    assertThat(last(Kind.PORT, "ip")).isLessThanOrEqualTo(first(Kind.PORT, "ip"));
    for (ObjectNode op : ops) {
      ResourceName name = ResourceFinder.nameOf(op);
      for (Kind kind : List.of(Kind.NETWORK, Kind.ROUTER, Kind.SUBNET, Kind.PORT)) {
        if (op.has(kind.toString())) {
          var referent = new ResourceName(kind, name.tenant(), op.get(kind.toString()).asString());
          assertThat(partOf.get(referent)).isLessThanOrEqualTo(partOf.get(name));
        }
      }
    }
  }

  /** Each floating IP names its address, and needs a router that does not. No order can do. */
  @Test
  void whatMustGoAheadAndFillsMoreThanOneChangeKeepsClearOfTheRest() {
    externalNetwork();
    for (int i = 1; i <= 4000; i++) {
      String tenant = "t%04d".formatted(i);
      put(Kind.TENANT, "", tenant);
      put(Kind.NETWORK, tenant, "n");
      put(Kind.ROUTER, tenant, "r").put("external_network", "x");
      put(Kind.SUBNET, tenant, "s")
          .put("network", "n")
          .put("router", "r")
          .put("cidr", "10.0.0.0/24");
      ObjectNode port = put(Kind.PORT, tenant, "p").put("subnet", "s").put("switch", "hv");
      var _ = i > 3900 ? port.put("ofport", i - 3900) : port;
      put(Kind.FLOATING_IP, tenant, "f")
          .put("external_network", "x")
          .put("ip", Addresses.ip(0x6440_0001 + i))
          .put("port", "p");
    }
    cluster.apply(Caller.OPERATOR, ops, Limits.OPERATIONS_PER_CHANGE);
    assertThat(cluster.machine().count(Kind.FLOATING_IP)).isEqualTo(4000);
  }

  @Test
  void anExternalNetworkComesAfterTheTenantsThatItListsAndGoesBeforeThem() {
    externalNetwork().putArray("tenants").add("bank");
    put(Kind.TENANT, "", "bank");
    put(Kind.ROUTER, "bank", "r").put("external_network", "x");
    cluster.apply(Caller.OPERATOR, ops, 1);
    ops.replaceAll(op -> ResourceFinder.op("delete", ResourceFinder.nameOf(op)));
    cluster.apply(Caller.OPERATOR, ops, 1);
    assertThat(cluster.machine().count(Kind.TENANT)).isZero();
  }

  /** The subnets need all of the pool. */
  @ParameterizedTest
  @CsvSource({"1", "7", "20"})
  void noPartIsGivenAPrefixThatALaterOneNames(int mostInAPart) {
    externalNetwork().put("cidr6", "2001:db8::/64").put("pool6", "2001:db8:1::/59");
    for (int i = 0; i < 32; i++) {
      String tenant = "t" + i / 8;
      if (i % 8 == 0) {
        put(Kind.TENANT, "", tenant);
        put(Kind.NETWORK, tenant, "n");
        put(Kind.ROUTER, tenant, "r").put("external_network", "x");
      }
      put(Kind.SUBNET, tenant, "s" + i)
          .put("network", "n")
          .put("router", "r")
          .put("cidr", "10.0." + i + ".0/24")
          .put("cidr6", i < 8 || i % 3 == 0 ? "auto" : "2001:db8:1:%x::/64".formatted(i));
    }
    cluster.apply(Caller.OPERATOR, ops, mostInAPart);
    assertThat(cluster.machine().count(Kind.SUBNET)).isEqualTo(32);
  }

  /** They need all of the pool. A port that names its ofport goes ahead, with no address. */
  @ParameterizedTest
  @CsvSource({"1, false", "7, false", "1, true", "7, true"})
  void norAnAddressOfASegment(int mostInAPart, boolean ofports) {
    externalNetwork().put("pool", "100.64.0.32/27");
    for (String tenant : List.of("alpha", "omega")) {
      put(Kind.TENANT, "", tenant);
      put(Kind.NETWORK, tenant, "n").put("external_network", "x");
      put(Kind.SUBNET, tenant, "s").put("network", "n").put("cidr", "100.64.0.0/18");
    }
    for (int i = 0; i < 8; i++) {
      ObjectNode port = put(Kind.PORT, "alpha", "p" + i).put("subnet", "s").put("switch", "hv");
      var _ = ofports ? port.put("ofport", 100 + i) : port;
      put(Kind.FLOATING_IP, "alpha", "f" + i).put("external_network", "x");
      put(Kind.PORT, "omega", "p" + i)
          .put("subnet", "s")
          .put("switch", "hv")
          .put("ip", "100.64.0." + (32 + 4 * i));
      put(Kind.FLOATING_IP, "omega", "f" + i)
          .put("external_network", "x")
          .put("ip", "100.64.0." + (34 + 4 * i));
    }
    cluster.apply(Caller.OPERATOR, ops, mostInAPart);
    assertThat(cluster.machine().count(Kind.PORT)).isEqualTo(16);
  }

  /** With no help from {@code avoid}, which has no ranges, and no addresses below level 10. */
  @Test
  void theOrderAloneKeepsASegmentsPortsClearOfLaterRangesAndAddresses() {
    for (String tenant : List.of("alpha", "omega")) {
      put(Kind.NETWORK, tenant, "n").put("external_network", "x");
      put(Kind.SUBNET, tenant, "s").put("network", "n");
      put(Kind.PORT, tenant, "any").put("subnet", "s");
    }
    IntStream.range(0, 25_000).forEach(i -> put(Kind.NETWORK, "alpha", "n" + i));
    put(Kind.PORT, "omega", "balancer")
        .put("subnet", "s")
        .putArray("allowed_address_pairs")
        .addObject()
        .put("ip", "192.0.2.136/29");
    split();
    assertThat(last(Kind.PORT, "allowed_address_pairs")).isEqualTo(first(Kind.PORT, "ip"));

    put(Kind.PORT, "alpha", "ahead").put("subnet", "s").put("switch", "hv").put("ofport", 7);
    put(Kind.PORT, "omega", "bound").put("subnet", "s").put("switch", "hv");
    IntStream.range(0, 25_000)
        .forEach(
            i ->
                put(Kind.PORT, "omega", "p" + i)
                    .put("subnet", "s")
                    .put("ip", Addresses.ip(0x6440_0001 + i)));
    split();
    assertThat(last(Kind.PORT, "ip")).isLessThanOrEqualTo(first(Kind.PORT, "ip"));
  }

  @Test
  void portsOfNetworksThatAreSavedAlreadyMayBeOnASegment() {
    IntStream.range(0, 25_000).forEach(i -> put(Kind.PORT, "alpha", "p" + i).put("subnet", "s"));
    put(Kind.PORT, "omega", "p").put("subnet", "s").put("ip", "198.51.100.9");
    split();
    assertThat(last(Kind.PORT, "ip")).isLessThanOrEqualTo(first(Kind.PORT, "ip"));
  }

  private ObjectNode externalNetwork() {
    put(Kind.SWITCH, "", "hv")
        .put("address", "tcp:h:1")
        .put("datapath_id", "00000000000000aa")
        .put("tunnel_ip", "192.0.2.1");
    ObjectNode network = put(Kind.EXTERNAL_NETWORK, "", "x").put("cidr", "100.64.0.0/18");
    network.putArray("switches").add("hv");
    return network;
  }

  /** The first may be giving up the very address that the second names. */
  @ParameterizedTest
  @CsvSource({"a, z, m", "z, a, m", "a, z, a", "a, z, z"})
  void whatLeavesAValueOutSharesAPartWithWhatNamesOneIfTheyFit(
      String leaves, String names, String large) {
    put(Kind.FLOATING_IP, leaves, "f").put("external_network", "y");
    put(Kind.FLOATING_IP, names, "f").put("external_network", "x").put("ip", "198.51.100.9");
    IntStream.range(0, 25_000).forEach(i -> put(Kind.NETWORK, large, "n" + i));
    split();
    assertThat(last(Kind.FLOATING_IP, "ip")).isEqualTo(first(Kind.FLOATING_IP, "ip"));
  }

  private void split() {
    var parts = new Parts(ops);
    assertThat(parts.ops()).hasSameSizeAs(ops);
    for (int from = 0; from < ops.size(); ) {
      int to = parts.end(from, Limits.OPERATIONS_PER_CHANGE);
      for (ObjectNode op : parts.ops().subList(from, to)) {
        partOf.put(ResourceFinder.nameOf(op), from);
      }
      from = to;
    }
    assertThat(partOf).hasSameSizeAs(ops);
  }

  /** The last part that names the field. */
  private int last(Kind kind, String field) {
    return partsWith(kind, field, true).getLast();
  }

  /** The first that leaves it out. */
  private int first(Kind kind, String field) {
    return partsWith(kind, field, false).getFirst();
  }

  private List<Integer> partsWith(Kind kind, String field, boolean given) {
    return ops.stream()
        .filter(op -> ResourceFinder.nameOf(op).kind() == kind && op.has(field) == given)
        .map(op -> partOf.get(ResourceFinder.nameOf(op)))
        .sorted()
        .toList();
  }
}
