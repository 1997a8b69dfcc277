package dev.tern.system.model;

import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.World.Event;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The story of one conversation, for the day that it goes wrong. */
final class Replay {
  private final World world;
  private final int number;
  private final int clientPort;
  private final int opened;
  private final List<Event> packets = new ArrayList<>();

  Replay(World world, int number, int clientPort) {
    this.world = world;
    this.number = number;
    this.clientPort = clientPort;
    opened = world.round;
  }

  void add(String packet) {
    packets.add(new Event(world.round, packet, List.of()));
  }

  /**
   * Its packets among the upheavals that may concern it, its ends now, and the trackers' entries.
   */
  String text(Family family, List<Party> ends) {
    List<Machine> guests =
        ends.stream()
            .flatMap(
                end -> end instanceof Party.Guest guest ? Stream.of(guest.now(world)) : Stream.of())
            .toList();
    List<String> tenants = guests.stream().map(Machine::tenant).toList();
    Stream<Event> upheavals =
        world.story.stream()
            .filter(each -> each.round() >= opened)
            .filter(
                each -> each.tenants().isEmpty() || !Collections.disjoint(each.tenants(), tenants));
    var lines =
        new ArrayList<>(
            List.of("To send only this conversation, add -Dtern.conversation=" + number));
    Stream.concat(upheavals, packets.stream())
        .sorted(Comparator.comparingInt(Event::round))
        .forEach(each -> lines.add("  round %d: %.400s".formatted(each.round(), each.text())));
    guests.forEach(port -> lines.add(describe(family, port)));
    tenants.stream()
        .distinct()
        .flatMap(tenant -> world.intent().all(tenant, "load_balancer"))
        .forEach(balancer -> lines.add(World.brief(balancer)));
    world.switches().forEach(name -> lines.addAll(tracked(name)));
    return String.join("\n", lines);
  }

  private String describe(Family family, Machine port) {
    String at = world.runsOn(port);
    Intent view = world.view(at);
    List<String> rules =
        view.labelled(port.label()).stream()
            .flatMap(each -> Groups.rules(view, each))
            .map(World::brief)
            .toList();
    return "%s is %s on %s%s of %s, %s"
        .formatted(
            port,
            port.address(family),
            at,
            world.lags(at) ? ", which lags," : "",
            port.places(),
            port.filtered() ? "with " + rules : "unfiltered");
  }

  private List<String> tracked(String switchName) {
    String own = ".*(port|id)=%d[,)].*".formatted(clientPort);
    String all = world.site().rack().appctl(switchName, "dpctl/dump-conntrack");
    return all.lines()
        .filter(line -> line.matches(own))
        .map(line -> switchName + " tracks " + line)
        .toList();
  }
}
