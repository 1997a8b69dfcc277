package dev.tern.pipeline;

import static dev.tern.pipeline.Packets.IP;
import static dev.tern.pipeline.Packets.unsigned;
import static dev.tern.pipeline.Register.ADDRESS;
import static dev.tern.pipeline.Register.LEAVING;
import static dev.tern.pipeline.Register.ROUTER;

import dev.tern.model.Cidr;
import dev.tern.model.FloatingIp;
import dev.tern.model.Network;
import dev.tern.model.Outlet;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.openflow.Action;
import dev.tern.openflow.CtState;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.universal.Question;
import dev.tern.universal.Seat;
import dev.tern.universal.UniversalRule;
import java.util.ArrayList;
import java.util.List;

/**
 * Source NAT and floating IPs, on the tenant's gateway switch. Ports filter these packets like any
 * others. Each outside address is translated in a zone of its own, so tenants whose inside
 * addresses are the same never meet. Its MAC follows from the address, and so moves with it.
 */
final class WayOut {
  private static final long OUTSIDE_MACS = 0x0a74_0000_0000L;
  private static final int ETHERNET_HEADER = 14;

  /** What never leaves: among it, the physical network's own metadata service. */
  private static final List<Cidr> LOCAL =
      List.of(new Cidr(0x7f00_0000, 8), new Cidr(0xa9fe_0000, 16), new Cidr(0xe000_0000, 3));

  private WayOut() {}

  static List<Rule> base() {
    Match exit = IP.and(ADDRESS.is(0)).and(Register.TRANSLATING.is(0));
    Match in = IP.and(LEAVING.is(0));
    Match unproven = IP.and(LEAVING.is(1)).and(VouchedRole.UNPROVEN_REPLY.made());
    Action known =
        new Action.Ct(
            false, false, Register.ZONE.slice(), 0, Table.TRACKED.id(), List.of(Action.Nat.KNOWN));
    Action destination = ADDRESS.copyFrom(MatchField.IP_DST);
    Action reply = VouchedRole.REPLY.make();
    Action either = VouchedRole.EITHER.make();
    var rules =
        new ArrayList<>(
            List.of(
                Table.NEXT_HOP.rule(
                    1,
                    exit,
                    Register.NETWORK.copyFrom(ROUTER),
                    Action.set(MatchField.ETH_DST, Packets.EXIT_MAC),
                    Table.FILTER.call()),
                Table.ADMIT.rule(IP, destination, Table.OUTSIDE.call()),
                Table.ADMIT.rule(
                    Packets.ARP, ADDRESS.copyFrom(MatchField.ARP_TPA), Table.OUTSIDE.call()),
                Table.ENTRANCE.rule(
                    Packets.ARP.with(MatchField.ARP_OP, Packets.ARP_REQUEST),
                    Table.ARP_REPLY.call()),
                Table.ENTRANCE.rule(
                    Packets.ARP.with(MatchField.ARP_OP, Packets.ARP_REPLY),
                    Asking.ask(Question.NEIGHBOUR_FOUND)),
                Table.ENTRANCE.rule(
                    IP,
                    Register.beginTranslating(/* leaving= */ false),
                    Register.NETWORK.set(0),
                    Register.IDENTITY.set(0),
                    Table.TRANSLATE.call()),
                Table.TRANSLATE.rule(2, unproven, known),
                Table.TRANSLATE.rule(IP, known),
                Table.TRANSLATED.rule(3, unproven.withCtState(0, CtState.REPLY)),
                Table.TRANSLATED.rule(
                    2,
                    in.and(ROUTER.is(0)).withCtState(CtState.REPLY, 0),
                    reply,
                    destination,
                    Table.HOP.call()),
                Table.TRANSLATED.rule(
                    1, in.withCtState(CtState.REPLY, 0), reply, Table.ROUTE.call()),
                Table.TRANSLATED.rule(in.and(ROUTER.is(0)), either, destination, Table.HOP.call()),
                Table.REWRITE.rule(
                    1,
                    Register.TRANSLATING.is(1),
                    Table.ADDRESSES.call(),
                    Register.MAC.copyTo(MatchField.ETH_DST),
                    Table.SIZE.call()),
                new Rule(Table.SIZE.id(), 0, Match.ANY, measure(Network.DEFAULT_MTU)),
                Table.SIZED.rule(1, Register.TOO_LARGE.is(1), Asking.ask(Question.TOO_LARGE)),
                Table.SIZED.rule(
                    LEAVING.is(0), Action.CT_CLEAR, Register.TURNED.set(1), Table.LOCATE.call()),
                // The next hop may be another address of this very switch.
                Table.SIZED.rule(LEAVING.is(1), Action.CT_CLEAR, Table.OUTSIDE.call()),
                Table.OUTSIDE.rule(
                    LEAVING.is(1),
                    Register.IDENTITY.set(0),
                    Table.NEIGHBOURS.call(),
                    Table.UPLINK.call()),
                Table.UPLINK.rule(1, Register.MAC.is(0), Asking.ask(Question.NEIGHBOUR_WANTED)),
                Table.UPLINK.rule(
                    Match.ANY, Register.MAC.copyTo(MatchField.ETH_DST), Table.DELIVER.call()),
                Asking.resume(Question.NEIGHBOUR_WANTED, Match.ANY, Table.OUTSIDE.call()),
                Asking.resume(
                    Question.TOO_LARGE, Match.ANY, Register.TOO_LARGE.set(0), Table.SIZED.call()),
                Asking.resume(
                    Question.ERROR,
                    in,
                    either,
                    Register.beginTranslating(/* leaving= */ true),
                    Table.TRANSLATE.call()),
                Asking.resume(
                    Question.ERROR, IP.and(LEAVING.is(1)), destination, Table.OUTSIDE.call())));
    LOCAL.forEach(
        range -> rules.add(Table.NEXT_HOP.rule(2, Packets.within(exit, MatchField.IP_DST, range))));
    return rules;
  }

  /** A router's last route, which has no next hop, and where that leads. */
  static List<UniversalRule> exit(Router router, Outlet outlet, Port.Binding at) {
    return List.of(
        UniversalRule.shared(
            router.tenant(),
            Table.ROUTE.rule(ROUTER.is(router.key()), ADDRESS.set(0), Table.HOP.call())),
        Switching.located(
            router.tenant(),
            0,
            Switching.to(router.key(), Packets.EXIT_MAC),
            at,
            List.of(
                Register.choose(router, at),
                Register.beginTranslating(/* leaving= */ true),
                Register.LABEL_MARK.set(Seat.mark(outlet.label())),
                Table.FLOATING.call(),
                Table.TRANSLATE.call())));
  }

  /**
   * What a gateway has for any outside address. The zone is the priority of the address's rule, so
   * an address that passes to another tenant never has two rules with one key.
   */
  static List<Rule> gateway(Resource owner, Outlet outlet, Port.Binding at) {
    long mark = Seat.mark(outlet.label());
    long ip = unsigned(outlet.ip());
    Match zone = Register.SEAT.is(at.seat()).and(Register.ZONE.is(at.zone()));
    Match out = IP.and(zone).and(LEAVING.is(1));
    Match translated = out.with(MatchField.IP_SRC, ip);
    return List.of(
        Table.OUTSIDE.rule(
            at.zone(),
            Register.LABEL_MARK.is(mark).and(ADDRESS.is(ip)),
            Register.choose(owner, at),
            ROUTER.set(owner instanceof Router ? owner.key() : 0),
            Register.IDENTITY.set(OUTSIDE_MACS | ip),
            Table.ENTRANCE.call()),
        Table.TRANSLATE.rule(1, out, translate(/* source= */ true, outlet.ip())),
        leave(
            1,
            Packets.within(translated, MatchField.IP_DST, outlet.cidr()),
            ADDRESS.copyFrom(MatchField.IP_DST),
            outlet),
        leave(0, translated, ADDRESS.set(unsigned(outlet.gatewayIp())), outlet),
        Table.DELIVER.rule(zone, Register.LABEL_MARK.set(mark), Table.TO_INTERFACE.call()));
  }

  /** What it has besides for a floating IP. */
  static List<Rule> floating(FloatingIp floating, Port.Binding at, int ip, int network) {
    Match zone = Register.ZONE.is(at.zone());
    return List.of(
        Table.FLOATING.rule(
            IP.and(Register.LABEL_MARK.is(Seat.mark(floating.outlet().label())))
                .with(Routing.SOURCE_NETWORK, network)
                .with(MatchField.IP_SRC, unsigned(ip)),
            Register.choose(floating, at)),
        Table.TRANSLATE.rule(
            1, IP.and(zone).and(LEAVING.is(0)), translate(/* source= */ false, ip)),
        Table.NEXT_HOP.rule(
            zone.and(ADDRESS.is(unsigned(ip))),
            Register.NETWORK.set(network),
            Table.REWRITE.call()));
  }

  static Rule size(Network network) {
    return new Rule(Table.SIZE.id(), 1, Register.NETWORK.is(network.key()), measure(network.mtu()));
  }

  private static Action translate(boolean source, int ip) {
    return Action.commit(Register.ZONE.slice(), Table.TRACKED.id(), new Action.Nat(source, ip));
  }

  private static Rule leave(int priority, Match match, Action nextHop, Outlet outlet) {
    List<Action> actions = new ArrayList<>();
    actions.add(nextHop);
    actions.add(Action.set(MatchField.ETH_SRC, OUTSIDE_MACS | unsigned(outlet.ip())));
    actions.add(Register.LABEL_MARK.set(Seat.mark(outlet.label())));
    actions.addAll(measure(outlet.mtu()));
    return new Rule(Table.TRANSLATED.id(), priority, match, actions);
  }

  private static List<Action> measure(int mtu) {
    return List.of(
        Register.MTU.set(mtu),
        new Action.CheckLength(mtu + ETHERNET_HEADER, Register.TOO_LARGE.slice()),
        Table.SIZED.call());
  }
}
