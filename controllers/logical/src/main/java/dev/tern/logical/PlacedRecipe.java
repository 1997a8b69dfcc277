package dev.tern.logical;

import dev.tern.model.Extent;
import dev.tern.model.Resource;
import dev.tern.pipeline.Pipeline;
import dev.tern.pipeline.Recipe;
import dev.tern.universal.UniversalRule;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A resource's recipe with the facts that it reads, so that its rules can be built later and
 * elsewhere. Those of a security group are left to {@link CompiledGroups}.
 */
record PlacedRecipe(Recipe recipe, List<Recipe.Fact> facts) {
  /** At most how many {@link #rules} a resource has. */
  static int cost(Extent extent) {
    return extent.mostShared() + extent.mostLocal() * extent.sites().size();
  }

  PlacedRecipe apartFrom(PlacedRecipe other) {
    return new PlacedRecipe(recipe.apartFrom(other.recipe), facts);
  }

  List<UniversalRule> rules() {
    var rules = new ArrayList<>(recipe.spanRules(facts));
    for (Extent.Site site : recipe.sites()) {
      rules.addAll(recipe.localRules(site, facts));
    }
    return rules;
  }

  /** The further recipes read no facts. */
  static List<PlacedRecipe> followedBy(List<PlacedRecipe> first, List<Recipe> further) {
    return new AbstractList<>() {
      @Override
      public PlacedRecipe get(int index) {
        return index < first.size()
            ? first.get(index)
            : new PlacedRecipe(further.get(index - first.size()), List.of());
      }

      @Override
      public int size() {
        return first.size() + further.size();
      }
    };
  }

  /** A history keeps this list, so it makes its elements on demand. Null stands for no resource. */
  static List<PlacedRecipe> listOf(
      List<@Nullable Resource> resources, List<List<Recipe.Fact>> facts) {
    return new AbstractList<>() {
      @Override
      public PlacedRecipe get(int index) {
        Resource resource = resources.get(index);
        return new PlacedRecipe(
            resource == null ? Pipeline.NO_RULES : Pipeline.recipe(resource), facts.get(index));
      }

      @Override
      public int size() {
        return resources.size();
      }
    };
  }
}
