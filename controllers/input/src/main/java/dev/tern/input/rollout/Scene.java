package dev.tern.input.rollout;

import dev.tern.confirm.tier.Release;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.Switch;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one input controller sees of a rollout at one moment.
 *
 * @param releases the oldest first
 * @param others what the other input controllers say
 * @param mapped whether the map has a node of this name
 * @param switches in order of name
 * @param unwritable the keys of those that are away, or belong to another cluster
 * @param troubles by key, in words that follow the switch's name
 * @param portsUp how many, by key
 */
record Scene(
    long group,
    List<Release> releases,
    Poll others,
    Predicate<String> mapped,
    List<Switch> switches,
    List<ExternalNetwork> networks,
    Set<Integer> unwritable,
    Map<Integer, String> troubles,
    IntUnaryOperator portsUp) {
  @Nullable Release release(int rules) {
    return releases.stream().filter(each -> each.rules() == rules).findAny().orElse(null);
  }

  /** Whether it is the tier that the input controllers know by name, and heal. */
  boolean inMap(Release release) {
    return release.nodes().stream().anyMatch(mapped);
  }

  boolean isGateway(int switchKey) {
    return networks.stream().anyMatch(network -> network.switches().contains(switchKey));
  }

  List<Switch> among(Set<Integer> keys) {
    return switches.stream().filter(each -> keys.contains(each.key())).toList();
  }
}
