package dev.tern.input.rollout;

import dev.tern.model.ExternalNetwork;
import dev.tern.model.Switch;
import dev.tern.node.map.Rollout.Wave;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Plans the waves: a few switches of one zone, then the rest of that zone, then each other zone.
 * Switches that name no zone count as one. Each wave is planned when its turn comes, so it takes in
 * the switches that have been added meanwhile.
 */
final class Waves {
  private static final int MOST_IN_THE_FIRST = 5;
  private static final int SWITCHES_FOR_EACH_IN_THE_FIRST = 10;

  /** A wave takes one of a network's gateways, or one in so many if it has many. */
  private static final int GATEWAYS_FOR_EACH_IN_A_WAVE = 16;

  private final Scene scene;
  private final Map<Integer, List<ExternalNetwork>> served = new HashMap<>();

  Waves(Scene scene) {
    this.scene = scene;
    for (ExternalNetwork network : scene.networks()) {
      network
          .switches()
          .forEach(it -> served.computeIfAbsent(it, _ -> new ArrayList<>()).add(network));
    }
  }

  /** The wave after so many, which have moved these switches. It is null if none is left. */
  @Nullable Wave after(int waves, Set<Integer> moved) {
    List<Switch> left = scene.switches().stream().filter(it -> !moved.contains(it.key())).toList();
    if (left.isEmpty()) {
      return null;
    }
    List<Switch> chosen = waves == 0 ? first(left) : apart(restOfAZone(left, moved));
    return new Wave(
        waves + 1,
        keys(chosen, _ -> true),
        keys(chosen, scene.troubles()::containsKey),
        keys(chosen, key -> scene.portsUp().applyAsInt(key) > 0),
        false);
  }

  /** How many there will have been in all. */
  int count(int waves, Set<Integer> moved) {
    var all = new HashSet<>(moved);
    for (Wave wave; (wave = after(waves, all)) != null; waves++) {
      all.addAll(wave.switches());
    }
    return waves;
  }

  /** Only a switch that is well, and has guests, can show that the new rules work. */
  private List<Switch> first(List<Switch> left) {
    List<Switch> best =
        left.stream()
            .sorted(
                Comparator.comparing((Switch it) -> scene.troubles().containsKey(it.key()))
                    .thenComparing(it -> served.containsKey(it.key()))
                    .thenComparing(it -> scene.portsUp().applyAsInt(it.key()) == 0)
                    .thenComparing(Waves::zone))
            .toList();
    int few =
        Math.min(MOST_IN_THE_FIRST, Math.ceilDiv(left.size(), SWITCHES_FOR_EACH_IN_THE_FIRST));
    return apart(inZone(best, zone(best.getFirst()))).stream().limit(few).toList();
  }

  private List<Switch> restOfAZone(List<Switch> left, Set<Integer> moved) {
    Set<String> begun = scene.among(moved).stream().map(Waves::zone).collect(Collectors.toSet());
    return inZone(
        left,
        left.stream()
            .map(Waves::zone)
            .min(
                Comparator.comparing((String zone) -> !begun.contains(zone))
                    .thenComparing(Comparator.naturalOrder()))
            .orElseThrow());
  }

  /** Leaves out the gateways that would go together with another. */
  private List<Switch> apart(List<Switch> wanted) {
    Map<Integer, Integer> taken = new HashMap<>();
    List<Switch> chosen = new ArrayList<>();
    for (Switch each : wanted) {
      List<ExternalNetwork> networks = served.getOrDefault(each.key(), List.of());
      if (networks.stream().allMatch(it -> taken.getOrDefault(it.key(), 0) < mostAtOnce(it))) {
        networks.forEach(it -> taken.merge(it.key(), 1, Integer::sum));
        chosen.add(each);
      }
    }
    return chosen;
  }

  private static int mostAtOnce(ExternalNetwork network) {
    return Math.max(1, network.switches().size() / GATEWAYS_FOR_EACH_IN_A_WAVE);
  }

  private static List<Switch> inZone(List<Switch> switches, String zone) {
    return switches.stream().filter(each -> zone(each).equals(zone)).toList();
  }

  private static String zone(Switch node) {
    return Objects.requireNonNullElse(node.zone(), "");
  }

  private static Set<Integer> keys(List<Switch> switches, Predicate<Integer> which) {
    return switches.stream().map(Switch::key).filter(which).collect(Collectors.toSet());
  }
}
