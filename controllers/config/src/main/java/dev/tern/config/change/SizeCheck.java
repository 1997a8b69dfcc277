package dev.tern.config.change;

import dev.tern.config.field.Limits;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.NetworkSchema;
import dev.tern.config.store.Draft;
import dev.tern.config.store.RuleEstimate;
import dev.tern.config.store.Store;
import dev.tern.config.store.TenantResources;
import dev.tern.config.table.SmallMap;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Tenant;
import dev.tern.node.Feature;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Holds a change's end state to quotas and limits. Only growth is refused, so a tenant whose quota
 * was lowered can still edit and shrink.
 */
final class SizeCheck {
  private final Store store;
  private final Collection<Draft> drafts;
  private final int level;

  /** The tenants that the change makes. They may start above their quota, as their export may. */
  private final SmallMap founded = new SmallMap();

  private final SmallMap checked = new SmallMap();

  /** How many switches each tenant that had floods was on before the change. */
  private final SmallMap spans = new SmallMap();

  /** Whether the change writes an external network, which may move tenants to other gateways. */
  private boolean movesGateways;

  /** Made before the store is touched. */
  SizeCheck(Store store, Collection<Draft> drafts, int level) {
    this.store = store;
    this.drafts = drafts;
    this.level = level;
    String last = "";
    for (Draft draft : drafts) {
      movesGateways |= draft.name.kind() == Kind.EXTERNAL_NETWORK;
      if (draft.name.kind().inTenant() && !draft.name.tenant().equals(last)) {
        last = draft.name.tenant();
        TenantResources holdings = store.holdings(store.keyOf(ResourceName.ofTenant(last)));
        if (holdings.estimate().floods()) {
          spans.put(holdings.key, holdings.estimate().switches());
        }
      }
      if (isNew(draft)) {
        draft.countBefore = store.countAround(draft.name);
        if (draft.name.kind() == Kind.TENANT && Feature.NEW_TENANTS_COUNTED.at(level)) {
          founded.put(draft.key, 0);
        }
      }
    }
  }

  void check(Access access) {
    for (Draft draft : drafts) {
      Resource resource = draft.after;
      if (resource != null) {
        try {
          if (isNew(draft)) {
            checkCount(draft, resource, store.count(resource.tenant(), resource.kind()));
          }
          if (resource instanceof Port port) {
            checkFloods(port, draft.continued());
          } else if (Feature.FLOODS_LIMITED_BY_GROWTH.at(level)
              && !resource.bindings().isEmpty()
              && (draft.writtenBy >= 0 || !movesGateways)) {
            checkGateway(resource, draft.continued());
          }
          if (resource.kind().inTenant() && !checked.containsKey(resource.tenant())) {
            checked.put(resource.tenant(), 0);
            RuleEstimate estimate = store.holdings(resource.tenant()).estimate();
            checkRules(estimate, access);
            checkEachSwitch(resource.tenant(), estimate);
            checkLaterRules(resource.tenant(), estimate);
          }
        } catch (Refusal refusal) {
          throw draft.blame(refusal);
        }
      }
    }
  }

  /** Takes the count so far of the security group rules that a change puts on switches. */
  static void checkFiltersPlaced(long count) {
    if (count > Limits.PLACED_FILTERS_PER_CHANGE) {
      throw new Refusal(
          Code.TOO_LARGE,
          "the change would put too many security group rules on switches; split it or use fewer rules");
    }
  }

  /** A tenant is not told the count, which shows how many switches it is on. */
  static void checkRewritten(long rules, long limit, Access access) {
    if (rules > limit) {
      throw new Refusal(
          Code.TOO_LARGE,
          "the change "
              + (access.isOperator()
                  ? "counts as rewriting " + rules + " rules, and the limit is " + limit
                  : "would rewrite too many rules")
              + "; split it, and wait until each part is installed. To move or delete a large"
              + (access.isOperator() ? " subnet, tenant or switch" : " subnet or tenant")
              + ", first move or delete its ports, some at a time");
    }
  }

  private void checkCount(Draft draft, Resource resource, int count) {
    Kind kind = resource.kind();
    if (count > kind.limit(level)) {
      throw new Refusal(
          Code.TOO_LARGE, having(draft, count) + ", and the limit is " + kind.limit(level));
    }
    if (store.find(Kind.TENANT, resource.tenant()) instanceof Tenant tenant
        && count > tenant.quota().of(kind)
        && count > draft.countBefore
        && !founded.containsKey(tenant.key())) {
      throw new Refusal(
          Code.QUOTA, having(draft, count) + ", and its quota is " + tenant.quota().of(kind));
    }
  }

  /** A tenant is not told the total, which shows how many switches it is on. */
  private void checkRules(RuleEstimate estimate, Access access) {
    boolean older = !Feature.LARGE_TENANTS.at(level);
    long onASwitch = older ? estimate.perSwitch() : estimate.toJoin();
    long mostOnASwitch =
        older ? Limits.OLDER_DISTINCT_RULES_PER_TENANT : Limits.RULES_TO_JOIN_A_TENANT;
    if (onASwitch > mostOnASwitch) {
      throw tooManyRules(onASwitch + " rules on a switch, and the limit is " + mostOnASwitch);
    }
    long distinct =
        Feature.RULE_LIMIT_FOR_EACH_SWITCH.at(level)
            ? estimate.perSwitchAtRest()
            : estimate.perSwitch();
    if (distinct > Limits.DISTINCT_RULES_PER_TENANT) {
      throw tooManyRules(
          distinct + " distinct rules, and the limit is " + Limits.DISTINCT_RULES_PER_TENANT);
    }
    if (estimate.placedFilters() > Limits.PLACED_FILTERS_PER_TENANT) {
      throw tooManyRules(
          access.isOperator()
              ? estimate.placedFilters()
                  + " security group rules on all its switches, and the limit is "
                  + Limits.PLACED_FILTERS_PER_TENANT
              : "too many rules");
    }
    long mostInAll = older ? Limits.OLDER_RULES_PER_TENANT : Limits.RULES_PER_TENANT;
    if (estimate.inAll() > mostInAll) {
      throw tooManyRules(
          access.isOperator()
              ? estimate.inAll() + " rules on all its switches, and the limit is " + mostInAll
              : "too many rules");
    }
  }

  private void checkEachSwitch(int tenant, RuleEstimate estimate) {
    if (Feature.RULE_LIMIT_FOR_EACH_SWITCH.at(level)) {
      IntList full = estimate.switchesAbove(Limits.RULES_TO_JOIN_A_TENANT - estimate.laterToJoin());
      if (!full.isEmpty() && full.intStream().anyMatch(new RuleGrowth(tenant, drafts)::addsTo)) {
        throw tooManyRules("more than " + Limits.RULES_TO_JOIN_A_TENANT + " rules on a switch");
      }
    }
  }

  /** A tenant that only these take above a limit can be edited, but cannot grow. */
  private void checkLaterRules(int tenant, RuleEstimate estimate) {
    boolean above =
        estimate.toJoin() + estimate.laterToJoin() > Limits.RULES_TO_JOIN_A_TENANT
            || estimate.perSwitchAtRest() + estimate.laterPerSwitchAtRest()
                > Limits.DISTINCT_RULES_PER_TENANT
            || estimate.placedFilters() + estimate.laterPlacedFilters()
                > Limits.PLACED_FILTERS_PER_TENANT
            || estimate.inAll() + estimate.laterInAll() > Limits.RULES_PER_TENANT;
    if (above && Feature.LATER_RULES_COUNTED.at(level) && new RuleGrowth(tenant, drafts).adds()) {
      throw tooManyRules("too many rules");
    }
  }

  private void checkFloods(Port port, @Nullable Resource before) {
    RuleEstimate estimate = store.holdings(port.tenant()).estimate();
    if (!estimate.floods()) {
      return;
    }
    boolean listens = port.link().listens();
    for (Port.Binding at : port.bindings()) {
      boolean comes =
          !(before instanceof Port old
              && (old.link().listens() || !listens)
              && old.bindings().stream().anyMatch(had -> had.switchKey() == at.switchKey()));
      if (comes) {
        checkSpan(port.tenant(), estimate);
      }
      if (comes
          && listens
          && estimate.listenersOn(at.switchKey()) > Limits.PORTS_ON_A_SWITCH_WITH_FLOODS) {
        throw tooWideToFlood(
            "have at most " + Limits.PORTS_ON_A_SWITCH_WITH_FLOODS + " such ports on one switch");
      }
    }
  }

  private void checkGateway(Resource resource, @Nullable Resource before) {
    RuleEstimate estimate = store.holdings(resource.tenant()).estimate();
    if (estimate.floods()
        && (before == null
            || before.bindings().isEmpty()
            || before.bindings().getFirst().switchKey()
                != resource.bindings().getFirst().switchKey())) {
      checkSpan(resource.tenant(), estimate);
    }
  }

  /** A failover may have taken the tenant past the limit. It may then do all but spread further. */
  private void checkSpan(int tenant, RuleEstimate estimate) {
    int had = Feature.FLOODS_LIMITED_BY_GROWTH.at(level) ? spans.getOrDefault(tenant, 0) : 0;
    if (estimate.switches() > Math.max(had, Limits.SWITCHES_WITH_FLOODS)) {
      throw tooWideToFlood("be on at most " + Limits.SWITCHES_WITH_FLOODS + " switches");
    }
  }

  private static Refusal tooWideToFlood(String limit) {
    return new Refusal(
            Code.TOO_LARGE,
            "a tenant with broadcast, or with a port that has no anti-spoofing, may " + limit)
        .in(NetworkSchema.BROADCAST);
  }

  private static Refusal tooManyRules(String howMany) {
    return new Refusal(Code.TOO_LARGE, "the tenant could need " + howMany);
  }

  private static String having(Draft draft, int count) {
    Kind kind = draft.name.kind();
    return (kind.inTenant() ? "tenant " + draft.name.tenant() : "the cluster")
        + " would have "
        + count
        + " "
        + kind.collection().replace('-', ' ');
  }

  private static boolean isNew(Draft draft) {
    return draft.live && draft.before == null;
  }
}
