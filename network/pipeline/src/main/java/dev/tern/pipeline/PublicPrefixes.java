package dev.tern.pipeline;

import static dev.tern.openflow.MatchField.IPV6_DST;
import static dev.tern.openflow.MatchField.IPV6_SRC;
import static dev.tern.openflow.MatchField.ND_TARGET;
import static dev.tern.pipeline.Translations.NOTE_INSIDE_OPENER;
import static dev.tern.pipeline.Translations.NOTE_OPENING;
import static dev.tern.pipeline.Translations.NOTE_OUTSIDE_OPENER;
import static dev.tern.pipeline.Translations.NOTE_SENDER;
import static dev.tern.pipeline.Translations.commit;
import static dev.tern.pipeline.Translations.lookingUp;
import static dev.tern.pipeline.core.Packets.IP6;
import static dev.tern.pipeline.core.Register.ADDRESS;
import static dev.tern.pipeline.core.Register.IDENTITY;
import static java.util.Objects.requireNonNull;

import dev.tern.model.Cidr;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.IpAddress;
import dev.tern.model.OutsideAddress;
import dev.tern.model.Port;
import dev.tern.model.Subnet;
import dev.tern.node.Wire;
import dev.tern.openflow.Action;
import dev.tern.openflow.CtState;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import dev.tern.pipeline.core.Aliases;
import dev.tern.pipeline.core.Asking;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Steps;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.Tracking;
import dev.tern.pipeline.core.Twins;
import dev.tern.pipeline.core.VouchedRole;
import dev.tern.universal.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * IPv6's way out. It is that of a floating IP, with no translation: the gateway tracks each
 * connection in the router's zone, so that it can vouch for the outside. It answers solicitations
 * for its ports' addresses with the router's outside MAC, so one announcement moves both families.
 */
final class PublicPrefixes {
  /** Of a subnet. */
  static final int MOST_LOCAL = 4;

  private static final Match IN = IP6.and(Register.LEAVING.is(0));
  private static final Match OUT = IP6.and(Register.LEAVING.is(1));
  private static final Slice HOP_HIGH = Question.HOP6_HIGH.all();
  private static final Slice HOP_LOW = Question.HOP6_LOW.all();
  private static final int LAST_ICMP_ERROR = 4;

  /** A restored cluster's word that it has a prefix. The agent's rules then shut its router. */
  private static final Match NOTICE =
      Packets.ARP.with(MatchField.ARP_OP, Question.ARP_NOTICE).with(MatchField.ARP_SHA, 0);

  /** The link-local addresses of the outside MACs. */
  private static final Cidr OWN_LINK_LOCAL =
      Cidr.around(IpAddress.ofMac(Cidr.LINK_LOCAL, WayOut.OUTSIDE_MACS), 80);

  private PublicPrefixes() {}

  static List<Rule> base() {
    Action find = Table.PREFIXES.call();
    List<Rule> ways =
        List.of(
            Table.ADMIT6.rule(0, IP6, hop(IPV6_DST), Table.FROM_SEGMENT.call(), find),
            Table.ADMIT.rule(
                1,
                NOTICE,
                Action.move(
                    MatchField.ARP_SPA.all(), Question.HOP6_HIGH.slice(Integer.SIZE, Integer.SIZE)),
                Action.move(MatchField.ARP_TPA.all(), Question.HOP6_HIGH.slice(0, Integer.SIZE)),
                find),
            Table.OUTSIDE.rule(1, OUT, find),
            WayOut.beyond(Table.PREFIXES),
            Table.ENTRANCE.rule(
                0,
                IP6,
                List.of(
                    Register.beginTranslating(/* leaving= */ false),
                    Register.QUESTION.set(0),
                    Action.set(HOP_HIGH, 0)),
                lookingUp(IPV6_DST, Table.TRANSLATE.call())),
            Table.INWARD.rule(IP6, lookingUp(IPV6_SRC, Table.SOURCE.call())),
            // Loading a client's address would cache flows for each.
            Table.INWARD.rule(
                1,
                Packets.within(IP6, IPV6_SRC, Cidr.GLOBAL6),
                Register.NETWORK.set(0),
                Table.INSIDE.call(),
                Table.SOURCE.call()),
            Table.RESUME.rule(
                0,
                OUT.and(Register.QUESTION.is(Question.ERROR.code())),
                hop(IPV6_DST),
                VouchedRole.EITHER.make(),
                find));
    return Stream.of(
            ways,
            tracking(),
            formerOwners(),
            behindAppliances(),
            neighbours(),
            Connections.countingPrefixes())
        .flatMap(List::stream)
        .toList();
  }

  private static List<Rule> tracking() {
    var rules =
        new ArrayList<>(
            List.of(
                Table.TRANSLATE.rule(OUT, commit(NOTE_OPENING)),
                Table.TRANSLATE.rule(
                    1, OUT.and(VouchedRole.REPLY.made()), commit(NOTE_OUTSIDE_OPENER, NOTE_SENDER)),
                Table.TRANSLATE.rule(IN, commit()),
                // A scan of the prefix leaves no entries.
                Table.TRANSLATE.rule(1, IN.and(IDENTITY.is(Packets.GATEWAY_MAC)))));
    for (int type = 1; type <= LAST_ICMP_ERROR; type++) {
      rules.add(Table.TRANSLATE.rule(4, OUT.and(Packets.icmp6(type)), Tracking.TRACK));
    }
    return rules;
  }

  /**
   * An entry counts for nothing once its address has passed to another port. So its label is
   * written only after it has been compared, by a copy, or for a reply that the port's own switch
   * vouches for. A packet that may open a connection starts a former owner's entry afresh.
   */
  private static List<Rule> formerOwners() {
    int priority = 5;
    Match unchecked = IP6.and(Register.SURE.is(0)).withCtState(CtState.TRACKED, 0);
    Match unowned = unchecked.with(Tracking.LABEL, 0);
    Match stale = IP6.and(Register.SURE.is(1)).and(Register.DIFFERENT.is(1));
    Match opens = VouchedRole.mayOpen().withCtState(0, CtState.RELATED);
    Action[] again = {Register.SURE.set(1), Table.TRANSLATED.call()};
    Action same = Register.DIFFERENT.set(0);
    Action either = VouchedRole.EITHER.make();
    Action own = Tracking.note(NOTE_SENDER);
    Action ownAndOpened =
        Tracking.byCopy(
            Action.commit(
                Register.ZONE.slice(), Action.Ct.NO_TABLE, NOTE_SENDER, NOTE_INSIDE_OPENER));
    Action renew =
        Tracking.byCopy(
            new Action.Ct(
                /* commit= */ true,
                /* force= */ true,
                Register.ZONE.slice(),
                0,
                Action.Ct.NO_TABLE,
                List.of(Action.set(MatchField.CT_MARK, 0), NOTE_OPENING, NOTE_SENDER)));
    return List.of(
        // The user-space tracker would take a fragment's second copy for a duplicate.
        Table.TRANSLATED.rule(
            priority + 3,
            unowned.and(Twins.twin(Translations.TEACHING_FRAGMENT)),
            List.of(ownAndOpened, either, Register.NOTED.set(1)),
            again),
        Table.TRANSLATED.rule(priority + 2, unowned.and(opens), List.of(own), again),
        Table.TRANSLATED.rule(priority + 1, unowned, again),
        // An appliance may send one about another's flow.
        Table.TRANSLATED.rule(
            priority + 2, unchecked.and(OUT).withCtState(CtState.RELATED, 0), again),
        Table.TRANSLATED.rule(
            priority,
            unchecked,
            List.of(
                Register.LEFT.copyFrom(IDENTITY),
                Register.RIGHT.copyFrom(Tracking.LABEL),
                Table.COMPARE.call()),
            again),
        Table.TRANSLATED.rule(
            priority + 2,
            stale.and(opens).and(OUT),
            List.of(renew, same, either, Register.NOTED.set(1)),
            again),
        Table.TRANSLATED.rule(
            priority + 2, stale.and(opens).and(IN), renew, either, Table.INWARD.call()),
        Table.TRANSLATED.rule(
            priority + 1, stale.and(VouchedRole.mayOpen()).and(IN), either, Table.INWARD.call()),
        Table.TRANSLATED.rule(priority, stale));
  }

  /** An address that no port has belongs to the next hop of its static route, if it has one. */
  private static List<Rule> behindAppliances() {
    Match looking = Register.LOOKING.is(1);
    Match nobody = IDENTITY.is(Packets.GATEWAY_MAC).and(Register.FORWARDED.is(0));
    Match routed = IP6.and(Register.FORWARDED.is(1));
    Action[] admit = {Register.ALLOWED.set(1), Register.NETWORK.set(0), Table.ROUTE.call()};
    return List.of(
        Table.HOP.rule(2, looking, Table.NEXT_HOP.call()),
        Table.GATEWAY.rule(2, looking),
        Table.TRANSLATE.rule(5, IN.and(nobody), byRoute(IPV6_DST), Table.TRANSLATE.call()),
        Table.TRANSLATE.rule(5, OUT.and(nobody), byRoute(IPV6_SRC), Table.TRANSLATE.call()),
        Table.BEHIND.rule(0, LinkMessages.NEIGHBOUR_SOLICITATION.and(nobody), byRoute(ND_TARGET)),
        Table.SOURCE.rule(2, routed.and(Register.NETWORK.is(0)), admit),
        Table.SOURCE.rule(3, routed.withCtState(CtState.RELATED, 0), admit));
  }

  /** Loads the identity of the port to which the router would send a packet for the address. */
  private static List<Action> byRoute(MatchField address) {
    return Steps.keeping(
        List.of(
            Register.FORWARDED.set(1),
            Action.move(address, IPV6_DST),
            Register.LOOKING.set(1),
            Table.ROUTE.call(),
            Register.LOOKING.set(0)),
        IPV6_DST.all());
  }

  /** An outside MAC ends in its IPv4 address, by which {@link Table#OUTSIDE} finds its router. */
  private static List<Rule> neighbours() {
    Match solicitation = LinkMessages.NEIGHBOUR_SOLICITATION;
    Match forRouter = Packets.within(solicitation, ND_TARGET, OWN_LINK_LOCAL);
    Match served = Register.HUSHED.is(0);
    Slice mark = Register.LABEL_MARK.slice();
    return List.of(
        Table.ADMIT6.rule(
            LinkMessages.PRIORITY,
            LinkMessages.NEIGHBOUR_ADVERTISEMENT.and(WayOut.TO_AN_OUTSIDE_MAC),
            ADDRESS.copyFrom(MatchField.ETH_DST.slice(0, Integer.SIZE)),
            Table.OUTSIDE.call()),
        Table.ENTRANCE.rule(
            2,
            LinkMessages.NEIGHBOUR_ADVERTISEMENT.and(served),
            Asking.ask(Question.NEIGHBOUR_FOUND)),
        Table.LINK.rule(
            1,
            forRouter,
            ADDRESS.copyFrom(ND_TARGET.slice(0, 24)),
            Action.move(ND_TARGET.slice(40, Byte.SIZE), ADDRESS.bits(24, Byte.SIZE)),
            Table.OUTSIDE.call()),
        Table.ENTRANCE.rule(3, forRouter.and(served), Table.ASK.call()),
        Table.LINK.rule(0, solicitation, hop(ND_TARGET), Table.PREFIXES.call()),
        Table.ENTRANCE.rule(
            2,
            solicitation.and(served),
            List.of(new Action.Push(mark), new Action.Push(IDENTITY.slice())),
            lookingUp(
                ND_TARGET,
                Table.BEHIND.call(),
                Register.RIGHT.copyFrom(IDENTITY),
                new Action.Pop(IDENTITY.slice()),
                new Action.Pop(mark),
                Table.ASK.call())),
        // Nor does a scan fill the physical router's cache.
        Table.ASK.rule(
            2,
            Register.QUESTION
                .is(Question.SOLICITED.code())
                .and(Register.RIGHT.is(Packets.GATEWAY_MAC))));
  }

  /** For a subnet whose prefix is a global one, be it routed outside or not. */
  static Rule inside(Subnet subnet) {
    return Table.INSIDE.rule(
        Packets.within(
            IP6.and(Register.ROUTER.is(subnet.router())), IPV6_SRC, requireNonNull(subnet.cidr6())),
        Register.NETWORK.set(subnet.network()));
  }

  private static List<Action> hop(MatchField address) {
    return List.of(
        Action.move(Aliases.high(address), HOP_HIGH), Action.move(Aliases.low(address), HOP_LOW));
  }

  /**
   * What a subnet that is routed outside has on its gateway. The zone is the priority, as in {@link
   * WayOut}.
   */
  static List<Rule> subnet(Subnet subnet) {
    Cidr prefix = requireNonNull(subnet.cidr6());
    OutsideAddress outsideAddress = requireNonNull(subnet.outside()).outsideAddress();
    ExternalNetwork.Range6 range = subnet.outside().range();
    Port.Binding at = requireNonNull(outsideAddress.at());
    long mark = WayOut.mark(outsideAddress);
    long mac = WayOut.mac(outsideAddress);
    Match leaving = Packets.within(OUT.and(WayOut.zone(at)), IPV6_SRC, prefix);
    return List.of(
        Table.PREFIXES.rule(
            at.zone(),
            Register.LABEL_MARK.is(mark).with(HOP_HIGH, prefix.first().high()),
            Register.choose(subnet.router(), at),
            Register.ROUTER.set(subnet.router()),
            IDENTITY.set(mac),
            Table.FLAGS.call(),
            Table.ENTRANCE.call(),
            Action.Note.of(Wire.toBytes(range.gatewayIp()::writeTo))),
        Table.TRANSLATED.rule(
            0,
            leaving,
            List.of(
                ADDRESS.set(Question.HOP6),
                Action.set(HOP_HIGH, range.gatewayIp().high()),
                Action.set(HOP_LOW, range.gatewayIp().low()),
                Table.ON_LINK.call(),
                Action.set(MatchField.ETH_SRC, mac),
                Register.LABEL_MARK.set(mark)),
            Sizes.measure(outsideAddress.mtu()).toArray(Action[]::new)),
        Table.ON_LINK.rule(0, Packets.within(leaving, IPV6_DST, range.cidr()), hop(IPV6_DST)),
        Table.ON_LINK.rule(0, Packets.within(leaving, IPV6_DST, range.pool()), hop(IPV6_DST)));
  }
}
