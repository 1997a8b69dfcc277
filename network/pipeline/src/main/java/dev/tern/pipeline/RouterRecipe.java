package dev.tern.pipeline;

import dev.tern.model.Router;
import dev.tern.universal.UniversalRule;
import java.util.List;

/** One rule for each static route, in their order. */
record RouterRecipe(Router router) implements Recipe {
  @Override
  public List<UniversalRule> spanRules(List<Fact> facts) {
    return Pipeline.shared(
        router.tenant(), router.routes().stream().map(route -> Routing.route(router, route)));
  }

  @Override
  public int entryOf(int spanRule) {
    return spanRule;
  }

  @Override
  public int mostShared() {
    return entries() * RuleCensus.COUNTS.route();
  }

  @Override
  public int entries() {
    return router.routes().size();
  }
}
