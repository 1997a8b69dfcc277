package dev.tern.system.model;

import dev.tern.system.model.Feature.Dialogue;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Which member of a balancer has a connection. The model computes no hash. A first packet may go to
 * any one member, and later ones must follow it while the connection is pinned, or the members are
 * as they were. For any other connection, this changes nothing.
 */
final class Choice {
  private final World world;
  private final Dialogue dialogue;
  private final Memory memory;

  private Optional<Draw> made = Optional.empty();
  private List<String> among = List.of();

  /** Whether to draw again must give the same member. */
  private boolean stands;

  Choice(World world, Dialogue dialogue, Memory memory) {
    this.world = world;
    this.dialogue = dialogue;
    this.memory = memory;
  }

  boolean isMade() {
    return made.isPresent();
  }

  /** Takes in the way of the first packet. */
  void make(Way way) {
    made = way.draw;
    among = members();
    stands = !world.lagging();
  }

  /** Takes in a change. A member on a switch that lags may be taken for down at any moment. */
  void observe() {
    stands &= !world.lagging() && !world.health.noticed() && members().equals(among);
  }

  private List<String> members() {
    return made.map(draw -> draw.among(world.intent())).orElse(List.of());
  }

  /** Whether a way leads to another member than the connection's. */
  boolean strays(Way way) {
    return made.isPresent()
        && way.draw.filter(draw -> !draw.member().equals(made.get().member())).isPresent();
  }

  /** Those of a packet's ways that the balancer may choose. */
  List<Way> narrow(List<Way> all) {
    List<Way> ways = all.stream().filter(this::mayTake).toList();
    List<Way> own = ways.stream().filter(way -> isMade() && way.draw.equals(made)).toList();
    if (own.isEmpty() || all.stream().map(way -> way.entry).distinct().count() > 1) {
      return ways;
    }
    boolean pinned =
        memory.pinned()
            && !own.getFirst().sent.body().starts()
            && (dialogue.sequenced() || !world.lagging());
    stands &= !own.getFirst().renumbers();
    if (pinned != stands && own.size() < ways.size()) {
      world.note(
          !pinned
              ? "drawn alike"
              : drains(own.getFirst()) ? "kept while draining" : "kept by its pin");
    }
    return pinned || stands ? own : ways;
  }

  /** Where else it may come, if members have gone down unforeseen. */
  Stream<Arrival> ifUpset(List<Way> all, List<Way> expected) {
    return all.stream()
        .filter(way -> !expected.contains(way) && Groups.allow(way, false, dialogue.service(false)))
        .flatMap(way -> (way.bounces() ? Arrival.remnants(way) : Arrival.of(way, false)).stream())
        .map(arrival -> arrival.onlyIf(world.health::upset));
  }

  /** A member that drains keeps only the TCP connections that it has, and hears of errors. */
  boolean mayTake(Way way) {
    return !drains(way)
        || world.lagging()
        || way.sent.body().isError()
        || (isMade() && dialogue.sequenced() && !way.sent.body().starts());
  }

  private boolean drains(Way way) {
    return way.draw.filter(draw -> !draw.isOpen(world.intent())).isPresent();
  }

  @Override
  public String toString() {
    return made.map(
            draw ->
                ", with %s%s%s"
                    .formatted(
                        draw.member(),
                        stands ? " as drawn" : "",
                        memory.pinned() ? ", pinned" : ""))
        .orElse("");
  }
}
