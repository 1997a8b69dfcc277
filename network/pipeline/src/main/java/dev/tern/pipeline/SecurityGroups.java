package dev.tern.pipeline;

import dev.tern.model.Cidr;
import dev.tern.model.IpAddress;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.SecurityGroup;
import dev.tern.openflow.Action;
import dev.tern.openflow.CtState;
import dev.tern.openflow.Fragment;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import dev.tern.pipeline.core.Aliases;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Steps;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.Tracking;
import dev.tern.pipeline.core.Twins;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Allow rules. They name groups and never members: a packet is tried once for each pair of a group
 * of its port and a group of the remote port, which {@link AddressBook} supplies. So a group's
 * rules do not change with its members, or with those of the groups that it refers to.
 *
 * <p>IPv6 is tried under a key with the top bit set, which no group has. So no rule allows both
 * families.
 */
final class SecurityGroups {
  /**
   * The trial of each new UDP flow as a reply. Reading its source port would cost the switch a
   * cache miss for every flow, so that is left to the groups that have a use for it.
   */
  private static final Match SUPPOSED_DATAGRAM =
      Register.SUPPOSING.is(1).and(Register.INGRESS.is(1)).and(Register.PROTOCOL.is(Packets.UDP));

  static final Slice ICMP_TYPE = Register.SERVICE_PORT.bits(Byte.SIZE, Byte.SIZE);
  static final Slice ICMP_CODE = Register.SERVICE_PORT.lowBits(Byte.SIZE);

  /** Of {@link IcmpErrors} in {@link Table#CHECK}. */
  static final int ERROR_PRIORITY = 2;

  /** What a group may have once for IPv6, besides the rules of its entries. */
  static final int MOST_PER_GROUP6 = 1;

  private static final Slice FOR_IPV6 = Register.GROUP.bits(Integer.SIZE - 1, 1);

  /** In {@link Table#GROUP}. */
  private static final int ABOVE_GROUPS = 2 * (RemoteAddresses.PARTS + 1);

  private static final List<Action> TRY =
      List.of(Register.REMOTE_GROUP.set(0), Table.ALLOW.call(), Table.ADDRESSES.call());

  private SecurityGroups() {}

  static List<Rule> base() {
    Action allow = Register.ALLOWED.set(1);
    var rules =
        new ArrayList<>(
            List.of(
                Table.CHECK.rule(ERROR_PRIORITY + 1, Register.FILTERED.is(0), allow),
                Table.CHECK.rule(ERROR_PRIORITY + 1, Packets.IP.with(Fragment.LATER), allow),
                Table.CHECK.rule(1, SUPPOSED_DATAGRAM, Table.GROUPS.call()),
                Table.CHECK.rule(Match.ANY, Table.SERVICE.call(), Table.GROUPS.call()),
                Table.SUPPOSED.rule(SUPPOSED_DATAGRAM, Table.SERVICE.call()),
                service(0, MatchField.CT_TP_DST),
                service(1, MatchField.CT_TP_SRC),
                Table.SERVICE.rule(
                    1,
                    Tracking.VALID.and(Register.PROTOCOL.is(Packets.ICMP)),
                    Action.move(MatchField.CT_TP_SRC.slice(0, Byte.SIZE), ICMP_TYPE),
                    Action.move(MatchField.CT_TP_DST.slice(0, Byte.SIZE), ICMP_CODE)),
                Table.GROUP.rule(0, Match.ANY, TRY)));
    Match related = Packets.IP6.withCtState(CtState.RELATED, 0);
    Match error = Twins.twin(Tracking.VALID).withCtState(CtState.RELATED | CtState.REPLY, 0);
    rules.add(asIpv6(0, Packets.IP6, List.of()));
    rules.add(asIpv6(1, related.and(Register.INBOUND.is(0)), MatchField.IPV6_DST));
    rules.add(asIpv6(1, related.and(Register.INBOUND.is(1)), MatchField.IPV6_SRC));
    rules.add(asIpv6(2, error.and(Register.FIRST_INBOUND.is(0)), MatchField.CT_IPV6_DST));
    rules.add(asIpv6(2, error.and(Register.FIRST_INBOUND.is(1)), MatchField.CT_IPV6_SRC));
    rules.add(asIpv6(3, IcmpErrors.READ, List.of()));
    for (int ingress = 0; ingress <= 1; ingress++) {
      for (int firstInbound = 0; firstInbound <= 1; firstInbound++) {
        rules.add(
            Table.JUDGE.rule(
                Register.INGRESS.is(ingress).and(Register.FIRST_INBOUND.is(firstInbound)),
                Register.REVERSED.set(ingress ^ firstInbound),
                Register.NOTED.copyFrom(IcmpErrors.notedFor(ingress ^ firstInbound)),
                Register.ALLOWED.set(0),
                Table.CHECK.call()));
      }
    }
    return rules;
  }

  private static Rule asIpv6(int rank, Match match, MatchField remote) {
    return asIpv6(rank, match, Aliases.load(remote));
  }

  private static Rule asIpv6(int rank, Match match, List<Action> load) {
    return Table.GROUP.rule(
        ABOVE_GROUPS + rank,
        match.with(FOR_IPV6, 0),
        load,
        Action.set(FOR_IPV6, 1),
        Table.GROUP.call());
  }

  private static Rule service(int reversed, MatchField port) {
    return Table.SERVICE.rule(
        Tracking.VALID.and(Register.REVERSED.is(reversed)),
        Register.SERVICE_PORT.copyFrom(port),
        Table.DIGITS.call());
  }

  static Rule membership(Port port, int seat) {
    List<Action> actions = new ArrayList<>(2 * port.securityGroups().size());
    for (int group : port.securityGroups()) {
      actions.add(Register.GROUP.set(group));
      actions.add(Table.GROUP.call());
    }
    return new Rule(Table.GROUPS.id(), 0, Register.SEAT.is(seat), actions);
  }

  /** One rule of a group. All allow rules have the same action, so they may overlap freely. */
  static List<Rule> allow(SecurityGroup group, SecurityGroup.Rule rule) {
    Match match = service(group, rule);
    Cidr remote = rule.remoteCidr();
    if (remote != null) {
      match =
          rule.family() == IpAddress.Family.IPV6
              ? match.and(Aliases.loadedWithin(remote))
              : Packets.within(match, Register.ADDRESS.slice().field(), remote);
    }
    if (rule.remoteGroup() != Resource.NO_KEY) {
      match = match.and(Register.REMOTE_GROUP.is(rule.remoteGroup()));
    }
    List<Rule> rules = new ArrayList<>(1);
    for (Match ports : PortRanges.cover(rule.portMin(), rule.portMax())) {
      rules.add(Table.ALLOW.rule(match.and(ports), Register.ALLOWED.set(1)));
    }
    return rules;
  }

  private static Match own(SecurityGroup group, IpAddress.Family family) {
    return Register.GROUP.is(group.key() | (family == IpAddress.Family.IPV6 ? FOR_IPV6.mask() : 0));
  }

  /** What a rule asks for, apart from ports and the remote end. */
  private static Match service(SecurityGroup group, SecurityGroup.Rule rule) {
    boolean ingress = rule.direction() == SecurityGroup.Direction.INGRESS;
    boolean ipv6 = rule.family() == IpAddress.Family.IPV6;
    Match match = own(group, rule.family()).and(Register.INGRESS.is(ingress ? 1 : 0));
    if (!rule.protocol().equals(SecurityGroup.Protocol.ANY)) {
      boolean icmp6 = ipv6 && rule.protocol().equals(SecurityGroup.Protocol.ICMP);
      match = match.and(Register.PROTOCOL.is(icmp6 ? Packets.ICMP6 : rule.protocol().number()));
    }
    if (rule.icmpType() != SecurityGroup.Rule.ALL) {
      match = match.with(ICMP_TYPE, rule.icmpType());
    }
    if (rule.icmpCode() != SecurityGroup.Rule.ALL) {
      match = match.with(ICMP_CODE, rule.icmpCode());
    }
    if (!ingress && rule.portMin() == 0 && !rule.allPorts()) {
      match =
          match.and(Register.SUPPOSING.is(0)); // A reply is tried as a first packet with no port.
    }
    return match;
  }

  /**
   * The one rule that loads what the group's entries of a family need beyond the usual: the port of
   * a supposed datagram, or the remote address. It matches what those entries have in common, so
   * that a prefix for one service costs the clients of another nothing.
   */
  static Optional<Loading> loading(SecurityGroup group, IpAddress.Family family) {
    List<Match> needs = new ArrayList<>();
    int first = -1;
    boolean port = false;
    int parts = 0;
    for (int entry = 0; entry < group.rules().size(); entry++) {
      SecurityGroup.Rule rule = group.rules().get(entry);
      if (rule.family() != family) {
        continue;
      }
      if (!port && letsInUdpByPort(rule)) {
        port = true;
        needs.add(SUPPOSED_DATAGRAM.and(own(group, family)));
      }
      Cidr remote = rule.remoteCidr();
      if (remote != null && remote.prefix() > 0) {
        parts = Math.max(parts, RemoteAddresses.partsFor(remote));
        Match service = service(group, rule);
        PortRanges.cover(rule.portMin(), rule.portMax())
            .forEach(ports -> needs.add(service.and(ports)));
      }
      if (first < 0 && !needs.isEmpty()) {
        first = entry;
      }
    }
    List<Action> actions = new ArrayList<>(port ? List.of(Table.SUPPOSED.call()) : List.of());
    actions.addAll(
        parts == 0
            ? TRY
            : Steps.keeping(
                Steps.of(RemoteAddresses.load(parts), TRY.toArray(Action[]::new)),
                Register.ADDRESS.slice()));
    // Rules with other actions get other keys, so that one can go while the other comes.
    int priority = 2 * parts + (port ? 1 : 0);
    int entry = first;
    return needs.stream()
        .reduce(SecurityGroups::common)
        .map(match -> new Loading(Table.GROUP.rule(priority, match, actions), entry));
  }

  /**
   * @param entry the place of the first entry that needs the rule
   */
  record Loading(Rule rule, int entry) {}

  private static boolean letsInUdpByPort(SecurityGroup.Rule rule) {
    return rule.direction() == SecurityGroup.Direction.INGRESS
        && rule.protocol().equals(SecurityGroup.Protocol.UDP)
        && !rule.allPorts();
  }

  /** The bits of registers on which both agree. */
  private static Match common(Match one, Match other) {
    Match common = Match.ANY;
    for (Match.Term term : one.terms()) {
      Match.Term theirs = other.term(term.field());
      if (theirs != null) {
        long mask = term.mask() & theirs.mask() & ~(term.value() ^ theirs.value());
        common = common.with(term.field(), term.value() & mask, mask);
      }
    }
    return common;
  }
}
