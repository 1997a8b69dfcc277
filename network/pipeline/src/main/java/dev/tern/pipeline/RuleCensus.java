package dev.tern.pipeline;

import dev.tern.model.Cidr;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.model.RuleCounts;
import dev.tern.model.SecurityGroup;
import dev.tern.model.SecurityGroup.Direction;
import dev.tern.model.SecurityGroup.Protocol;
import dev.tern.model.Subnet;
import java.util.List;

/**
 * Counts each kind of resource's rules by compiling its costliest sample, so that counts follow any
 * change to the {@link Pipeline}.
 */
public final class RuleCensus {
  private static final int KEY = 1;
  private static final Cidr RANGE = new Cidr(10 << 24, 24);
  private static final int SEAT = Port.Binding.FIRST_SEAT;
  private static final Port PORT =
      new Port(
          KEY,
          KEY,
          "",
          0,
          KEY,
          RANGE.base() + 2,
          2,
          new Port.Binding(KEY, 1, 1, SEAT, SEAT),
          List.of(KEY),
          true,
          true,
          "");

  public static final RuleCounts COUNTS = take();

  private RuleCensus() {}

  private static RuleCounts take() {
    var subnet = new Subnet(KEY, KEY, "", 0, KEY, RANGE, RANGE.base() + 1, KEY);
    var router = new Router(KEY, KEY, "", 0, List.of(new Router.Route(RANGE, RANGE.first())));
    Recipe port = Pipeline.recipe(PORT);
    var serving =
        new Subnet(
            KEY,
            KEY,
            "",
            0,
            KEY,
            RANGE,
            RANGE.base() + 1,
            KEY,
            null,
            new Subnet.Services(true, "", 0),
            null,
            null,
            null);
    List<Recipe.Fact> facts = Facts.among(List.of(serving)).readBy(port);
    int onePort = compile(Protocol.TCP, 1, 1);
    return new RuleCounts(
        Pipeline.BASE.size(),
        port.spanRules(facts).size(),
        port.localRules(port.sites().getFirst(), facts).size(),
        Pipeline.recipe(subnet).spanRules(List.of()).size(),
        Pipeline.recipe(router).spanRules(List.of()).size(),
        onePort,
        // Neither end is aligned to anything.
        PortRanges.cover(1, SecurityGroup.Rule.LAST_PORT - 1).size());
  }

  private static int compile(Protocol protocol, int portMin, int portMax) {
    var rule =
        new SecurityGroup.Rule(
            Direction.INGRESS, protocol, portMin, portMax, null, Resource.NO_KEY);
    return Pipeline.recipe(new SecurityGroup(KEY, KEY, "", 0, List.of(rule)))
        .enforcedRules()
        .size();
  }
}
