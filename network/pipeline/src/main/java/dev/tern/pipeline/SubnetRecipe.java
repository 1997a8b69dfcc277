package dev.tern.pipeline;

import dev.tern.model.Cidr;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import dev.tern.openflow.Rule;
import dev.tern.universal.UniversalRule;
import java.util.List;
import java.util.stream.Stream;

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
    List<Rule> routing = subnet.routed() ? Routing.attachment(subnet) : List.of();
    return Pipeline.shared(
        subnet.tenant(), Stream.concat(routing.stream(), GuestServices.entrances(subnet).stream()));
  }

  @Override
  public int mostShared() {
    return RuleCensus.COUNTS.subnet() + (subnet.services().any() ? GuestServices.MOST_SHARED : 0);
  }
}
