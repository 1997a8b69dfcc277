package dev.tern.system.model;

import dev.tern.system.model.Verdicts.Verdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What must and may come of one packet on all its ways, and what has. Where a balancer has a
 * choice, it must arrive only if it must by each, and may do so by only one.
 */
public final class Fate {
  private final List<Way> ways;
  private final Map<Way, Verdict> verdicts = new HashMap<>();
  private final Map<Way, List<Arrival>> byWay = new HashMap<>();
  private final List<Arrival> arrivals = new ArrayList<>();
  private final List<Way> due = new ArrayList<>();
  private boolean unseen;

  Fate(List<Way> all, Function<Way, Verdict> judge) {
    ways = all.stream().filter(way -> !way.bare).toList();
    all.forEach(way -> verdicts.put(way, judge.apply(way)));
    all.stream()
        .filter(way -> verdicts.get(way) != Verdict.FORBIDDEN)
        .sorted(Comparator.comparing(way -> !way.promised))
        .forEach(this::expect);
    Arrival.exclude(byWay);
  }

  /** For a packet that is all of its connection. */
  public static List<Arrival> ofOne(List<Way> ways, Service service, Predicate<Way> promised) {
    return new Fate(ways, way -> Verdict.of(Groups.allow(way, false, service), promised.test(way)))
        .arrivals;
  }

  private void expect(Way way) {
    arrivals.addAll(Arrival.remnants(way));
    if (way.bounces() && wasMeasured(way)) {
      return;
    }
    boolean required = verdicts.get(way) == Verdict.REQUIRED;
    List<Arrival> own =
        Arrival.of(way, required && (way.bounces() || rivals(way).allMatch(this::certain)));
    if (way.draw.isPresent()) {
      own.forEach(each -> each.unless(way.world.health::upset));
    }
    byWay.put(way, own);
    arrivals.addAll(own);
    if (own.isEmpty()) {
      way.world.note("to a port with no interface");
    }
    unseen |= own.isEmpty() || way.inPieces();
    if (required && !own.isEmpty()) {
      due.add(way);
    }
  }

  /**
   * However many copies it would have had, it is measured once. Only an answer that is sent both
   * ways comes to a gateway as two packets.
   */
  private boolean wasMeasured(Way way) {
    return (way.bare && way.translated())
        ? byWay.keySet().stream().anyMatch(other -> other.bare && other.bounces())
        : arrivals.stream().anyMatch(each -> each.plug().equals(way.entry));
  }

  private boolean certain(Way drawn) {
    return ways.stream()
        .filter(way -> !way.excludes(drawn) && way.entry.equals(drawn.entry))
        .anyMatch(way -> verdicts.get(way) == Verdict.REQUIRED && way.exit().isPresent());
  }

  private Stream<Way> rivals(Way way) {
    return ways.stream().filter(way::excludes);
  }

  List<Arrival> arrivals() {
    return arrivals;
  }

  boolean required() {
    return arrivals.stream().anyMatch(Arrival::required);
  }

  /** Whether it came out anywhere, or could have unseen. */
  boolean mayHaveArrived() {
    return unseen || arrivals.stream().anyMatch(Arrival::came);
  }

  private boolean came(Way way) {
    return !way.bounces() && byWay.getOrDefault(way, List.of()).stream().anyMatch(Arrival::came);
  }

  /** The ways that it may have taken, by what has come out. */
  List<Way> taken() {
    return ways.stream().filter(way -> rivals(way).noneMatch(this::came)).toList();
  }

  /** Those on which it had to arrive. */
  List<Way> due() {
    return due.stream()
        .filter(way -> rivals(way).findAny().isEmpty() || way.bounces() || came(way))
        .toList();
  }
}
