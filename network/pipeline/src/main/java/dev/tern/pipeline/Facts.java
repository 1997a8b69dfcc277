package dev.tern.pipeline;

import dev.tern.model.Resource;
import dev.tern.pipeline.Recipe.Fact;
import dev.tern.pipeline.Recipe.Source;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one tenant's resources offer to each other's rules. */
public interface Facts {
  @Nullable Fact offeredBy(Source source);

  static Facts among(Collection<? extends Resource> resources) {
    var offered = new Long2ObjectOpenHashMap<Fact>(2);
    for (Resource resource : resources) {
      Fact fact = Pipeline.recipe(resource).offers();
      if (fact != null) {
        offered.put(Source.id(resource.kind(), resource.key()), fact);
      }
    }
    return source -> offered.get(source.id());
  }

  default List<Fact> readBy(Recipe recipe) {
    List<Source> sources = recipe.reads();
    // Nearly all read one or none, and a stream for each resource would show in a snapshot's time.
    return switch (sources.size()) {
      case 0 -> List.of();
      case 1 -> List.of(read(sources.getFirst()));
      default -> sources.stream().map(this::read).toList();
    };
  }

  private Fact read(Source source) {
    Fact fact = offeredBy(source);
    if (fact == null) {
      throw new IllegalStateException(source + " is missing, or offers nothing");
    }
    return fact;
  }
}
