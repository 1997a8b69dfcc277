package dev.tern.pipeline;

import static dev.tern.pipeline.core.Register.SUPPOSING;
import static dev.tern.pipeline.core.Register.WANTED;

import dev.tern.model.Cidr;
import dev.tern.model.IpAddress.Family;
import dev.tern.model.SecurityGroup;
import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Steps;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.Tracking;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;

/**
 * What is read only for the groups that have a use for it. A switch caches a flow for each value of
 * the {@link RemoteAddresses}, and of the source port of a new UDP flow, which is tried as a reply.
 * And the digits of {@link PortRanges} take look-ups. A group has at most two rules for those in
 * each family.
 */
final class GroupNeeds {
  /** Added to the priority of a rule that calls {@link Table#DIGITS}. */
  private static final int SPELLING = 1 << WANTED.slice().bits();

  /** The highest of a group's rules in {@link Table#GROUP}. */
  static final int PRIORITY = 1 + 2 * SPELLING;

  /** No part of the remote address is loaded for prefixes. */
  static final Match FIRST_TRY = Register.DIGIT.is(0);

  static final List<Action> TRY =
      List.of(Register.REMOTE_GROUP.set(0), Table.ALLOW.call(), Table.ADDRESSES.call());

  private static final Match SUPPOSED_REPLY = SUPPOSING.is(1).and(Register.INGRESS.is(1));

  private GroupNeeds() {}

  /** Such a datagram has port 0, until a group loads the real one. */
  static Rule supposingNoPort() {
    return Table.CHECK.rule(
        1,
        SUPPOSED_REPLY.and(Tracking.PLAIN).with(MatchField.IP_PROTO, Packets.UDP),
        Register.SERVICE_PORT.set(0),
        Table.GROUPS.call());
  }

  /** Hands over each rule, with the place of the first entry that needs it. */
  static void rules(SecurityGroup group, ObjIntConsumer<Rule> out) {
    for (Family family : Family.values()) {
      int prepared = first(group, family, GroupNeeds::needsPreparing);
      if (prepared >= 0) {
        out.accept(preparing(group, family), prepared);
      }
      int port = first(group, family, GroupNeeds::letsInUdpByPort);
      if (port >= 0) {
        out.accept(loadingPort(group, family), port);
      }
    }
  }

  /** How many of those rules the group has in a family. */
  static int count(SecurityGroup group, Family family) {
    return (first(group, family, GroupNeeds::needsPreparing) < 0 ? 0 : 1)
        + (first(group, family, GroupNeeds::letsInUdpByPort) < 0 ? 0 : 1);
  }

  private static int first(SecurityGroup group, Family family, Predicate<SecurityGroup.Rule> test) {
    for (int entry = 0; entry < group.rules().size(); entry++) {
      SecurityGroup.Rule rule = group.rules().get(entry);
      if (rule.family() == family && test.test(rule)) {
        return entry;
      }
    }
    return -1;
  }

  private static boolean needsPreparing(SecurityGroup.Rule rule) {
    return hasPrefix(rule) || PortRanges.needsDigits(rule.portMin(), rule.portMax());
  }

  private static boolean hasPrefix(SecurityGroup.Rule rule) {
    return rule.remoteCidr() != null && rule.remoteCidr().prefix() > 0;
  }

  private static boolean letsInUdpByPort(SecurityGroup.Rule rule) {
    return rule.direction() == SecurityGroup.Direction.INGRESS
        && rule.protocol().equals(SecurityGroup.Protocol.UDP)
        && !rule.allPorts();
  }

  /** It matches what the entries with prefixes or ranges have in common. */
  private static Rule preparing(SecurityGroup group, Family family) {
    List<Match> services = new ArrayList<>();
    int wanted = 0;
    boolean digits = false;
    for (SecurityGroup.Rule rule : group.rules()) {
      if (rule.family() == family && needsPreparing(rule)) {
        Cidr remote = rule.remoteCidr();
        wanted |= remote != null && hasPrefix(rule) ? RemoteAddresses.wanting(remote) : 0;
        digits |= PortRanges.needsDigits(rule.portMin(), rule.portMax());
        services.add(SecurityGroups.service(group, rule).and(ports(rule)));
      }
    }
    List<Action> actions = new ArrayList<>();
    if (digits) {
      actions.addAll(Steps.keeping(List.of(Table.DIGITS.call()), WANTED.slice()));
    }
    for (int left = wanted; left != 0; left &= left - 1) {
      actions.add(Action.set(WANTED.bits(Integer.numberOfTrailingZeros(left), 1), 1));
    }
    actions.addAll(TRY);
    Match match = services.stream().reduce(GroupNeeds::common).orElseThrow();
    // Rules with other actions get other keys, so that one can go while the other comes.
    return Table.GROUP.rule(1 + wanted + (digits ? SPELLING : 0), match.and(FIRST_TRY), actions);
  }

  /**
   * Ports keep trials that fail from loading an address. TCP is seldom on trial for ingress, so a
   * change of such an entry's port can leave the rule as it is.
   */
  private static Match ports(SecurityGroup.Rule rule) {
    return rule.direction() == SecurityGroup.Direction.INGRESS
            && rule.protocol().equals(SecurityGroup.Protocol.TCP)
        ? Match.ANY
        : PortRanges.around(rule.portMin(), rule.portMax());
  }

  /** It matches the leading bits that the entries' ports have in common. */
  private static Rule loadingPort(SecurityGroup group, Family family) {
    int min = SecurityGroup.Rule.LAST_PORT;
    int max = 0;
    for (SecurityGroup.Rule rule : group.rules()) {
      if (rule.family() == family && letsInUdpByPort(rule)) {
        min = Math.min(min, rule.portMin());
        max = Math.max(max, rule.portMax());
      }
    }
    // Port 0 stands for one that is not loaded.
    int mask = min == 0 ? 0 : PortRanges.commonBits(min, max);
    return Table.GROUP.rule(
        PRIORITY,
        SUPPOSED_REPLY
            .and(FIRST_TRY)
            .and(SecurityGroups.own(group, family))
            .and(family == Family.IPV6 ? Packets.IP6 : Packets.IP)
            .with(MatchField.IP_PROTO, Packets.UDP)
            .with(MatchField.UDP_SRC, min & mask, mask),
        Table.SERVICE.call(),
        SUPPOSING.set(0),
        Table.GROUP.call(),
        SUPPOSING.set(1));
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
