package dev.tern.pipeline;

import dev.tern.model.Cidr;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import dev.tern.openflow.Rule;
import dev.tern.universal.UniversalRule;
import java.util.ArrayList;
import java.util.List;

/** Without a router nothing answers at a subnet's gateway. */
record SubnetRecipe(Subnet subnet) implements Recipe {
  record Segment(
      int network, Cidr cidr, int gatewayIp, int router, Subnet.Dhcp dhcp, Subnet.Services services)
      implements Fact {
    boolean routed() {
      return router != Resource.NO_KEY;
    }
  }

  @Override
  public Fact offers() {
    return new Segment(
        subnet.network(),
        subnet.cidr(),
        subnet.gatewayIp(),
        subnet.router(),
        subnet.dhcpOrDefault(),
        subnet.services());
  }

  @Override
  public List<UniversalRule> spanRules(List<Fact> facts) {
    List<Rule> rules = new ArrayList<>(subnet.routed() ? Routing.attachment(subnet) : List.of());
    rules.addAll(GuestServices.entrances(subnet));
    if (subnet.routed() && subnet.cidr6() != null) {
      rules.addAll(Routing.attachment6(subnet, subnet.cidr6()));
    }
    if (subnet.routesGlobal6()) {
      rules.add(PublicPrefixes.inside(subnet));
    }
    return Pipeline.shared(subnet.tenant(), rules.stream());
  }

  /** Its router's gateway, while its prefix is routed outside. */
  @Override
  public List<Site> sites() {
    Port.Binding at = subnet.outside() == null ? null : subnet.outside().outsideAddress().at();
    return at == null ? List.of() : List.of(new Site(at.switchKey(), List.of(), false));
  }

  @Override
  public List<UniversalRule> localRules(Site site, List<Fact> facts) {
    return Pipeline.local(subnet.tenant(), site, PublicPrefixes.subnet(subnet));
  }

  @Override
  public int mostLocal() {
    return subnet.outside() == null ? 0 : PublicPrefixes.MOST_LOCAL;
  }

  @Override
  public int mostShared() {
    return RuleCensus.COUNTS.subnet()
        + (subnet.services().any() ? GuestServices.MOST_SHARED : 0)
        + (subnet.cidr6() == null ? 0 : Routing.MOST_SHARED6)
        + (subnet.routesGlobal6() ? 1 : 0);
  }
}
