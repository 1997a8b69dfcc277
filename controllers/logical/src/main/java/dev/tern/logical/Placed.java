package dev.tern.logical;

import dev.tern.model.Extent;
import dev.tern.pipeline.Recipe;
import dev.tern.universal.UniversalRule;
import java.util.ArrayList;
import java.util.List;

/**
 * A resource's recipe with the facts that it reads, so that its rules can be built later and
 * elsewhere. Those of a security group are left to {@link CompiledGroups}.
 */
record Placed(Recipe recipe, List<Recipe.Fact> facts) {
  /** At most how many {@link #rules} a resource has. */
  static int cost(Extent extent) {
    return extent.mostShared() + extent.mostLocal() * extent.sites().size();
  }

  /** About how much memory a resource takes. */
  static int bytes(Extent extent) {
    return 200 + 64 * extent.entries();
  }

  List<UniversalRule> rules() {
    var rules = new ArrayList<>(recipe.spanRules(facts));
    for (Extent.Site site : recipe.sites()) {
      rules.addAll(recipe.localRules(site, facts));
    }
    return rules;
  }
}
