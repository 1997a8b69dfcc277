package dev.tern.pipeline.trace;

import dev.tern.model.Addresses;
import dev.tern.model.Cidr;
import dev.tern.model.IpAddress;
import dev.tern.model.Kind;
import dev.tern.model.OutsideAddress;
import dev.tern.model.PhysicalSegment;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import dev.tern.openflow.MatchField;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.trace.Interpreter.Exit;
import dev.tern.pipeline.trace.Interpreter.Visit;
import dev.tern.pipeline.trace.Interpreter.Walk;
import dev.tern.pipeline.trace.Trace.Step;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import dev.tern.universal.ServedPort;
import dev.tern.universal.Vlans;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Traces one packet, with the ARP request before it and the reply after it. */
public final class Tracer {
  private static final int REPLY_TTL = 64;

  /** Stands for any machine on a physical segment, each of which is taken to answer. */
  private static final long PHYSICAL_MAC = 2;

  private static final Set<Table> ARITHMETIC = Set.of(Table.COMPARE, Table.NARROWER, Table.UNARY);
  private static final Cidr MULTICAST = new Cidr(0xe000_0000, 4);

  private final Names names;
  private final Listeners listeners;
  private final Interpreter interpreter;
  private final IntFunction<String> switchName;

  private Tracer(Collection<? extends Resource> resources, IntFunction<String> switchName) {
    this.names = new Names(resources);
    this.listeners = new Listeners(resources);
    this.interpreter = new Interpreter(resources, listeners);
    this.switchName = switchName;
  }

  /**
   * Compiles the tenant, and follows the probe through the result.
   *
   * @param resources all that the probe's tenant owns
   * @param switchName gives the name for a switch's key
   */
  public static Trace trace(
      Collection<? extends Resource> resources, IntFunction<String> switchName, Probe probe) {
    return new Tracer(resources, switchName).trace(probe);
  }

  /**
   * The same for a probe that a host outside sends to the probe's port: to its floating IP, or to
   * its IPv6 address. Its MACs count for nothing.
   */
  public static Trace traceFromOutside(
      Collection<? extends Resource> resources, IntFunction<String> switchName, Probe probe) {
    return new Tracer(resources, switchName).fromOutside(probe);
  }

  private Trace fromOutside(Probe probe) {
    Port port = probe.from();
    var story = new Story();
    PhysicalSegment segment = port.segment();
    boolean ipv6 = probe.sourceIp().isV6();
    Subnet subnet = names.subnetOf(port);
    if (segment != null
        && (ipv6 || subnet.cidr().contains(probe.sourceIp()) || names.floatingIpOf(port) == null)) {
      return story.fromSegment(probe, segment);
    }
    Subnet.Outside outside = subnet.outside();
    if (ipv6 && outside == null) {
      story.fail("the cidr6 of " + Names.of(subnet) + " is not routed outside");
      return story.dropped();
    }
    OutsideAddress outsideAddress =
        ipv6 && outside != null ? outside.outsideAddress() : names.floatingIpOf(port);
    if (outsideAddress == null) {
      story.fail(Names.of(port) + " has no floating IP, so only replies reach it from outside");
      return story.dropped();
    }
    IpAddress called = ipv6 ? probe.destinationIp() : IpAddress.v4(outsideAddress.ip());
    if (outsideAddress.at() == null) {
      story.fail("no gateway serves " + called);
      return story.dropped();
    }
    Packet packet =
        Packet.ip(probe, Packets.BROADCAST)
            .between(probe.sourceIp(), called)
            .set(InterfaceMap.MARK, Vlans.mark(outsideAddress.label(), outsideAddress.vlan()));
    return story.end(
        port,
        packet,
        story.follow(port, outsideAddress.at().switchKey(), Interpreter.UPLINK, packet));
  }

  private Trace trace(Probe probe) {
    Port from = probe.from();
    var story = new Story();
    IpAddress target = probe.destinationIp();
    if (probe.protocol() == Probe.Protocol.ARP) {
      return story.end(from, Packet.asking(probe.sourceMac(), probe.sourceIp(), target));
    }
    if (probe.destinationMac().isPresent()) {
      return story.end(from, Packet.ip(probe, probe.destinationMac().getAsLong()));
    }
    Cidr own = names.subnetOf(from).cidr();
    if (target.equals(IpAddress.v4(-1)) || target.equals(IpAddress.v4(own.base() | ~own.mask()))) {
      return story.end(from, Packet.ip(probe, Packets.BROADCAST));
    }
    if (MULTICAST.contains(target) || Cidr.MULTICAST6.contains(target)) {
      return story.end(from, Packet.ip(probe, Packet.multicastMac(target)));
    }
    OptionalLong nextHop = story.askForNextHop(from, target);
    return nextHop.isEmpty()
        ? story.dropped()
        : story.end(from, Packet.ip(probe, nextHop.getAsLong()));
  }

  private static IpAddress nextHop6(Port from, Subnet subnet, IpAddress target) {
    boolean near =
        Objects.requireNonNull(subnet.cidr6()).contains(target) || Cidr.LINK_LOCAL.contains(target);
    IpAddress physical =
        from.segment() == null || subnet.routed() ? null : from.segment().linkLocalRouter();
    return near
        ? target
        : Objects.requireNonNullElse(physical, Cidr.LINK_LOCAL.host(Subnet.GATEWAY_ID));
  }

  /** By the routes that a guest gets with its lease. */
  private static int nextHop(Subnet subnet, int target) {
    Subnet.Dhcp dhcp = subnet.dhcpOrDefault();
    boolean near = subnet.cidr().contains(target);
    if (subnet.services().any()
        && target == subnet.services().ipOrDefault()
        && dhcp.hostRoutes().stream()
            .noneMatch(route -> route.destination().equals(new Cidr(target, Integer.SIZE)))) {
      return target;
    }
    return dhcp.hostRoutes().stream()
        .filter(route -> dhcp.on() && route.destination().contains(target))
        .filter(route -> !near || route.destination().prefix() > subnet.cidr().prefix())
        .max(Comparator.comparingInt(route -> route.destination().prefix()))
        .map(route -> route.nexthop().toInt())
        .orElse(near ? target : subnet.gatewayIp());
  }

  /** A frame for a shared address is offered to every slot, whether or not a port has it. */
  private static boolean isEmptySlot(Visit visit) {
    return visit.table() == Table.LOCATE
        && visit.entry() == null
        && visit.packet().meets(Packets.TO_A_SLOT);
  }

  /** The steps of one trace so far. */
  private final class Story {
    private final List<Step> steps = new ArrayList<>();
    private final Set<String> told = new HashSet<>();
    private String failure = "";

    /** The ports that the last packet has reached, by their names, if it was flooded. */
    private List<Port> heard = List.of();

    /** Sends the last packet of this story, and its reply if it is a request that arrives. */
    Trace end(Port from, Packet packet) {
      return end(from, packet, follow(from, packet));
    }

    Trace fromSegment(Probe probe, PhysicalSegment segment) {
      Port port = probe.from();
      Port.Binding at = port.binding();
      if (at == null || !port.enabled()) {
        fail(Names.of(port) + (at == null ? " is not plugged in" : " is disabled"));
        return dropped();
      }
      IpAddress called = probe.sourceIp().isV6() ? probe.destinationIp() : IpAddress.v4(port.ip());
      Packet packet =
          Packet.ip(probe, port.mac())
              .between(probe.sourceIp(), called)
              .set(MatchField.ETH_SRC, PHYSICAL_MAC)
              .set(InterfaceMap.MARK, Vlans.mark(segment.label(), segment.vlan()));
      return end(port, packet, follow(port, at.switchKey(), Interpreter.UPLINK, packet));
    }

    Trace end(Port from, Packet packet, @Nullable Exit exit) {
      if (exit == null) {
        return dropped();
      }
      if (!heard.isEmpty()
          && !(exit.seat() == Interpreter.AGENT
              && packet.get(MatchField.UDP_DST) == Packets.DHCP_SERVER)) {
        return packet.asks() && holder(from, packet.target()).isEmpty()
            ? dropped()
            : flooded(exit.packet());
      }
      if (exit.seat() == Interpreter.UPLINK && packet.asks()) {
        return new Trace(Trace.DELIVERED, null, "it is asked on the physical segment", steps, null);
      }
      if (exit.packet().get(Register.QUESTION) == Question.SOLICITED.code()) {
        return solicited(from, exit.packet());
      }
      if (exit.seat() == Interpreter.AGENT) {
        boolean dhcp = exit.packet().get(Register.QUESTION) == Question.DHCP.code();
        return new Trace(
            Trace.ANSWERED,
            null,
            dhcp
                ? "the hypervisor's agent leases it " + Addresses.ip(from.ip())
                : "it announces a shared address",
            steps,
            null);
      }
      if (exit.seat() == Interpreter.SERVICES) {
        String service =
            packet.get(Packet.DESTINATION_PORT) == ServedPort.DNS ? "name" : "metadata";
        return new Trace(
            Trace.ANSWERED, null, "the hypervisor's " + service + " service answers", steps, null);
      }
      if (exit.seat() == Interpreter.UPLINK) {
        return left(exit, new Story().replyFromOutside(from, exit));
      }
      Port to = names.portAt(exit.switchKey(), exit.seat());
      if (exit.packet().get(Register.INBOUND) == 0) {
        String answer =
            packet.get(MatchField.ETH_TYPE) == Packets.ETH_TYPE_ARP
                ? "the switch answers with " + Addresses.mac(exit.packet().get(MatchField.ARP_SHA))
                : "the router answers the ping";
        return new Trace(Trace.ANSWERED, null, answer, steps, null);
      }
      boolean balanced = steps.stream().anyMatch(step -> Table.TAG.name().equals(step.table()));
      return delivered(to, new Story().reply(to, exit.packet().reply(REPLY_TTL), balanced));
    }

    private Trace flooded(Packet copy) {
      int network = copy.get(Register.NETWORK);
      boolean more = listeners.followedOn(network).size() < listeners.on(network).size();
      String reason =
          heard.stream()
              .map(Port::name)
              .collect(
                  Collectors.joining(
                      ", ",
                      heard.size() == 1 ? "it reaches port " : "it reaches ports ",
                      more ? ", and the trace follows it to no others" : ""));
      return new Trace(
          Trace.DELIVERED, heard.size() == 1 ? heard.getFirst().name() : null, reason, steps, null);
    }

    /** Who is taken to answer a question that has been flooded. */
    private Optional<Port> holder(Port asker, IpAddress address) {
      int network = names.subnetOf(asker).network();
      Optional<Port> holder = listeners.holder(network, address, port -> port.key() != asker.key());
      holder.ifPresentOrElse(
          port -> steps.add(new Step(Narrator.takenToAnswer(port, address), null, null, null)),
          () -> fail(Narrator.NOBODY + address + " on " + names.of(Kind.NETWORK, network)));
      return holder;
    }

    private Trace solicited(Port from, Packet packet) {
      Subnet subnet = names.subnetOf(from);
      if (!packet.asks() && !subnet.dhcpOrDefault().on()) {
        fail(Names.of(subnet) + " has DHCP off");
        return dropped();
      }
      String answer =
          packet.asks()
              ? "answers with " + Addresses.mac(packet.get(Question.MAC))
              : "leases it " + from.ip6();
      return new Trace(Trace.ANSWERED, null, "the hypervisor's agent " + answer, steps, null);
    }

    /** The MAC to which a guest addresses its frames for the target, if anybody answers it. */
    OptionalLong askForNextHop(Port from, IpAddress target) {
      Subnet subnet = names.subnetOf(from);
      IpAddress nextHop =
          target.isV6()
              ? nextHop6(from, subnet, target)
              : IpAddress.v4(nextHop(subnet, target.toInt()));
      IpAddress own = Objects.requireNonNull(from.address(target.family()));
      Exit answer = follow(from, Packet.asking(from.mac(), own, nextHop));
      if (!heard.isEmpty()) {
        return holder(from, nextHop).stream().mapToLong(Port::mac).findAny();
      }
      if (answer != null) {
        return OptionalLong.of(
            answer.seat() == Interpreter.UPLINK ? PHYSICAL_MAC : answer.packet().get(Question.MAC));
      }
      if (from.enabled()
          && from.binding() != null
          && nextHop.equals(IpAddress.v4(subnet.gatewayIp()))) {
        fail(Names.of(subnet) + " has no router");
      }
      return OptionalLong.empty();
    }

    /**
     * A balanced request comes from the gateway's MAC, even if its client is a neighbour. So does a
     * physical machine's.
     */
    private Trace reply(Port from, Packet packet, boolean balanced) {
      if (balanced || from.segment() != null) {
        var asking = new Story();
        OptionalLong nextHop = asking.askForNextHop(from, packet.destination());
        if (nextHop.isEmpty()) {
          return asking.dropped();
        }
        packet.set(MatchField.ETH_DST, nextHop.getAsLong());
      }
      return arrival(follow(from, packet));
    }

    private Trace replyFromOutside(Port asker, Exit left) {
      Packet reply =
          left.packet()
              .reply(REPLY_TTL)
              .set(InterfaceMap.MARK, left.packet().get(InterfaceMap.MARK));
      return arrival(follow(asker, left.switchKey(), Interpreter.UPLINK, reply));
    }

    private Trace arrival(@Nullable Exit exit) {
      if (exit == null || exit.seat() == Interpreter.AGENT) {
        return dropped();
      }
      return exit.seat() == Interpreter.UPLINK
          ? left(exit, null)
          : delivered(names.portAt(exit.switchKey(), exit.seat()), null);
    }

    private Trace left(Exit exit, @Nullable Trace reply) {
      IpAddress source = exit.packet().source();
      return new Trace(
          Trace.DELIVERED, null, "it leaves for the outside, from " + source, steps, reply);
    }

    private Trace delivered(Port to, @Nullable Trace reply) {
      return new Trace(Trace.DELIVERED, to.name(), "it reaches " + Names.of(to), steps, reply);
    }

    Trace dropped() {
      return new Trace(Trace.DROPPED, null, failure, steps, null);
    }

    @Nullable Exit follow(Port from, Packet packet) {
      Port.Binding at = from.binding();
      if (at == null) {
        fail(Names.of(from) + " is not plugged in");
        return null;
      }
      return follow(from, at.switchKey(), at.seat(), packet);
    }

    private @Nullable Exit follow(Port from, int switchKey, int seat, Packet packet) {
      var narrator = new Narrator(names, listeners, from);
      Walk walk = interpreter.send(switchKey, seat, packet);
      heard = List.of();
      for (int at = 0; at < walk.visits().size(); at++) {
        Visit visit = walk.visits().get(at);
        if (visit.table() == Table.FLOOD
            && visit.entry() != null
            && visit.entry().cause() != null) {
          return followCopies(from, narrator, walk, at);
        }
        narrator.see(visit);
        if (ARITHMETIC.contains(visit.table())
            || isEmptySlot(visit)
            || visit.packet().get(Register.LOOKING) == 1) {
          continue;
        }
        String doom = walk.exit() == null ? narrator.failure(visit) : null;
        tell(visit, doom == null ? narrator.progress(visit) : doom);
        if (doom != null) {
          failure = doom;
          return null;
        }
      }
      if (walk.exit() == null) {
        fail("it would go back to " + Names.of(from) + ", which sent it");
      }
      return walk.exit();
    }

    /** Their order would show where ports are, so only the outcome is told, by the ports' names. */
    private @Nullable Exit followCopies(Port from, Narrator narrator, Walk walk, int first) {
      var refusals = new TreeSet<String>();
      for (Visit visit : walk.visits().subList(first, walk.visits().size())) {
        if (!ARITHMETIC.contains(visit.table())) {
          tell(visit, null);
        }
        if (visit.table() == Table.SCREENED
            && visit.entry() == null
            && names.portAt(visit.switchKey(), visit.packet().get(Register.SEAT)).key()
                != from.key()) {
          refusals.add(Objects.requireNonNull(narrator.failure(visit)));
        }
      }
      refusals.forEach(this::fail);
      heard =
          walk.toPorts().stream()
              .map(exit -> names.portAt(exit.switchKey(), exit.seat()))
              .filter(
                  port ->
                      port.key() != from.key()
                          || walk.visits().get(first).packet().get(Register.ROUTER) != 0)
              .distinct()
              .sorted(Comparator.comparing(Port::name))
              .toList();
      if (heard.isEmpty() && refusals.isEmpty()) {
        fail(narrator.unheard(walk.visits().get(first).packet()));
      }
      return heard.isEmpty() && (walk.exit() == null || walk.exit().seat() != Interpreter.AGENT)
          ? null
          : walk.exit();
    }

    private void tell(Visit visit, @Nullable String text) {
      steps.add(
          new Step(
              text != null && told.add(text) ? text : null,
              switchName.apply(visit.switchKey()),
              visit.table().name(),
              visit.entry() == null ? null : visit.entry().rule().toString()));
    }

    void fail(String reason) {
      failure = reason;
      steps.add(new Step(reason, null, null, null));
    }
  }
}
