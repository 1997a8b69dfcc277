package dev.tern.pipeline;

import dev.tern.model.Resource;
import dev.tern.pipeline.Recipe.Fact;
import dev.tern.pipeline.Recipe.Source;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one tenant's resources offer to each other's rules. */
public interface Facts {
  @Nullable Fact offeredBy(Source source);

  static Facts among(Collection<? extends Resource> resources) {
    Map<Source, Fact> offered = new HashMap<>();
    for (Resource resource : resources) {
      Fact fact = Pipeline.recipe(resource).offers();
      if (fact != null) {
        offered.put(new Source(resource.kind(), resource.key()), fact);
      }
    }
    return offered::get;
  }

  default List<Fact> readBy(Recipe recipe) {
    List<Source> sources = recipe.reads();
    var facts = new Fact[sources.size()];
    for (int i = 0; i < facts.length; i++) {
      Fact fact = offeredBy(sources.get(i));
      if (fact == null) {
        throw new IllegalStateException(sources.get(i) + " is missing, or offers nothing");
      }
      facts[i] = fact;
    }
    return List.of(facts);
  }
}
