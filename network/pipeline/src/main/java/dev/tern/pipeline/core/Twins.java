package dev.tern.pipeline.core;

import dev.tern.openflow.Action;
import dev.tern.openflow.CtState;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes the base rules of IPv6 from those of IPv4. A twin loads one of the {@link Aliases} where
 * its original loads an address, and translates nothing. A rule that uses an address in any other
 * way needs a twin that is written out beside it.
 *
 * @param alias loads {@link Register#ADDRESS} for a field
 */
public record Twins(Function<MatchField, List<Action>> alias) {
  public static final Twins AT_A_PORT = new Twins(Aliases::onNetwork);
  public static final Twins AT_A_GATEWAY = new Twins(Aliases::behindRouter);

  private static final Map<MatchField, MatchField> ADDRESSES =
      Map.of(
          MatchField.IP_SRC, MatchField.IPV6_SRC,
          MatchField.IP_DST, MatchField.IPV6_DST,
          MatchField.CT_NW_SRC, MatchField.CT_IPV6_SRC,
          MatchField.CT_NW_DST, MatchField.CT_IPV6_DST);

  /** Open vSwitch allows these only in a rule that matches a family. */
  private static final Set<MatchField> OF_IP =
      EnumSet.range(MatchField.IP_SRC, MatchField.CT_TP_DST);

  /**
   * The rules, and a twin for each that matches IPv4 and has none among them. One that uses nothing
   * of IP serves both families instead, so ARP must not come its way.
   */
  public List<Rule> both(List<Rule> rules) {
    Set<Rule.Key> given = rules.stream().map(Rule::key).collect(Collectors.toSet());
    List<Rule> all = new ArrayList<>();
    for (Rule rule : rules) {
      if (rule.match().value(MatchField.ETH_TYPE) != Packets.ETH_TYPE_IP) {
        all.add(rule);
      } else if (rule.match().terms().stream().noneMatch(term -> OF_IP.contains(term.field()))
          && !needsIp(rule.actions())) {
        all.add(
            new Rule(rule.table(), rule.priority(), withNoFamily(rule.match()), rule.actions()));
      } else {
        all.add(rule);
        Match match = twin(rule.match());
        if (!given.contains(new Rule.Key(rule.table(), rule.priority(), match))) {
          all.add(new Rule(rule.table(), rule.priority(), match, twin(rule.actions())));
        }
      }
    }
    return all;
  }

  private static boolean needsIp(List<Action> actions) {
    return actions.stream()
        .anyMatch(
            action ->
                switch (action) {
                  case Action.Move(Slice from, Slice to) ->
                      OF_IP.contains(from.field()) || OF_IP.contains(to.field());
                  case Action.SetField set -> OF_IP.contains(set.field());
                  case Action.Resubmit _ -> false;
                  default -> true;
                });
  }

  private static Match withNoFamily(Match match) {
    return match.terms().stream()
        .filter(term -> term.field() != MatchField.ETH_TYPE)
        .reduce(Match.ANY, Match::with, Match::and);
  }

  public static Match twin(Match match) {
    Match twin = Match.ANY;
    for (Match.Term term : match.terms()) {
      long mask =
          term.field() == MatchField.CT_STATE
              ? term.mask() & ~CtState.DESTINATION_NAT
              : term.mask();
      twin = twin.with(neutral(term.field()), value(term), mask);
    }
    return twin;
  }

  private static long value(Match.Term term) {
    Slice protocol = Register.PROTOCOL.slice();
    if (term.field() == protocol.field()
        && (term.value() & protocol.mask()) == protocol.place(Packets.ICMP)) {
      return term.value() ^ protocol.place(Packets.ICMP ^ Packets.ICMP6);
    }
    return switch (term.field()) {
      case ETH_TYPE -> Packets.ETH_TYPE_IP6;
      case IP_PROTO, CT_NW_PROTO -> term.value() == Packets.ICMP ? Packets.ICMP6 : term.value();
      default -> term.value();
    };
  }

  private List<Action> twin(List<Action> actions) {
    return actions.stream().flatMap(action -> twin(action).stream()).toList();
  }

  private List<Action> twin(Action action) {
    return switch (action) {
      case Action.Move(Slice from, Slice to)
          when ADDRESSES.containsKey(from.field()) && to.equals(Register.ADDRESS.slice()) ->
          alias.apply(ADDRESSES.get(from.field()));
      case Action.Move(Slice from, Slice to) -> unchanged(action, from.field(), to.field());
      case Action.SetField set -> unchanged(action, set.field());
      case Action.Clone(List<Action> nested) -> List.of(new Action.Clone(twin(nested)));
      case Action.Ct ct ->
          List.of(
              new Action.Ct(
                  ct.commit(), ct.force(), ct.zoneField(), ct.zone(), ct.table(), twin(ct.exec())));
      case Action.Nat _ -> List.of();
      default -> List.of(action);
    };
  }

  private static List<Action> unchanged(Action action, MatchField... used) {
    Stream.of(used).forEach(Twins::neutral);
    return List.of(action);
  }

  private static MatchField neutral(MatchField field) {
    if (ADDRESSES.containsKey(field)
        || field == MatchField.ICMP_TYPE
        || field == MatchField.ICMP_CODE) {
      throw new IllegalArgumentException("write out the twin of the rule that uses " + field);
    }
    return field;
  }
}
