package dev.tern.pipeline;

import dev.tern.model.FloatingIp;
import dev.tern.model.Kind;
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
    // Ports are many, and only a floating IP reads one.
    boolean ports = resources.stream().anyMatch(FloatingIp.class::isInstance);
    for (Resource resource : resources) {
      Fact fact = ports || resource.kind() != Kind.PORT ? Pipeline.recipe(resource).offers() : null;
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
      case 1 -> follow(sources.getFirst());
      default -> sources.stream().flatMap(source -> follow(source).stream()).toList();
    };
  }

  private List<Fact> follow(Source source) {
    Fact fact = read(source);
    Source next = fact.leadsTo();
    return next == null ? List.of(fact) : List.of(fact, read(next));
  }

  private Fact read(Source source) {
    Fact fact = offeredBy(source);
    if (fact == null) {
      throw new IllegalStateException(source + " is missing, or offers nothing");
    }
    return fact;
  }
}
