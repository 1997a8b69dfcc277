package dev.tern.pipeline;

import dev.tern.model.IpAddress;
import dev.tern.model.SecurityGroup;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Rule;
import dev.tern.universal.UniversalRule;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A security group has rules only on the switches of its members. */
record GroupRecipe(SecurityGroup group) implements Recipe {
  @Override
  public List<UniversalRule> spanRules(List<Fact> facts) {
    return List.of();
  }

  @Override
  public Map<EncodedRule, Integer> enforcedRules() {
    Map<EncodedRule, Integer> rules = new LinkedHashMap<>();
    for (int entry = 0; entry < entries(); entry++) {
      for (Rule rule : SecurityGroups.allow(group, group.rules().get(entry))) {
        rules.putIfAbsent(rule.encode(), entry);
      }
    }
    GroupNeeds.rules(group, (rule, entry) -> rules.put(rule.encode(), entry));
    return rules;
  }

  @Override
  public int mostShared() {
    return 0;
  }

  @Override
  public int mostEnforced() {
    int rules = 0;

    for (SecurityGroup.Rule rule : group.rules()) {
      rules += RuleCensus.COUNTS.entry(rule.portMin(), rule.portMax());
    }
    return rules
        + GroupNeeds.count(group, IpAddress.Family.IPV4)
        + GroupNeeds.count(group, IpAddress.Family.IPV6);
  }

  @Override
  public int entries() {
    return group.rules().size();
  }
}
