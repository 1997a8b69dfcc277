package dev.tern.input.status;

import dev.tern.model.Resource;
import dev.tern.model.Switch;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * How one zone stands.
 *
 * @param serving of its controllers
 * @param lagging of its switches
 */
record ZoneStatus(String name, int controllers, int serving, int switches, int lagging) {
  /** Every zone that a controller or a switch names, however each capitalises it. */
  static List<ZoneStatus> of(
      Stream<Spread.Place> controllers, Stream<Resource> switches, Set<String> lagging) {
    var zones = new TreeMap<String, ZoneStatus>(String.CASE_INSENSITIVE_ORDER);
    Stream.concat(
            controllers.map(it -> new ZoneStatus(it.zone(), 1, it.serving() ? 1 : 0, 0, 0)),
            switches.flatMap(
                it ->
                    Stream.ofNullable(((Switch) it).zone())
                        .map(
                            zone ->
                                new ZoneStatus(
                                    zone, 0, 0, 1, lagging.contains(it.name()) ? 1 : 0))))
        .forEach(one -> zones.merge(one.name, one, ZoneStatus::plus));
    return List.copyOf(zones.values());
  }

  private ZoneStatus plus(ZoneStatus other) {
    return new ZoneStatus(
        name,
        controllers + other.controllers,
        serving + other.serving,
        switches + other.switches,
        lagging + other.lagging);
  }
}
