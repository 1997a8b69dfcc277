package dev.tern.pipeline;

import static dev.tern.pipeline.core.Packets.IP;
import static dev.tern.pipeline.core.Packets.IP6;
import static dev.tern.pipeline.core.Register.HUSHED;
import static dev.tern.pipeline.core.Register.LABEL_MARK;
import static dev.tern.pipeline.core.Register.ROUTER;

import dev.tern.model.PhysicalSegment;
import dev.tern.model.Port;
import dev.tern.model.Subnet;
import dev.tern.openflow.Action;
import dev.tern.openflow.Fragment;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Aliases;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Steps;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.Tracking;
import dev.tern.pipeline.core.VouchedRole;
import dev.tern.universal.Vlans;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What all have in common that use a physical segment: ports, routers and outside addresses, of any
 * tenant. No physical switch sends a frame back, so each frame is first offered to the segment's
 * other users on this switch. They take it as they would from the uplink, knowing nothing of its
 * past.
 */
final class Segments {
  /** Of a subnet, with those of its {@link ProviderRouter}. */
  static final int MOST_SHARED = 7;

  /** In {@link Table#TO_SEGMENT}, above the rules that send a packet. */
  static final int BARRED_PRIORITY = 3;

  /** After {@link Table#ADDRESSES}. */
  static final Match NO_PORT = Register.MAC.is(0);

  /** Leaves the frame as if it had just come, from no interface. */
  static final List<Action> AFRESH =
      Stream.concat(
              Tracking.AS_IF_NEW.stream(),
              Stream.of(
                      MatchField.XREG0,
                      MatchField.XREG1,
                      MatchField.XREG2,
                      MatchField.XREG3,
                      MatchField.XREG4,
                      MatchField.XREG5,
                      MatchField.XREG6,
                      MatchField.XREG7,
                      Register.IDENTITY.slice().field())
                  .map(field -> Action.set(field, 0)))
          .toList();

  private Segments() {}

  /** Of {@link ProviderPort} and {@link ProviderLink}. */
  static int mostRules(Port port) {
    return port.segment() == null
        ? 0
        : 19 + (port.ip6() == null ? 0 : 14) + 5 * port.pairs().size();
  }

  static long mark(PhysicalSegment segment) {
    return Vlans.mark(segment.label(), segment.vlan());
  }

  /** Sends an IP packet to a port or router here, or else to the uplink. */
  static List<Action> send(long mark) {
    return List.of(LABEL_MARK.set(mark), Table.FROM_SEGMENT.call(), Table.TO_INTERFACE.call());
  }

  /** Has the frame enter anew, so that outside addresses hear it too. */
  static List<Action> offer(long mark) {
    return Steps.of(AFRESH, LABEL_MARK.set(mark), Table.ENTER.call());
  }

  /**
   * The actions of a rule that takes a frame from the segment. It leaves no mark and some router,
   * so whoever has offered the frame neither sends it on nor offers it to another.
   */
  static List<Action> taking(List<Action> steps) {
    return List.of(
        new Action.Clone(Stream.concat(AFRESH.stream(), steps.stream()).toList()),
        LABEL_MARK.set(0),
        ROUTER.set(1));
  }

  /** Loads the network, and the MAC of its port that has the packet's source, if any. */
  static List<Action> lookingUpTheSource(int network) {
    return List.of(Register.NETWORK.set(network), ROUTER.set(network), Table.INSIDE.call());
  }

  /** Only a source in the subnet is loaded, since the switch caches a flow for each that is. */
  static List<Rule> sources(Subnet subnet) {
    Match network = ROUTER.is(subnet.network());
    var rules = new ArrayList<Rule>();
    rules.add(
        Table.INSIDE.rule(
            Packets.within(IP.and(network), MatchField.IP_SRC, subnet.cidr()),
            Register.ADDRESS.copyFrom(MatchField.IP_SRC),
            Table.ADDRESSES.call()));
    if (subnet.cidr6() != null) {
      rules.add(
          Table.INSIDE.rule(
              0,
              Packets.within(IP6.and(network), MatchField.IPV6_SRC, subnet.cidr6()),
              Aliases.onNetwork(MatchField.IPV6_SRC),
              Table.ADDRESSES.call()));
    }
    return rules;
  }

  /**
   * What may not leave from a seat: a reply that nobody out there can prove, and as at a gateway,
   * anything for the tunnels' port. A match cannot see a first fragment's ports, but an action can.
   */
  static List<Rule> barred(Match own, boolean withIpv6) {
    var rules = new ArrayList<Rule>();
    rules.add(Table.TO_SEGMENT.rule(BARRED_PRIORITY, own.and(VouchedRole.UNPROVEN_REPLY.made())));
    rules.add(
        Table.TO_SEGMENT.rule(
            BARRED_PRIORITY, own.and(HUSHED.is(1)).and(Register.SERVICE_PORT.is(Packets.GENEVE))));
    for (Match family : withIpv6 ? List.of(IP, IP6) : List.of(IP)) {
      Match udp = own.and(family).with(MatchField.IP_PROTO, Packets.UDP);
      rules.add(
          Table.TO_SEGMENT.rule(BARRED_PRIORITY, udp.with(MatchField.UDP_DST, Packets.GENEVE)));
      rules.add(
          Table.TO_SEGMENT.rule(
              BARRED_PRIORITY - 1,
              udp.with(Fragment.FIRST).and(HUSHED.is(0)),
              Register.SERVICE_PORT.copyFrom(MatchField.UDP_DST),
              HUSHED.set(1),
              Table.TO_SEGMENT.call()));
    }
    return rules;
  }
}
