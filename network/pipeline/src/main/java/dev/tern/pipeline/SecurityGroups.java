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
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.Tracking;
import dev.tern.pipeline.core.Twins;
import java.util.ArrayList;
import java.util.List;

/**
 * Allow rules. They name groups and never members: a packet is tried once for each pair of a group
 * of its port and a group of the remote port, which {@link AddressBook} supplies. So a group's
 * rules do not change with its members, or with those of the groups that it refers to.
 *
 * <p>IPv6 is tried under a key with the top bit set, which no group has. So no rule allows both
 * families.
 */
final class SecurityGroups {
  static final Slice ICMP_TYPE = Register.SERVICE_PORT.bits(Byte.SIZE, Byte.SIZE);
  static final Slice ICMP_CODE = Register.SERVICE_PORT.lowBits(Byte.SIZE);

  /** Of {@link IcmpErrors} in {@link Table#CHECK}. */
  static final int ERROR_PRIORITY = 2;

  private static final Slice FOR_IPV6 = Register.GROUP.bits(Integer.SIZE - 1, 1);

  private SecurityGroups() {}

  static List<Rule> base() {
    Action allow = Register.ALLOWED.set(1);
    var rules =
        new ArrayList<>(
            List.of(
                Table.CHECK.rule(ERROR_PRIORITY + 1, Register.FILTERED.is(0), allow),
                Table.CHECK.rule(ERROR_PRIORITY + 1, Packets.IP.with(Fragment.LATER), allow),
                GroupNeeds.supposingNoPort(),
                Table.CHECK.rule(Match.ANY, Table.SERVICE.call(), Table.GROUPS.call()),
                service(0, MatchField.CT_TP_DST),
                service(1, MatchField.CT_TP_SRC),
                Table.SERVICE.rule(
                    1,
                    Tracking.VALID.and(Register.PROTOCOL.is(Packets.ICMP)),
                    Action.move(MatchField.CT_TP_SRC.slice(0, Byte.SIZE), ICMP_TYPE),
                    Action.move(MatchField.CT_TP_DST.slice(0, Byte.SIZE), ICMP_CODE)),
                Table.GROUP.rule(Match.ANY, Register.REMOTE_GROUP.set(0), Table.ALLOW.call()),
                Table.GROUP.rule(1, GroupNeeds.FIRST_TRY, GroupNeeds.TRY)));
    Match related = Packets.IP6.withCtState(CtState.RELATED, 0);
    Match error = Twins.twin(Tracking.VALID).withCtState(CtState.RELATED | CtState.REPLY, 0);
    rules.add(Table.GROUP.rule(GroupNeeds.PRIORITY + 5, Register.ALLOWED.is(1)));
    rules.add(asIpv6(0, Packets.IP6, List.of()));
    rules.add(asIpv6(1, related.and(Register.INBOUND.is(0)), MatchField.IPV6_DST));
    rules.add(asIpv6(1, related.and(Register.INBOUND.is(1)), MatchField.IPV6_SRC));
    rules.add(asIpv6(2, error.and(Register.FIRST_INBOUND.is(0)), MatchField.CT_IPV6_DST));
    rules.add(asIpv6(2, error.and(Register.FIRST_INBOUND.is(1)), MatchField.CT_IPV6_SRC));
    rules.add(asIpv6(3, IcmpErrors.READ, List.of()));
    for (int ingress = 0; ingress <= 1; ingress++) {
      Match opener = Register.INGRESS.is(ingress).and(Register.INBOUND.is(ingress));
      Match server = Register.INGRESS.is(ingress).and(Register.INBOUND.is(1 - ingress));
      rules.add(inHeader(opener, Packets.TCP, MatchField.TCP_DST));
      rules.add(inHeader(server, Packets.TCP, MatchField.TCP_SRC));
      rules.add(inHeader(opener, Packets.UDP, MatchField.UDP_DST));
      rules.add(inHeader(server, Packets.UDP, MatchField.UDP_SRC));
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
        GroupNeeds.PRIORITY + 1 + rank,
        match.with(FOR_IPV6, 0),
        load,
        Action.set(FOR_IPV6, 1),
        Table.GROUP.call());
  }

  private static Rule service(int reversed, MatchField port) {
    return Table.SERVICE.rule(
        Tracking.VALID.and(Register.REVERSED.is(reversed)), Register.SERVICE_PORT.copyFrom(port));
  }

  private static Rule inHeader(Match sender, int protocol, MatchField port) {
    return Table.SERVICE.rule(
        2,
        Tracking.PLAIN.with(MatchField.IP_PROTO, protocol).and(sender),
        Register.SERVICE_PORT.copyFrom(port));
  }

  static Rule membership(Port port, int seat) {
    List<Action> actions = new ArrayList<>(2 * port.securityGroups().size() + 1);
    for (int group : port.securityGroups()) {
      actions.add(Register.GROUP.set(group));
      actions.add(Table.GROUP.call());
    }
    actions.add(Table.FURTHER.call());
    return new Rule(Table.GROUPS.id(), 0, Register.SEAT.is(seat), actions);
  }

  /** One rule of a group. All allow rules have the same action, so they may overlap freely. */
  static List<Rule> allow(SecurityGroup group, SecurityGroup.Rule rule) {
    Match match = service(group, rule);
    Cidr remote = rule.remoteCidr();
    if (remote != null) {
      match = match.and(RemoteAddresses.within(remote));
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

  static Match own(SecurityGroup group, IpAddress.Family family) {
    return Register.GROUP.is(group.key() | (family == IpAddress.Family.IPV6 ? FOR_IPV6.mask() : 0));
  }

  /** What a rule asks for, apart from ports and the remote end. */
  static Match service(SecurityGroup group, SecurityGroup.Rule rule) {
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
}
