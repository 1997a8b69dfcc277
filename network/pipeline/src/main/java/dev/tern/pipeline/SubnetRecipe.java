package dev.tern.pipeline;

import dev.tern.model.Cidr;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import dev.tern.universal.UniversalRule;
import java.util.List;

/** Without a router a subnet has no rules, and nothing answers at its gateway. */
record SubnetRecipe(Subnet subnet) implements Recipe {
  record Segment(int network, Cidr cidr, int gatewayIp, int router, Subnet.Dhcp dhcp)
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
        subnet.dhcpOrDefault());
  }

  @Override
  public List<UniversalRule> spanRules(List<Fact> facts) {
    return subnet.routed()
        ? Pipeline.shared(subnet.tenant(), Routing.attachment(subnet).stream())
        : List.of();
  }

  @Override
  public int mostShared() {
    return RuleCensus.COUNTS.subnet();
  }
}
