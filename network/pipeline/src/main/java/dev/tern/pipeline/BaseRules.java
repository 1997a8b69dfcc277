package dev.tern.pipeline;

import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import dev.tern.universal.ChassisRecord.BaseRule;
import dev.tern.universal.SwitchFeature;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Which switches hold which of {@link Pipeline#BASE}. A rule belongs to a {@link SwitchFeature} if
 * no packet could get anywhere by it without a tenant's rule of that feature.
 */
public final class BaseRules {
  private static final Set<Table> OF_GATEWAYS =
      EnumSet.of(
          Table.TRANSLATE,
          Table.TRANSLATED,
          Table.UPLINK,
          Table.DEPART,
          Table.INWARD,
          Table.SOURCE,
          Table.SENDER,
          Table.ORPHAN,
          Table.BEHIND,
          Table.PORTLESS,
          Table.REPIN,
          Table.SUCCESSOR,
          Table.FIRST_TO_LEAVE);

  /** Other tables keep their rules for what a deleted balancer leaves behind. */
  private static final Set<Table> OF_BALANCERS = EnumSet.range(Table.PINNED, Table.DISOWN);

  static {
    OF_BALANCERS.removeAll(List.of(Table.REPIN, Table.MARKED));
  }

  private static final Set<Rule.Key> OF_FLOODS =
      Pipeline.FOR_FLOODS.stream().map(Rule::key).collect(Collectors.toSet());

  public static final List<BaseRule> ALL =
      Pipeline.BASE.stream()
          .map(rule -> Objects.requireNonNull(rule.on(0)))
          .map(rule -> new BaseRule(features(rule.decode().orElseThrow()), rule))
          .toList();

  private BaseRules() {}

  /** Those of a switch that uses this set of features. */
  public static List<EncodedRule> forFeatures(int features) {
    return ALL.stream()
        .filter(each -> SwitchFeature.includes(features, each.features()))
        .map(BaseRule::rule)
        .toList();
  }

  /** Those of a switch with these rules of tenants. */
  public static List<EncodedRule> beside(Collection<EncodedRule> rules) {
    return forFeatures(SwitchFeature.inUse(rules.stream().mapToLong(SwitchFeature::uses).sum()));
  }

  private static int features(Rule rule) {
    Table table = Table.withId(rule.table());
    Match match = rule.match();
    boolean ipv6 = match.value(MatchField.ETH_TYPE) == Packets.ETH_TYPE_IP6;
    boolean gateway =
        OF_GATEWAYS.contains(table)
            || (table == Table.ENTRANCE
                && match.value(MatchField.ETH_TYPE) == Packets.ETH_TYPE_ARP
                && rule.priority() == 0)
            || requires(match, Register.TRANSLATING)
            || requires(match, Register.LEAVING);
    return (ipv6 ? SwitchFeature.IPV6.bit() : 0)
        | (gateway ? SwitchFeature.GATEWAY.bit() : 0)
        | (OF_FLOODS.contains(rule.key()) ? SwitchFeature.FLOODS.bit() : 0)
        | (OF_BALANCERS.contains(table) ? SwitchFeature.BALANCERS.bit() : 0);
  }

  private static boolean requires(Match match, Register flag) {
    return (match.value(flag.slice().field()) & flag.slice().mask()) != 0;
  }
}
