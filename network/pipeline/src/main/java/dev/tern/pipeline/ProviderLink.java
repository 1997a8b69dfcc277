package dev.tern.pipeline;

import static dev.tern.openflow.MatchField.ND_TARGET;
import static dev.tern.pipeline.LinkMessages.NEIGHBOUR_ADVERTISEMENT;
import static dev.tern.pipeline.LinkMessages.NEIGHBOUR_SOLICITATION;
import static dev.tern.pipeline.Segments.NO_PORT;
import static dev.tern.pipeline.core.Packets.ARP;
import static dev.tern.pipeline.core.Register.ADDRESS;
import static dev.tern.pipeline.core.Register.LABEL_MARK;
import static dev.tern.pipeline.core.Register.NETWORK;

import dev.tern.model.AddressPair;
import dev.tern.model.Cidr;
import dev.tern.model.IpAddress;
import dev.tern.model.PhysicalSegment;
import dev.tern.model.Port;
import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Aliases;
import dev.tern.pipeline.core.Asking;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Steps;
import dev.tern.pipeline.core.Table;
import dev.tern.universal.Question;
import java.util.ArrayList;
import java.util.List;

/**
 * A port's ARP and neighbour discovery on its physical segment. The guest and the machines there
 * answer each other themselves, so nothing is learned, and no controller or agent is needed. No
 * group filters these frames.
 */
record ProviderLink(
    Port port, Port.Binding here, SubnetRecipe.Segment subnet, PhysicalSegment segment) {
  private static final List<Action> ARP_SENDER = List.of(ADDRESS.copyFrom(MatchField.ARP_SPA));

  List<Rule> rules() {
    Match honest = own().and(ARP).with(MatchField.ARP_SHA, port.mac());
    Match forThePort = ARP.with(MatchField.ARP_TPA, Packets.unsigned(port.ip()));
    var rules =
        new ArrayList<>(
            List.of(
                entering(forThePort, ARP_SENDER, toThePort()),
                Table.STRANGER.rule(stranger(), Table.DELIVER.call()),
                Table.ARP_REPLY.rule(3, honest.and(NO_PORT), send()),
                Table.ARP.rule(2, honest.with(MatchField.ARP_OP, Packets.ARP_REPLY), send()),
                // An announcement.
                Table.ARP.rule(
                    2,
                    honest.and(forThePort).with(MatchField.ARP_OP, Packets.ARP_REQUEST),
                    send())));
    if (port.seats() > 1) { // By this the physical switches learn where the guest has gone.
      rules.add(
          Table.SEGMENT_LINK.rule(
              here.zone(),
              AntiSpoofing.from(port, here, port.mac())
                  .with(MatchField.ETH_TYPE, Packets.ETH_TYPE_RARP),
              LABEL_MARK.set(mark()),
              Table.TO_INTERFACE.call()));
    }
    List<AddressPair> shared = SharedAddresses.of(port, subnet.cidr());
    shared.forEach(pair -> rules.addAll(sharing(honest, pair)));
    if (!shared.isEmpty()) { // Either the agent or a machine has probed.
      rules.add(
          Table.ARP.rule(
              3,
              honest.and(SharedAddresses.PROBES_ANSWER),
              List.of(send()),
              Asking.ask(Question.HOLDS)));
    }
    IpAddress ip6 = port.ip6();
    if (ip6 != null) {
      rules.addAll(ipv6(ip6));
      rules.addAll(router6());
    }
    return rules;
  }

  /** All that share an address here get a request for it, and the one that holds it answers. */
  private List<Rule> sharing(Match honest, AddressPair pair) {
    Match forIt = ARP.with(MatchField.ARP_TPA, Packets.unsigned(pair.range().base()));
    var toEach = new ArrayList<Action>();
    for (int slot = 0; slot < AddressPair.SLOTS; slot++) {
      toEach.add(new Action.Clone(List.of(Register.ZONE.set(slot), Table.STRANGER.call())));
    }
    Match inItsSlot = Register.SEAT.is(0).and(Register.ZONE.is(pair.slot()));
    var announce = new ArrayList<>(SharedAddresses.tellSharers(port, pair));
    announce.addFirst(send());
    return List.of(
        entering(forIt, ARP_SENDER, toEach),
        Table.STRANGER.rule(
            forIt.and(inItsSlot).and(NETWORK.is(subnet.network())).and(NO_PORT),
            Register.choose(port, here),
            Table.DELIVER.call()),
        Table.ARP.rule(3, honest.and(SharedAddresses.announcement(pair)), announce));
  }

  private List<Rule> ipv6(IpAddress ip) {
    List<Action> source = Aliases.onNetwork(MatchField.IPV6_SRC);
    List<Action> target = Aliases.onNetwork(ND_TARGET);
    Match asking = own().and(NEIGHBOUR_SOLICITATION);
    var rules =
        new ArrayList<>(
            List.of(
                entering(
                    NEIGHBOUR_ADVERTISEMENT.with(MatchField.ETH_DST, port.mac()),
                    target,
                    toThePort()),
                // Not even fe80::1 is Tern's here, unless a router is attached.
                Table.TARGET.rule(
                    2, asking, target, Table.ADDRESSES.call(), Table.TO_SEGMENT.call())));
    for (IpAddress its : List.of(ip, IpAddress.ofMac(Cidr.LINK_LOCAL, port.mac()))) {
      Match about = Packets.exactly(Match.ANY, ND_TARGET, its);
      Match from = Packets.exactly(Match.ANY, MatchField.IPV6_SRC, its);
      rules.add(entering(NEIGHBOUR_SOLICITATION.and(about), source, toThePort()));
      rules.add(
          Table.TO_SEGMENT.rule(
              Segments.BARRED_PRIORITY + 1,
              asking.and(from).and(NO_PORT),
              naming(MatchField.ND_SLL),
              send()));
      rules.add(
          Table.ADMIT6.rule(
              LinkMessages.PRIORITY + 1,
              AntiSpoofing.from(port, here, port.mac())
                  .and(NEIGHBOUR_ADVERTISEMENT)
                  .and(from)
                  .and(about),
              naming(MatchField.ND_TLL),
              send()));
    }
    return rules;
  }

  /** Whatever MAC the guest has written in the option, its hearers learn the port's own. */
  private Action naming(MatchField option) {
    return Action.set(option, port.mac());
  }

  /**
   * If only the physical router's global address is known, it is asked by that in place of the one
   * that the guest was told. Its answer goes to the guest under both.
   */
  private List<Rule> router6() {
    if (subnet.routed()) {
      return List.of(LinkMessages.ownRouter(3, own()));
    }
    IpAddress real = segment.router6();
    IpAddress told = segment.linkLocalRouter();
    if (real == null || told == null || told.equals(real)) {
      return List.of();
    }
    IpAddress group = IpAddress.v6(0xff02L << 48, 0x1_ff00_0000L | (real.low() & 0xff_ffff));
    var ask = new ArrayList<>(set(ND_TARGET, real));
    ask.addAll(set(MatchField.IPV6_DST, group));
    ask.add(Table.TO_SEGMENT.call());
    var twice = new ArrayList<>(set(ND_TARGET, told));
    twice.addFirst(Table.DELIVER.call());
    return List.of(
        Table.TARGET.rule(
            3,
            Packets.exactly(own().and(NEIGHBOUR_SOLICITATION), ND_TARGET, told),
            new Action.Clone(ask)),
        Table.STRANGER.rule(
            1,
            Packets.exactly(stranger().and(NEIGHBOUR_ADVERTISEMENT), ND_TARGET, real),
            twice,
            Table.DELIVER.call()));
  }

  private static List<Action> set(MatchField field, IpAddress ip) {
    return Steps.of(
        Aliases.load(ip),
        Action.move(Register.LEFT.slice(), Aliases.high(field)),
        Action.move(Register.RIGHT.slice(), Aliases.low(field)));
  }

  /** It goes on only if the address that it speaks for is no port's. */
  private Rule entering(Match match, List<Action> loadSpeaker, List<Action> onward) {
    var steps = new ArrayList<>(loadSpeaker);
    steps.addFirst(NETWORK.set(subnet.network()));
    steps.add(Table.ADDRESSES.call());
    steps.addAll(onward);
    return Table.SEGMENT_LINK.rule(
        here.zone(), match.and(LABEL_MARK.is(mark())), Segments.taking(steps));
  }

  private List<Action> toThePort() {
    return List.of(Register.choose(port, here), Table.STRANGER.call());
  }

  private Match stranger() {
    return own().and(NO_PORT).and(Register.INBOUND.is(0));
  }

  /** To the segment's users on this switch, and to the uplink. */
  private Action send() {
    return new Action.Clone(
        List.of(
            new Action.Clone(Segments.offer(mark())),
            LABEL_MARK.set(mark()),
            Table.TO_INTERFACE.call()));
  }

  private Match own() {
    return Register.SEAT.is(here.seat());
  }

  private long mark() {
    return Segments.mark(segment);
  }
}
