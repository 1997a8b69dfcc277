package dev.tern.pipeline;

import static dev.tern.openflow.MatchField.ETH_DST;
import static dev.tern.openflow.MatchField.ETH_SRC;
import static dev.tern.pipeline.LinkMessages.NEIGHBOUR_ADVERTISEMENT;
import static dev.tern.pipeline.LinkMessages.NEIGHBOUR_SOLICITATION;
import static dev.tern.pipeline.core.Packets.ARP;
import static dev.tern.pipeline.core.Packets.IP;
import static dev.tern.pipeline.core.Packets.IP6;
import static dev.tern.pipeline.core.Register.ADDRESS;
import static dev.tern.pipeline.core.Register.NETWORK;

import dev.tern.model.Cidr;
import dev.tern.model.IpAddress;
import dev.tern.model.Port;
import dev.tern.model.Subnet;
import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Aliases;
import dev.tern.pipeline.core.Asking;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import dev.tern.universal.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Addresses that no port has, but that a guest may use. Guests find those as on any Ethernet: the
 * question is flooded, and whoever has the address answers. No group filters these frames.
 *
 * <p>A router is on every switch of its tenant. There the agent asks, and keeps the answer in
 * {@link Table#ANSWERED}. Every answer to a router and every announcement goes to all those agents,
 * so an address moves with no controller.
 */
final class Resolution {
  /**
   * Above the base rules of {@link Table#ARRIVE}, {@link Table#OFFER} and {@link Table#REWRITE}.
   */
  private static final int PRIORITY = 7;

  private static final Match NO_PORT = Segments.NO_PORT;

  /** Sets {@link Register#DIFFERENT} unless the frame is from the MAC that was looked up. */
  private static final List<Action> IS_THE_SENDERS =
      List.of(
          Register.LEFT.set(0),
          Register.RIGHT.set(0),
          Register.LEFT.copyFrom(Register.MAC),
          Register.RIGHT.copyFrom(ETH_SRC),
          Table.COMPARE.call());

  private Resolution() {}

  static List<Rule> base() {
    Match request = ARP.with(MatchField.ARP_OP, Packets.ARP_REQUEST);
    Match reply = ARP.with(MatchField.ARP_OP, Packets.ARP_REPLY);
    Action toListeners = to(Packets.FLOOD_MAC);
    Action toAgents = to(Question.NEWS_MAC);
    Action askAround = Table.ASK_AROUND.call();
    Match unanswered = NEIGHBOUR_SOLICITATION.and(NO_PORT);
    var rules =
        new ArrayList<>(
            List.of(
                Table.ARP.rule(0, reply, AddressBook.CHECK_SENDER, askAround),
                Table.FORWARD.rule(5, NEIGHBOUR_ADVERTISEMENT, askAround),
                Table.UNANSWERED.rule(unanswered, new Action.Clone(fromItsOwnAddress())),
                Table.UNANSWERED.rule(
                    1,
                    Packets.exactly(unanswered, MatchField.IPV6_SRC, IpAddress.v6(0, 0)),
                    new Action.Clone(List.of(askAround))),
                Table.PASS_ON.rule(Match.ANY, Table.LOCATE.call()),
                Table.PASS_ON.rule(1, Floods.MULTICAST, toListeners, toAgents),
                Table.PASS_ON.rule(2, Floods.MULTICAST.and(NEIGHBOUR_SOLICITATION), toListeners),
                // It is an announcement if it asks for its own address.
                Table.PASS_ON.rule(
                    2,
                    Floods.MULTICAST.and(request),
                    toListeners,
                    Register.LEFT.set(0),
                    Register.RIGHT.set(0),
                    Register.LEFT.copyFrom(MatchField.ARP_SPA),
                    Register.RIGHT.copyFrom(MatchField.ARP_TPA),
                    Table.COMPARE.call(),
                    toAgents),
                Table.PASS_ON.rule(4, Match.ANY.with(ETH_DST, Packets.GATEWAY_MAC), toAgents),
                Switching.fromTunnel(Table.ADMIT, AntiSpoofing.PAIR_PRIORITY, ARP),
                Switching.fromTunnel(
                    Table.ADMIT6, LinkMessages.PRIORITY + 1, NEIGHBOUR_SOLICITATION),
                Switching.fromTunnel(Table.DISCOVERY, 0, IP6),
                Table.RESOLVED.rule(0, Match.ANY, Routing.TO_NEXT_HOP),
                Table.RESOLVED.rule(1, Register.TRANSLATING.is(1), WayOut.TO_NEXT_HOP),
                Table.RESUME.rule(
                    1,
                    Register.QUESTION
                        .is(Question.NEIGHBOUR_WANTED.code())
                        .and(Register.LEAVING.is(0)),
                    Register.QUESTION.set(0),
                    Action.set(Question.ASKING_ROUTER, 0),
                    Table.REWRITE.call())));
    rules.addAll(againstImpostors());
    Floods.reserved(ETH_DST).forEach(own -> rules.add(Table.PASS_ON.rule(3, own)));
    for (Match kind : List.of(ARP, NEIGHBOUR_SOLICITATION, NEIGHBOUR_ADVERTISEMENT)) {
      rules.add(Table.ARRIVE.rule(PRIORITY, kind, Table.DELIVER.call()));
      rules.add(Table.OFFER.rule(PRIORITY, kind, Table.DELIVER.call()));
    }
    return rules;
  }

  /**
   * Whoever hears such a frame believes it. A pair may take in the address of a router or another
   * port, but its port draws packets only for those that none has.
   */
  private static List<Rule> againstImpostors() {
    return Stream.of(
            List.of(
                speaker(ARP, List.of(ADDRESS.copyFrom(MatchField.ARP_SPA))),
                Table.SPOKEN_FOR.rule(1, NO_PORT, Table.PASS_ON.call()),
                Table.SPOKEN_FOR.rule(0, Match.ANY, IS_THE_SENDERS, Table.PASS_ON.call()),
                Table.PASS_ON.rule(5, Register.DIFFERENT.is(1))),
            speakers(NEIGHBOUR_SOLICITATION, MatchField.IPV6_SRC),
            speakers(NEIGHBOUR_ADVERTISEMENT, MatchField.ND_TARGET))
        .flatMap(List::stream)
        .toList();
  }

  private static List<Rule> speakers(Match kind, MatchField address) {
    return List.of(
        speaker(kind, Aliases.onNetwork(address)),
        Table.SPEAKER.rule(
            1,
            Packets.exactly(kind, address, Cidr.LINK_LOCAL.host(Subnet.GATEWAY_ID)),
            Register.IDENTITY.set(Packets.GATEWAY_MAC),
            Table.SPOKEN_FOR.call()));
  }

  private static Rule speaker(Match kind, List<Action> loadAddress) {
    return Table.SPEAKER.rule(
        0,
        kind,
        loadAddress,
        Register.IDENTITY.set(0),
        Table.ADDRESSES.call(),
        Table.SPOKEN_FOR.call());
  }

  /** Lets a port speak for any address. */
  static Rule posing(Port.Binding here) {
    return Table.SPEAKER.rule(2, Register.SEAT.is(here.seat()), Table.PASS_ON.call());
  }

  private static Action to(long mac) {
    return new Action.Clone(
        Stream.concat(Stream.of(Action.set(ETH_DST, mac)), Floods.SEND.stream()).toList());
  }

  /** Whoever answers a solicitation believes its source, which admission has not checked. */
  private static List<Action> fromItsOwnAddress() {
    var steps = new ArrayList<>(Aliases.onNetwork(MatchField.IPV6_SRC));
    steps.add(Table.ADDRESSES.call());
    steps.addAll(IS_THE_SENDERS);
    steps.add(Table.ASK_AROUND.call());
    return steps;
  }

  /** Lets a port solicit from a range. */
  static Rule soliciting(Port.Binding here, Cidr range) {
    return Table.UNANSWERED.rule(
        2,
        Packets.within(
            NEIGHBOUR_SOLICITATION.and(NO_PORT).and(Register.SEAT.is(here.seat())),
            MatchField.IPV6_SRC,
            range),
        new Action.Clone(List.of(Table.ASK_AROUND.call())));
  }

  /** By this rule a switch gets the base rules for floods. */
  static Rule onNetwork(int network) {
    return Table.ASK_AROUND.rule(
        NETWORK.is(network).and(Register.DIFFERENT.is(0)), Table.SPEAKER.call());
  }

  /** Has routers look among the answers too. */
  static Rule routing(int network) {
    return Table.REWRITE.rule(
        PRIORITY,
        NETWORK.is(network).and(Register.LOOKING.is(0)),
        Register.IDENTITY.set(0),
        Register.LOOKING.set(1),
        Table.ADDRESSES.call(),
        Register.LOOKING.set(0),
        Table.ANSWERED.call(),
        Table.RESOLVED.call());
  }

  /**
   * A guest may still know an address by the MAC that it had as one of the {@link SharedAddresses},
   * before the network got broadcast. That MAC names the next hop.
   */
  static Rule formerlyShared(int network) {
    return Table.FORWARD.rule(
        3,
        IP.and(NETWORK.is(network)).and(SharedAddresses.isShared(ETH_DST.all())),
        ADDRESS.copyFrom(ETH_DST.slice(0, Integer.SIZE)),
        Table.REWRITE.call());
  }

  /** Has a subnet's router ask for an address of it. With none, a guest may have the gateway's. */
  static Rule asking(SubnetRecipe.Segment subnet) {
    int asker = subnet.routed() ? subnet.gatewayIp() : subnet.cidr().base();
    return Table.RESOLVED.rule(
        2,
        Packets.within(
            NETWORK.is(subnet.network()).and(NO_PORT), ADDRESS.slice().field(), subnet.cidr()),
        List.of(Action.set(Question.ASKING_ROUTER, Packets.unsigned(asker))),
        Asking.ask(Question.NEIGHBOUR_WANTED));
  }
}
