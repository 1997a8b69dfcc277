package dev.tern.system.model;

import dev.tern.system.model.Feature.Move;
import dev.tern.system.model.Feature.Path;
import dev.tern.system.model.Feature.Placement;
import dev.tern.system.model.Feature.Protocol;
import dev.tern.system.model.Feature.Upheaval;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The pairs of features that no packet has combined yet. A packet counts if it had to arrive, or if
 * it had a way and an open connection and was forbidden.
 */
final class Coverage {
  private static final List<Class<? extends Feature>> ROLES =
      List.of(
          Family.class, Path.class, Placement.class, Protocol.class, Move.class, Upheaval.class);

  private final Set<List<String>> missing = new LinkedHashSet<>();
  private final Set<Set<String>> seen = new HashSet<>();
  final int pairs;

  Coverage(List<Feature> features) {
    var dimensions = new ArrayList<>(List.of(Conversation.SPEAKERS));
    for (Class<? extends Feature> role : ROLES) {
      dimensions.add(features.stream().filter(role::isInstance).map(Feature::name).toList());
    }
    for (int i = 0; i < dimensions.size(); i++) {
      for (List<String> earlier : dimensions.subList(0, i)) {
        for (String one : dimensions.get(i)) {
          earlier.forEach(other -> missing.add(List.of(one, other)));
        }
      }
    }
    List<String> names = dimensions.stream().flatMap(List::stream).toList();
    List<String> leftOut = features.stream().flatMap(each -> each.refuses().stream()).toList();
    for (Feature feature : features) {
      for (String other : feature.never()) {
        if (!names.contains(other) && !leftOut.contains(other)) {
          throw new IllegalArgumentException(feature.name() + " names no feature: " + other);
        }
        missing.remove(List.of(feature.name(), other));
        missing.remove(List.of(other, feature.name()));
      }
    }
    pairs = missing.size();
  }

  void add(Set<String> combined) {
    if (seen.add(combined)) {
      missing.removeIf(combined::containsAll);
    }
  }

  Stream<List<String>> missing() {
    return missing.stream();
  }
}
