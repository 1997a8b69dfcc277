package dev.tern.system.model.features;

import dev.tern.system.model.Feature;
import dev.tern.system.model.Station;
import dev.tern.system.model.Way;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** How a way's ports and gateway share switches, and whether its ports are filtered. */
record Placements(String name, Predicate<Way> test) implements Feature.Placement {
  static final Placements ONE_SWITCH =
      new Placements("one switch", way -> ports(way).count() > 1 && switches(way) == 1);
  static final Placements TWO_SWITCHES = new Placements("two switches", way -> switches(way) > 1);
  static final Placements ON_THE_GATEWAY =
      new Placements("on the gateway", way -> ports(way).anyMatch(each -> atGateway(way, each)));
  static final Placements OFF_THE_GATEWAY =
      new Placements(
          "off the gateway",
          way -> way.translated() && ports(way).anyMatch(each -> !atGateway(way, each)));
  static final Placements FILTERED =
      new Placements(
          "filtered", way -> ports(way).allMatch(each -> each.kind() == Station.Kind.FILTERED));
  static final Placements UNFILTERED = new Placements("unfiltered", FILTERED.test.negate());

  @Override
  public boolean holds(Way way) {
    return test.test(way);
  }

  private static Stream<Station> ports(Way way) {
    return way.stations.stream().filter(Station::isPort);
  }

  private static long switches(Way way) {
    return ports(way).map(Station::switchName).distinct().count();
  }

  private static boolean atGateway(Way way, Station port) {
    return way.stations.stream()
        .anyMatch(each -> !each.isPort() && each.switchName().equals(port.switchName()));
  }
}
