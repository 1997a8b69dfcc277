package dev.tern.pipeline;

import dev.tern.model.Kind;
import dev.tern.model.LoadBalancer;
import dev.tern.model.LoadBalancer.Member;
import dev.tern.model.Port;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.SubnetRecipe.Segment;
import dev.tern.pipeline.balancer.Balancing;
import dev.tern.pipeline.core.Aliases;
import dev.tern.pipeline.core.Table;
import dev.tern.universal.UniversalRule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A balancer's address and its choice are on the whole span, and the way back with each member.
 *
 * @param omitted the members whose ways back it leaves out
 */
record LoadBalancerRecipe(LoadBalancer balancer, Set<Member> omitted) implements Recipe {
  LoadBalancerRecipe(LoadBalancer balancer) {
    this(balancer, Set.of());
  }

  /** The ways back are nearly all of its rules, and none depends on a fact or on another member. */
  @Override
  public Recipe apartFrom(Recipe other) {
    if (other instanceof LoadBalancerRecipe(LoadBalancer that, _)
        && that.enabled() == balancer.enabled()
        && that.address().equals(balancer.address())
        && that.listeners().equals(balancer.listeners())) {
      Set<Member> same = new HashSet<>(balancer.members());
      same.retainAll(new HashSet<>(that.members()));
      return new LoadBalancerRecipe(balancer, same);
    }
    return this;
  }

  @Override
  public List<Source> reads() {
    return Stream.concat(
            Stream.of(balancer.address()), balancer.members().stream().map(Member::end))
        .map(end -> new Source(Kind.SUBNET, end.subnet()))
        .distinct()
        .toList();
  }

  @Override
  public List<Site> sites() {
    return seats().map(seat -> new Site(seat.switchKey(), List.of(), false)).distinct().toList();
  }

  /** Balancers that share an address each have its rules, at the priority of their place. */
  @Override
  public List<UniversalRule> spanRules(List<Fact> facts) {
    if (!balancer.enabled()) {
      return List.of();
    }
    int network = ((Segment) facts.getFirst()).network();
    LoadBalancer.End own = balancer.address();
    List<Rule> rules = new ArrayList<>();
    rules.add(
        Table.ADDRESSES.rule(
            AddressBook.OWN_PRIORITY,
            AddressBook.address(network, own.ip()),
            AddressBook.offering(
                AddressBook.identify(own.port(), Balancing.MAC), balancer.securityGroups()),
            Table.PINNED.call()));
    if (own.ip6() != null) {
      rules.add(Aliases.of(network, own.ip6(), own.ip()));
    }
    rules.replaceAll(
        rule ->
            new Rule(rule.table(), rule.priority() + own.place(), rule.match(), rule.actions()));

    return Pipeline.shared(
        balancer.tenant(), Stream.concat(rules.stream(), Balancing.choice(balancer, network)));
  }

  @Override
  public List<UniversalRule> localRules(Site site, List<Fact> facts) {
    List<Rule> rules = new ArrayList<>();
    List<Source> subnets = reads();
    for (Member member : balancer.members()) {
      for (Port.Binding seat : member.seats()) {
        if (balancer.enabled() && seat.switchKey() == site.switchKey()) {
          if (!omitted.contains(member)) {
            rules.addAll(Balancing.wayBack(balancer, member, seat));
          }
          Fact subnet = facts.get(subnets.indexOf(new Source(Kind.SUBNET, member.end().subnet())));
          rules.addAll(HealthChecks.of(balancer, member, seat, (Segment) subnet));
        }
      }
    }
    return Pipeline.local(balancer.tenant(), site, rules);
  }

  @Override
  public int mostShared() {
    return families() * (2 + balancer.listeners().size() + balancer.members().size());
  }

  @Override
  public int mostLocal() {
    int check = balancer.check() == null ? 0 : HealthChecks.PER_MEMBER;
    int wayBack = 1 + 2 * families() + 2 * families() * balancer.listeners().size();
    Map<Integer, Integer> bySwitch = new HashMap<>();
    for (Member member : balancer.members()) {
      int rules = check + (omitted.contains(member) ? 0 : wayBack);
      member.seats().forEach(seat -> bySwitch.merge(seat.switchKey(), rules, Integer::sum));
    }
    return bySwitch.values().stream().reduce(0, Math::max);
  }

  private Stream<Port.Binding> seats() {
    return balancer.members().stream().flatMap(member -> member.seats().stream());
  }

  private int families() {
    return balancer.address().addresses().size();
  }
}
