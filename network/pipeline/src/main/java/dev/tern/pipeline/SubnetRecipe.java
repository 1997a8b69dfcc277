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
    if (subnet.provider() == null) {
      return Pipeline.shared(subnet.tenant(), rules.stream());
    }
    rules.addAll(Segments.sources(subnet));
    var all = new ArrayList<>(Pipeline.shared(subnet.tenant(), rules.stream()));
    subnet.bindings().forEach(at -> all.addAll(new ProviderRouter(subnet, at).span()));
    return all;
  }

  /** Its router's gateway, while its prefix is routed outside or it is on a physical segment. */
  @Override
  public List<Site> sites() {
    List<Port.Binding> gateways =
        subnet.outside() == null ? subnet.bindings() : subnet.outside().outsideAddress().bindings();
    return gateways.isEmpty()
        ? List.of()
        : List.of(new Site(gateways.getFirst().switchKey(), List.of(), false));
  }

  @Override
  public List<UniversalRule> localRules(Site site, List<Fact> facts) {
    return Pipeline.local(
        subnet.tenant(),
        site,
        subnet.outside() == null
            ? new ProviderRouter(subnet, subnet.bindings().getFirst()).local()
            : PublicPrefixes.subnet(subnet));
  }

  @Override
  public int mostLocal() {
    return subnet.outside() == null
        ? ProviderRouter.MOST_LOCAL * subnet.bindings().size()
        : PublicPrefixes.MOST_LOCAL;
  }

  @Override
  public int mostShared() {
    return RuleCensus.COUNTS.subnet()
        + (subnet.services().any() ? GuestServices.MOST_SHARED : 0)
        + (subnet.cidr6() == null ? 0 : Routing.MOST_SHARED6)
        + (subnet.routesGlobal6() ? 1 : 0)
        + (subnet.provider() == null ? 0 : Segments.MOST_SHARED);
  }
}
