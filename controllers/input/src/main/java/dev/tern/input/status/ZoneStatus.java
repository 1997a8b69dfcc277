package dev.tern.input.status;

import dev.tern.input.status.SwitchListing.Lagging;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How one zone stands.
 *
 * @param serving of its controllers
 * @param lagging of its switches, those that are not known to be right
 * @param unknown of the lagging ones, those of which nothing is known
 */
record ZoneStatus(
    String name, int controllers, int serving, int switches, int lagging, int unknown) {
  /** Every zone that a controller or a switch names, however each capitalises it. */
  static List<ZoneStatus> of(
      Stream<ControllerLayout.Place> controllers,
      Stream<Resource> switches,
      List<Lagging> lagging) {
    Map<String, Lagging> listed = new HashMap<>();
    lagging.stream()
        .filter(it -> it.rolloutRules() == null)
        .forEach(it -> listed.put(it.name(), it));
    var zones = new TreeMap<String, ZoneStatus>(String.CASE_INSENSITIVE_ORDER);
    Stream.concat(
            controllers.map(it -> new ZoneStatus(it.zone(), 1, it.serving() ? 1 : 0, 0, 0, 0)),
            switches.flatMap(
                it ->
                    Stream.ofNullable(((Switch) it).zone())
                        .map(zone -> ofSwitch(zone, listed.get(it.name())))))
        .forEach(one -> zones.merge(one.name, one, ZoneStatus::plus));
    return List.copyOf(zones.values());
  }

  private static ZoneStatus ofSwitch(String zone, @Nullable Lagging listed) {
    return new ZoneStatus(
        zone, 0, 0, 1, listed == null ? 0 : 1, listed != null && listed.unknown() ? 1 : 0);
  }

  private ZoneStatus plus(ZoneStatus other) {
    return new ZoneStatus(
        name,
        controllers + other.controllers,
        serving + other.serving,
        switches + other.switches,
        lagging + other.lagging,
        unknown + other.unknown);
  }
}
