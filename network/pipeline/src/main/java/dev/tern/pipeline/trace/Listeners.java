package dev.tern.pipeline.trace;

import dev.tern.model.IpAddress;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import dev.tern.openflow.MatchField;
import dev.tern.pipeline.Audience;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The ports that a trace's floods are for. They go by their names, so that what a tenant is told
 * does not depend on where they are.
 */
final class Listeners {
  /** A flood is followed to so many ports, and to as many of those with no anti-spoofing. */
  static final int MOST_FOLLOWED = 32;

  private record Seat(int switchKey, int number) {}

  private final Collection<? extends Resource> resources;
  private final Map<Integer, List<Port>> byNetwork = new HashMap<>();
  private final Map<Integer, List<Port>> followedByNetwork = new HashMap<>();
  private final Map<Integer, Map<Seat, Port>> seatsByNetwork = new HashMap<>();

  Listeners(Collection<? extends Resource> resources) {
    this.resources = resources;
  }

  List<Port> on(int network) {
    return byNetwork.computeIfAbsent(network, this::find);
  }

  private List<Port> find(int network) {
    Set<Integer> subnets =
        resources.stream()
            .filter(each -> each instanceof Subnet subnet && subnet.network() == network)
            .map(Resource::key)
            .collect(Collectors.toSet());
    return resources.stream()
        .filter(Audience::has)
        .map(Port.class::cast)
        .filter(port -> subnets.contains(port.subnet()))
        .sorted(Comparator.comparing(Port::name))
        .toList();
  }

  List<Port> followedOn(int network) {
    return followedByNetwork.computeIfAbsent(network, this::chooseFollowed);
  }

  private List<Port> chooseFollowed(int network) {
    List<Port> all = on(network);
    return Stream.concat(
            all.stream().limit(MOST_FOLLOWED),
            all.stream().filter(port -> port.link().open()).limit(MOST_FOLLOWED))
        .distinct()
        .toList();
  }

  /** Whether a look-up is made. Those for the copies to other ports are not. */
  boolean follows(int switchKey, int table, Packet packet) {
    if (table == Table.TO_HOST.id()) {
      return follows(
          packet, at -> Packets.unsigned(at.tunnelIp()) == packet.get(MatchField.TUN_DST));
    }
    boolean copy =
        table == Table.OFFER.id()
            || (table == Table.ARRIVE.id()
                && packet.get(Register.UNTRACKED) == 1
                && isListener(switchKey, packet));
    return !copy
        || follows(
            packet, at -> at.switchKey() == switchKey && at.seat() == packet.get(Register.SEAT));
  }

  private boolean isListener(int switchKey, Packet packet) {
    Port port =
        seatsByNetwork
            .computeIfAbsent(packet.get(Register.NETWORK), this::bySeat)
            .get(new Seat(switchKey, packet.get(Register.SEAT)));
    return port != null && port.mac() != packet.get(MatchField.ETH_DST);
  }

  private Map<Seat, Port> bySeat(int network) {
    var ports = new HashMap<Seat, Port>();
    for (Port port : on(network)) {
      port.bindings().forEach(at -> ports.put(new Seat(at.switchKey(), at.seat()), port));
    }
    return ports;
  }

  private boolean follows(Packet packet, Predicate<Port.Binding> meant) {
    return followedOn(packet.get(Register.NETWORK)).stream()
        .flatMap(port -> port.bindings().stream())
        .anyMatch(meant);
  }

  /** The port that is taken to answer for an address that none has: the first that may use it. */
  Optional<Port> holder(int network, IpAddress address, Predicate<Port> among) {
    return on(network).stream()
        .filter(among)
        .filter(
            port ->
                port.link().open()
                    || port.pairs().stream().anyMatch(pair -> pair.range().contains(address)))
        .findFirst();
  }

  /** The same for the next hop of a routed packet, among the ports of that one's subnet. */
  Optional<Port> holderOfNextHop(Packet packet) {
    IpAddress alias = IpAddress.v4(packet.get(Register.ADDRESS));
    IpAddress address =
        packet.isV6()
            ? IpAddress.v6(packet.get(Register.LEFT.slice()), packet.get(Register.RIGHT.slice()))
            : alias;
    var names = new Names(resources);
    return holder(
        packet.get(Register.NETWORK), address, port -> names.subnetOf(port).cidr().contains(alias));
  }
}
