package dev.tern.pipeline;

import dev.tern.model.OutsideAddress;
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
    router.bindings().forEach(at -> rules.addAll(WayOut.exit(router, outsideAddress(), at)));
    return rules;
  }

  @Override
  public List<UniversalRule> localRules(Site site, List<Fact> facts) {
    return Pipeline.local(
        router.tenant(),
        site,
        WayOut.router(router, outsideAddress(), router.bindings().getFirst()));
  }

  private OutsideAddress outsideAddress() {
    return Objects.requireNonNull(router.outsideAddress());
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
    return router.outsideAddress() == null || outsideAddress().firstRange() == null ? 7 : 8;
  }

  @Override
  public int entries() {
    return router.routes().size();
  }
}
