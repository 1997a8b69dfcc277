package dev.tern.pipeline;

import dev.tern.model.Outlet;
import dev.tern.model.Router;
import dev.tern.universal.UniversalRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** One rule for each static route, in their order; and then those of its way out, if it has one. */
record RouterRecipe(Router router) implements Recipe {
  @Override
  public List<Site> sites() {
    return router.bindings().stream()
        .map(at -> new Site(at.switchKey(), List.of(), false))
        .toList();
  }

  @Override
  public List<UniversalRule> spanRules(List<Fact> facts) {
    var rules =
        new ArrayList<>(
            Pipeline.shared(
                router.tenant(),
                router.routes().stream().map(route -> Routing.route(router, route))));
    router.bindings().forEach(at -> rules.addAll(WayOut.exit(router, outlet(), at)));
    return rules;
  }

  @Override
  public List<UniversalRule> localRules(Site site, List<Fact> facts) {
    return Pipeline.local(
        router.tenant(), site, WayOut.router(router, outlet(), router.bindings().getFirst()));
  }

  private Outlet outlet() {
    return Objects.requireNonNull(router.outlet());
  }

  @Override
  public int entryOf(int spanRule) {
    return spanRule;
  }

  @Override
  public int mostShared() {
    return entries() * RuleCensus.COUNTS.route() + 2 * router.bindings().size();
  }

  @Override
  public int mostLocal() {
    return router.outlet() == null || outlet().firstRange() == null ? 7 : 8;
  }

  @Override
  public int entries() {
    return router.routes().size();
  }
}
