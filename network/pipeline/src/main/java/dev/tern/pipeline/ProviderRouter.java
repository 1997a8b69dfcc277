package dev.tern.pipeline;

import static dev.tern.openflow.MatchField.ETH_DST;
import static dev.tern.pipeline.core.Packets.IP;
import static dev.tern.pipeline.core.Packets.IP6;
import static dev.tern.pipeline.core.Register.ADDRESS;
import static dev.tern.pipeline.core.Register.HUSHED;
import static dev.tern.pipeline.core.Register.LABEL_MARK;
import static dev.tern.pipeline.core.Register.LOOKING;
import static dev.tern.pipeline.core.Register.NETWORK;
import static dev.tern.pipeline.core.Register.ROUTER;
import static java.util.Objects.requireNonNull;

import dev.tern.model.Cidr;
import dev.tern.model.OutsideAddress;
import dev.tern.model.Port;
import dev.tern.model.Subnet;
import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Aliases;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Steps;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.Tracking;
import dev.tern.pipeline.core.Twins;
import dev.tern.pipeline.core.VouchedRole;
import dev.tern.universal.Question;
import dev.tern.universal.UniversalRule;
import java.util.ArrayList;
import java.util.List;

/**
 * A router on a provider network. Its ports are routed on their own switches, as everywhere. The
 * physical machines meet it only on the tenant's gateway, so its MAC is never in two places. There
 * it is an outside address that translates and tracks nothing. To the agent, the network's key is
 * that of its router, since the router's own way out may be on another gateway.
 */
record ProviderRouter(Subnet subnet, Port.Binding at) {
  static final int MOST_LOCAL = 20;

  /** Above the base rules of {@link Table#NEXT_HOP} and {@link Table#ENTRANCE}. */
  private static final int PRIORITY = 4;

  /** Loads the MAC of a next hop that turns out to be no port: that of the router's gateway. */
  static List<Action> unlessAPort(Subnet subnet) {
    OutsideAddress address = subnet.routerOnSegment();
    return address == null ? List.of() : List.of(Register.IDENTITY.set(WayOut.mac(address)));
  }

  /** The frame cannot say which next hop its sender chose, so the gateway looks that up again. */
  List<UniversalRule> span() {
    List<Action> atTheGateway =
        List.of(
            Register.choose(subnet, at),
            ROUTER.set(subnet.router()),
            Register.skipFiltering(),
            LOOKING.set(1),
            Table.ROUTE.call());
    // What has come in by the router's way out has no MAC yet.
    Rule fromOutside =
        Table.LOCATE.rule(
            Switching.PORT_PRIORITY,
            inSubnet(Switching.to(subnet.network(), 0)),
            Action.set(ETH_DST, mac()),
            Table.LOCATE.call());
    // No machine can vouch for a connection, so its first packet must say that it is with the
    // outside.
    Rule toTheOutside =
        Table.REMOTE.rule(
            2,
            Switching.to(subnet.network(), mac())
                .and(Register.INBOUND.is(0))
                .with(Tracking.LABEL, 0),
            Register.IDENTITY.set(Packets.EXIT_MAC));
    return List.of(
        UniversalRule.shared(subnet.tenant(), toTheOutside),
        Switching.located(
            subnet.tenant(),
            Switching.PORT_PRIORITY + 1,
            Switching.to(subnet.network(), mac()),
            at,
            atTheGateway),
        UniversalRule.shared(subnet.tenant(), fromOutside),
        answeringOnArrival(Packets.TCP_SYN_ACK),
        answeringOnArrival(Twins.twin(Packets.TCP_SYN_ACK)));
  }

  /**
   * A {@link Migration}'s destination has not stored the SYN, and no machine can vouch for it. The
   * gateway cannot tell that the sender is arriving, so the sender's switch withdraws the claim.
   */
  private UniversalRule answeringOnArrival(Match synAck) {
    return UniversalRule.shared(
        subnet.tenant(),
        Table.LOCATE.rule(
            Switching.PORT_PRIORITY + 2,
            Switching.to(subnet.network(), mac())
                .and(synAck)
                .and(Register.ARRIVING.is(1))
                .and(VouchedRole.UNPROVEN_REPLY.made()),
            VouchedRole.EITHER.make(),
            Table.LOCATE.call()));
  }

  List<Rule> local() {
    Cidr prefix = subnet.cidr6();
    Match looking = own().and(LOOKING.is(1));
    var rules =
        new ArrayList<>(
            List.of(
                WayOut.presence(subnet, address(), at, subnet.network()),
                WayOut.delivery(address(), at),
                Table.NEXT_HOP.rule(PRIORITY, looking),
                Table.NEXT_HOP.rule(
                    PRIORITY + 1,
                    inSubnet(looking),
                    Register.beginTranslating(/* leaving= */ true),
                    ROUTER.set(subnet.network()),
                    HUSHED.set(0),
                    Table.TO_SEGMENT.call()),
                leaving(IP),
                entering(IP, List.of(Table.INSIDE.call())),
                Table.STRANGER.rule(
                    own().and(NETWORK.is(subnet.network())).and(Segments.NO_PORT).and(HUSHED.is(0)),
                    Register.skipFiltering(),
                    Table.ROUTE.call()),
                echo(IP, MatchField.IP_SRC, MatchField.IP_DST),
                // It is the next hop of another router on this gateway.
                Table.ENTRANCE.rule(
                    IP.and(own()).and(Register.LEAVING.is(1)),
                    Action.set(ETH_DST, mac()),
                    Table.FROM_SEGMENT.call())));
    rules.addAll(Segments.barred(own(), prefix != null));
    if (prefix != null) { // The route has loaded the low half of the next hop.
      rules.add(
          leaving(
              IP6,
              Action.set(Question.HOP6_HIGH.all(), prefix.first().high()),
              ADDRESS.set(Question.HOP6)));
      rules.add(entering(IP6, Aliases.behindRouter(MatchField.IPV6_SRC)));
      rules.add(echo(IP6, MatchField.IPV6_SRC, MatchField.IPV6_DST));
      rules.addAll(gateway6(prefix));
    }
    return rules;
  }

  private Rule leaving(Match family, Action... loadNextHop) {
    return Table.TO_SEGMENT.rule(
        0,
        own().and(family),
        List.of(loadNextHop),
        Action.set(MatchField.ETH_SRC, mac()),
        LABEL_MARK.set(mark()),
        HUSHED.set(0),
        Table.FLAGS.call(),
        Table.OUTSIDE.call());
  }

  /** Its source must be neither a port's, nor in another of the router's subnets. */
  private Rule entering(Match family, List<Action> loadSourceNetwork) {
    var steps = new ArrayList<>(Segments.lookingUpTheSource(subnet.network()));
    steps.addAll(
        List.of(Register.choose(subnet, at), Table.FLAGS.call(), ROUTER.set(subnet.router())));
    steps.addAll(loadSourceNetwork);
    steps.add(Table.STRANGER.call());
    return Table.FROM_SEGMENT.rule(
        at.zone(), LABEL_MARK.is(mark()).and(family).with(ETH_DST, mac()), Segments.taking(steps));
  }

  private Rule echo(Match family, MatchField source, MatchField destination) {
    return Table.ECHO.rule(
        1, own().and(family), Gateways.turnRound(mac(), source, destination), Table.DELIVER.call());
  }

  /**
   * Only the segment's own router has the first address of the prefix. Any answers at the
   * link-local address of its MAC.
   */
  private List<Rule> gateway6(Cidr prefix) {
    if (address().ip() != address().gatewayIp()) {
      return List.of();
    }
    Match asked =
        Packets.exactly(
            LinkMessages.NEIGHBOUR_SOLICITATION,
            MatchField.ND_TARGET,
            prefix.host(Subnet.GATEWAY_ID));
    List<Action> steps =
        List.of(
            LABEL_MARK.set(mark()),
            ADDRESS.set(Packets.unsigned(address().ip())),
            Register.QUESTION.set(Question.SOLICITED.code()));
    return List.of(
        Table.SEGMENT_LINK.rule(
            at.zone(),
            asked.and(LABEL_MARK.is(mark())),
            Segments.taking(Steps.of(steps, Table.OUTSIDE.call()))),
        Table.ENTRANCE.rule(PRIORITY, asked.and(own()).and(HUSHED.is(0)), Table.ASK.call()));
  }

  private Match inSubnet(Match match) {
    return Packets.within(match, ADDRESS.slice().field(), subnet.cidr());
  }

  private Match own() {
    return Register.SEAT.is(at.seat());
  }

  private OutsideAddress address() {
    return requireNonNull(subnet.routerOnSegment());
  }

  private long mac() {
    return WayOut.mac(address());
  }

  private long mark() {
    return WayOut.mark(address());
  }
}
