package dev.tern.pipeline;

import static dev.tern.pipeline.core.Packets.IP;
import static dev.tern.pipeline.core.Packets.unsigned;
import static dev.tern.pipeline.core.Register.ADDRESS;
import static dev.tern.pipeline.core.Register.LEAVING;
import static dev.tern.pipeline.core.Register.ROUTER;

import dev.tern.model.Cidr;
import dev.tern.model.FloatingIp;
import dev.tern.model.OutsideAddress;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.openflow.Action;
import dev.tern.openflow.CtState;
import dev.tern.openflow.Fragment;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Asking;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.Tracking;
import dev.tern.pipeline.core.Twins;
import dev.tern.pipeline.core.VouchedRole;
import dev.tern.universal.Question;
import dev.tern.universal.UniversalRule;
import dev.tern.universal.Vlans;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Source NAT and floating IPs, on the tenant's gateway switch. Ports filter these packets like any
 * others. Each outside address is translated in a zone of its own, so tenants whose inside
 * addresses are the same never meet. Its MAC follows from the address, and so moves with it. {@link
 * Translations} has what that zone remembers.
 */
final class WayOut {
  static final long OUTSIDE_MACS = 0x0a74_0000_0000L;
  static final Match TO_AN_OUTSIDE_MAC =
      Match.ANY.with(MatchField.ETH_DST, OUTSIDE_MACS, 0xffff_0000_0000L);

  /** What never leaves: among it, the physical network's own metadata service. */
  private static final List<Cidr> LOCAL =
      List.of(new Cidr(0x7f00_0000, 8), new Cidr(0xa9fe_0000, 16), new Cidr(0xe000_0000, 3));

  /** For what has come in. */
  static final List<Action> TO_NEXT_HOP =
      List.of(Table.ADDRESSES.call(), Register.MAC.copyTo(MatchField.ETH_DST), Table.SIZE.call());

  private WayOut() {}

  static List<Rule> base() {
    Match exit = IP.and(ADDRESS.is(0)).and(Register.TRANSLATING.is(0));
    Action destination = ADDRESS.copyFrom(MatchField.IP_DST);
    var rules =
        new ArrayList<>(
            List.of(
                Table.ADMIT.rule(IP, destination, Table.OUTSIDE.call()),
                Table.ADMIT.rule(
                    Packets.ARP,
                    Table.SEGMENT_LINK.call(),
                    ADDRESS.copyFrom(MatchField.ARP_TPA),
                    Table.OUTSIDE.call()),
                // The reply goes by the mark that the request came with, which gives it the tag of
                // its VLAN.
                Table.ENTRANCE.rule(
                    0,
                    Packets.ARP.with(MatchField.ARP_OP, Packets.ARP_REQUEST),
                    Stream.of(
                            AddressBook.INTO_REPLY,
                            List.of(Table.FROM_INTERFACE.call()),
                            Tracking.FROM_NO_PORT)
                        .flatMap(List::stream)
                        .toList(),
                    Table.SEGMENT_LINK.call(),
                    Table.TO_INTERFACE.call()),
                Table.ENTRANCE.rule(
                    Packets.ARP.with(MatchField.ARP_OP, Packets.ARP_REPLY),
                    Asking.ask(Question.NEIGHBOUR_FOUND)),
                Table.REWRITE.rule(
                    1,
                    Register.TRANSLATING.is(1),
                    List.of(Register.IDENTITY.set(0)),
                    TO_NEXT_HOP.toArray(Action[]::new)),
                // The next hop may be another address of this very switch.
                Table.SIZED.rule(
                    LEAVING.is(1), Action.CT_CLEAR, Table.FLAGS.call(), Table.OUTSIDE.call()),
                beyond(Table.OUTSIDE),
                Table.UPLINK.rule(1, Register.MAC.is(0), Asking.ask(Question.NEIGHBOUR_WANTED)),
                Table.UPLINK.rule(
                    Match.ANY, Register.MAC.copyTo(MatchField.ETH_DST), Table.DELIVER.call()),
                Asking.resume(Question.NEIGHBOUR_WANTED, Match.ANY, Table.OUTSIDE.call()),
                Asking.resume(
                    Question.ERROR,
                    IP.and(LEAVING.is(1)),
                    VouchedRole.EITHER.make(),
                    destination,
                    Table.OUTSIDE.call())));
    LOCAL.forEach(
        range -> rules.add(Table.NEXT_HOP.rule(2, Packets.within(exit, MatchField.IP_DST, range))));
    rules.addAll(
        Twins.AT_A_GATEWAY.both(
            List.of(
                Table.NEXT_HOP.rule(
                    1,
                    exit,
                    Register.NETWORK.copyFrom(ROUTER),
                    Action.set(MatchField.ETH_DST, Packets.EXIT_MAC),
                    Table.FILTER.call()),
                Asking.resume(
                    Question.ERROR,
                    IP.and(Register.TRANSLATING.is(1)).and(LEAVING.is(0)),
                    VouchedRole.EITHER.make(),
                    Register.beginTranslating(/* leaving= */ true),
                    Table.DEPART.call()))));
    rules.addAll(Twins.AT_A_GATEWAY.both(tunnelsBarred()));
    rules.addAll(yielding());
    return rules;
  }

  /** For a next hop that the table does not find on this switch. */
  static Rule beyond(Table own) {
    return own.rule(
        LEAVING.is(1), Register.IDENTITY.set(0), Table.NEIGHBOURS.call(), Table.UPLINK.call());
  }

  /** The agent hears from other gateways which routers have moved, if no controller tells it. */
  private static List<Rule> yielding() {
    Match flagged = Register.HUSHED.is(1);
    var rules = new ArrayList<>(List.of(Table.UPLINK.rule(3, flagged)));
    // Nobody here has taken the frame, so a provider port's goes on to the address's new gateway.
    rules.add(Table.ENTRANCE.rule(1, flagged, ROUTER.set(0)));
    for (Match claim : Question.CLAIMS) {
      rules.add(Table.ADMIT.rule(1, claim, Table.FLAGS.call(), Table.ENTRANCE.call()));
      rules.add(Table.ENTRANCE.rule(2, claim.and(flagged), Asking.ask(Question.RIVAL)));
      rules.add(Table.ENTRANCE.rule(1, claim));
    }
    return rules;
  }

  /**
   * A switch believes whatever reaches its tunnel's port, and the external network may lead there.
   * A match cannot see a first fragment's ports, but the tracker has them.
   */
  private static List<Rule> tunnelsBarred() {
    Match udp = IP.and(LEAVING.is(1)).with(MatchField.IP_PROTO, Packets.UDP);
    Match fragment =
        udp.with(Fragment.FIRST).and(Tracking.VALID).with(MatchField.CT_NW_PROTO, Packets.UDP);
    // A match on the tracker's fields would be cached for all that pass its table.
    return List.of(
        Table.TRANSLATED.rule(
            Translations.REFUSAL_PRIORITY + 2, udp.with(MatchField.UDP_DST, Packets.GENEVE)),
        Table.CONNECTION.rule(
            7, udp.with(Fragment.FIRST).and(Tracking.VALID), Table.FIRST_TO_LEAVE.call()),
        Table.FIRST_TO_LEAVE.rule(Match.ANY, Table.TRANSLATED.call()),
        Table.FIRST_TO_LEAVE.rule(
            1, fragment.withCtState(0, CtState.REPLY).with(MatchField.CT_TP_DST, Packets.GENEVE)),
        Table.FIRST_TO_LEAVE.rule(
            1, fragment.withCtState(CtState.REPLY, 0).with(MatchField.CT_TP_SRC, Packets.GENEVE)));
  }

  /** A router's last route, which has no next hop, and where that leads. */
  static List<UniversalRule> exit(Router router, OutsideAddress outsideAddress, Port.Binding at) {
    return List.of(
        UniversalRule.shared(
            router.tenant(),
            Table.ROUTE.rule(ROUTER.is(router.key()), ADDRESS.set(0), Table.HOP.call())),
        Switching.located(
            router.tenant(),
            Switching.PORT_PRIORITY,
            Switching.to(router.key(), Packets.EXIT_MAC),
            at,
            List.of(
                ROUTER.set(router.key()),
                Register.choose(router, at),
                Register.beginTranslating(/* leaving= */ true),
                Register.LABEL_MARK.set(mark(outsideAddress)),
                Register.TALLIES.set(0),
                Table.FLOATING.call(),
                Table.PORTLESS.call())));
  }

  /** What a router has on its gateway. Its floating IPs use its entrance and its next hops. */
  static List<Rule> router(Router router, OutsideAddress outsideAddress, Port.Binding at) {
    Match own = IP.and(ROUTER.is(router.key()));
    List<Rule> rules = address(router, outsideAddress, at, router.key());
    rules.add(
        Table.ENTRANCE.rule(
            own.and(Register.LABEL_MARK.is(mark(outsideAddress))),
            Register.beginTranslating(/* leaving= */ false),
            Register.QUESTION.set(0),
            Register.TALLIES.set(0),
            Table.TRANSLATE.call()));
    rules.add(
        onLink(
            0,
            router.key(),
            Objects.requireNonNullElse(outsideAddress.firstRange(), outsideAddress.cidr())));
    rules.add(Translations.replies(zone(at)));
    return rules;
  }

  /** What a floating IP has there, for a port with this address. */
  static List<Rule> floating(
      FloatingIp floating, Port.Binding at, int ip, SubnetRecipe.Segment subnet) {
    OutsideAddress outsideAddress = floating.outsideAddress();
    List<Rule> rules = address(floating, outsideAddress, at, subnet.router());
    rules.add(
        Table.FLOATING.rule(
            IP.and(Register.LABEL_MARK.is(mark(outsideAddress)))
                .with(Packets.SOURCE_NETWORK, subnet.network())
                .with(MatchField.IP_SRC, unsigned(ip)),
            Register.choose(floating, at),
            Register.TALLIES.set(unsigned(outsideAddress.ip()))));
    rules.addAll(Translations.floating(zone(at), outsideAddress.ip(), ip));
    return rules;
  }

  /**
   * By this rule the gateway and its agent answer for an address. The zone is its priority, so an
   * address that passes to another tenant never has two rules with one key.
   */
  static Rule presence(Resource owner, OutsideAddress outsideAddress, Port.Binding at, int router) {
    return Table.OUTSIDE
        .rule(
            at.zone(),
            Register.LABEL_MARK
                .is(mark(outsideAddress))
                .and(ADDRESS.is(unsigned(outsideAddress.ip()))),
            Register.choose(owner, at),
            ROUTER.set(router),
            Register.IDENTITY.set(mac(outsideAddress)),
            Table.FLAGS.call(),
            Table.ENTRANCE.call())
        .withCookie(unsigned(outsideAddress.gatewayIp()));
  }

  static Rule delivery(OutsideAddress outsideAddress, Port.Binding at) {
    return Table.DELIVER.rule(0, zone(at), Segments.send(mark(outsideAddress)));
  }

  static long mac(OutsideAddress outsideAddress) {
    return OUTSIDE_MACS | unsigned(outsideAddress.ip());
  }

  /** What a gateway has for any address that it translates. */
  private static List<Rule> address(
      Resource owner, OutsideAddress outsideAddress, Port.Binding at, int router) {
    long mark = mark(outsideAddress);
    long ip = unsigned(outsideAddress.ip());
    List<Action> leave = new ArrayList<>();
    leave.add(ADDRESS.set(unsigned(outsideAddress.gatewayIp())));
    leave.add(Table.ON_LINK.call());
    leave.add(Action.set(MatchField.ETH_SRC, mac(outsideAddress)));
    leave.add(Register.LABEL_MARK.set(mark));
    leave.addAll(Sizes.measure(outsideAddress.mtu()));
    var rules =
        new ArrayList<>(
            List.of(
                presence(owner, outsideAddress, at, router),
                Translations.outward(zone(at), outsideAddress.ip()),
                new Rule(
                    Table.TRANSLATED.id(),
                    0,
                    IP.and(zone(at)).and(LEAVING.is(1)).with(MatchField.IP_SRC, ip),
                    leave),
                delivery(outsideAddress, at)));
    if (outsideAddress.firstRange() != null) {
      rules.add(onLink(at.zone(), router, outsideAddress.cidr()));
    }
    return rules;
  }

  /** A router reaches the network's first range directly, and each in which it has an address. */
  private static Rule onLink(int priority, int router, Cidr range) {
    return Table.ON_LINK.rule(
        priority,
        Packets.within(IP.and(ROUTER.is(router)), MatchField.IP_DST, range),
        ADDRESS.copyFrom(MatchField.IP_DST));
  }

  static long mark(OutsideAddress outsideAddress) {
    return Vlans.mark(outsideAddress.label(), outsideAddress.vlan());
  }

  static Match zone(Port.Binding at) {
    return Register.SEAT.is(at.seat()).and(Register.ZONE.is(at.zone()));
  }
}
