package dev.tern.system.packets;

import dev.tern.system.packets.Datagram.Kind;
import dev.tern.system.packets.Intent.Machine;
import dev.tern.system.packets.Journeys.Journey;
import dev.tern.system.packets.Journeys.Station;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * One connection, and what the manual promises for its next packet. The opener's packets pass just
 * if today's rules allow the first. So do the replies, as long as one station of each pair on the
 * way remembers who opened it. Otherwise a reply is not promised, and may reach a port that was not
 * asked only if that port would let it in as a first packet.
 */
final class Conversation {
  /** Well within the 30 s after which a switch forgets a quiet UDP or ICMP connection. */
  private static final Duration MEMORY = Duration.ofSeconds(15);

  /**
   * A packet, and the journeys on which it must or may arrive.
   *
   * @param why the case that it is, so that a test can tell which it has covered
   */
  record Turn(
      Conversation conversation,
      Optional<Machine> sender,
      Datagram packet,
      boolean reply,
      Optional<Journey> due,
      List<Journey> permitted,
      String why) {}

  /** That a station knows the connection, which it sees with these addresses and this partner. */
  private record Memory(Station station, String partner, String source, String destination) {
    @Override
    public String toString() {
      return station.name() + " on " + station.switchName();
    }
  }

  private final Optional<Machine> client;
  private final Datagram first;
  private final Map<Memory, Instant> memories = new HashMap<>();
  private final Set<Memory> spoken = new HashSet<>();
  private final List<String> history = new ArrayList<>();
  private Optional<Journey> last = Optional.empty();
  private int arrivals;
  private boolean over;

  /**
   * The server has spoken while its switch could take it for the opener, and not been corrected.
   */
  private boolean guessed;

  Conversation(Optional<Machine> client, Datagram first) {
    this.client = client;
    this.first = first;
  }

  boolean isNew() {
    return arrivals == 0;
  }

  boolean over() {
    return over;
  }

  /** Whatever has left the connection's way takes its memory along, even if it comes back. */
  void observe(Journeys model) {
    List<Memory> onTheWay = current(model).map(Conversation::memoriesOf).orElse(List.of());
    memories.keySet().retainAll(onTheWay);
    spoken.retainAll(onTheWay);
  }

  void forgetOn(String switchName) {
    for (Set<Memory> each : List.of(memories.keySet(), spoken)) {
      each.removeIf(memory -> memory.station.switchName().equals(switchName));
    }
  }

  /** The way of the opener's packets, if replies can come back by it. */
  private Optional<Journey> current(Journeys model) {
    return now(model, client)
        .filter(port -> port.stream().allMatch(each -> model.has(each, first.from().ip())))
        .flatMap(port -> promised(model.of(port, first, Optional.empty())));
  }

  /** An end as it is today, or nothing if its port is gone. */
  private static Optional<Optional<Machine>> now(Journeys model, Optional<Machine> end) {
    return end.isEmpty()
        ? Optional.of(end)
        : Optional.of(model.intent().labelled(end.get().label())).filter(Optional::isPresent);
  }

  private static Optional<Journey> promised(List<Journey> journeys) {
    return journeys.stream().filter(Journey::promised).findAny();
  }

  Optional<Turn> next(Journeys model, boolean reply) {
    memories.values().removeIf(at -> at.plus(MEMORY).isBefore(Instant.now()));
    if (over) {
      return Optional.empty();
    }
    if (reply) {
      return last.flatMap(asked -> now(model, asked.receiver()).map(by -> reply(model, by, asked)));
    }
    // It may have become the server's connection, which other rules allow.
    over = guessed && current(model).filter(this::remembered).isEmpty();
    return now(model, client)
        .map(by -> request(model, by))
        .filter(turn -> !over || turn.due.isPresent());
  }

  private Turn request(Journeys model, Optional<Machine> sender) {
    Datagram packet = isNew() ? first : first.again();
    List<Journey> ways = model.of(sender, packet, Optional.empty());
    List<Journey> allowed = ways.stream().filter(way -> model.allowed(way, false)).toList();
    Optional<Journey> due = promised(allowed);
    String why =
        due.map(Conversation::describe)
            .orElse(ways.isEmpty() ? "no way" : isNew() ? "refused" : "revoked");
    return new Turn(this, sender, packet, false, due, allowed, why);
  }

  private static String describe(Journey way) {
    String from = way.sender().isEmpty() ? "outside" : "guest";
    String to = way.receiver().isEmpty() ? "outside" : "guest";
    if (way.receiver().filter(port -> !port.ip().equals(way.arriving().to().ip())).isPresent()) {
      to = "shared address";
    }
    boolean masked = way.stations().stream().anyMatch(Station::masquerades);
    return from + " to " + to + (masked ? " by router" : way.translated() ? " by floating IP" : "");
  }

  private Turn reply(Journeys model, Optional<Machine> sender, Journey asked) {
    Datagram answer = asked.arriving().reply();
    Datagram packet = answer.kind() == Kind.SYN_ACK && arrivals > 1 ? answer.again() : answer;
    List<Journey> ways = model.of(sender, packet, Optional.of(first.from().ip()));
    boolean sure =
        current(model)
            .filter(way -> way.arriving().from().ip().equals(packet.to().ip()))
            .filter(way -> label(way.receiver()).equals(label(sender)))
            .filter(this::remembered)
            .filter(
                way -> !misleads(way) || ways.stream().noneMatch(back -> model.enters(back, false)))
            .isPresent();
    guessed |=
        ways.stream().allMatch(way -> model.leaves(way, false))
            && !(sure && memories.containsKey(memoriesOf(current(model).orElseThrow()).getLast()));
    if (sure) {
      List<Journey> allowed = ways.stream().filter(way -> model.allowed(way, true)).toList();
      Optional<Journey> due = promised(allowed);
      // A port that stands by may know nothing of the connection.
      List<Journey> permitted =
          ways.stream()
              .filter(way -> allowed.contains(way) || (!way.promised() && possible(model, way)))
              .toList();
      String why = due.isPresent() ? "reply, " + describe(asked) : "revoked reply";
      return new Turn(this, sender, packet, true, due, permitted, why);
    }
    List<Journey> permitted = ways.stream().filter(way -> possible(model, way)).toList();
    boolean stranger = ways.stream().anyMatch(way -> !toClient(way));
    String why = stranger ? "reply to an heir" : "reply that is not promised";
    return new Turn(this, sender, packet, true, Optional.empty(), permitted, why);
  }

  /**
   * A migrating client's other switch may not know, and so believe a partner that has forgotten.
   */
  private boolean misleads(Journey there) {
    return there.sender().filter(port -> port.port().hasNonNull("migrating_to")).isPresent()
        && !memories.containsKey(memoriesOf(there).get(1));
  }

  private boolean possible(Journeys model, Journey way) {
    boolean byRouter =
        way.receiver().isPresent() && way.stations().get(way.stations().size() - 2).masquerades();
    return (model.leaves(way, true) || model.leaves(way, false))
        && ((toClient(way) && model.enters(way, true))
            || (model.enters(way, false) && (toClient(way) || !byRouter)));
  }

  /** A connection from a shared address belongs to all of its ports. */
  private boolean toClient(Journey way) {
    return label(way.receiver()).equals(label(client))
        || way.receiver()
            .filter(port -> client.isPresent() && port.tenant().equals(client.get().tenant()))
            .filter(port -> Journeys.shares(port, first.from().ip()))
            .isPresent();
  }

  private static Optional<String> label(Optional<Machine> end) {
    return end.map(Machine::label);
  }

  private boolean remembered(Journey way) {
    List<Memory> all = memoriesOf(way);
    for (int i = 0; i < all.size(); i++) {
      boolean knows = memories.containsKey(all.get(i));
      if (!knows && (all.get(i).station.masquerades() || !memories.containsKey(all.get(i ^ 1)))) {
        return false;
      }
    }
    return true;
  }

  private static List<Memory> memoriesOf(Journey way) {
    List<Station> stations = way.stations();
    var all = new ArrayList<Memory>();
    for (int i = 0; i < stations.size(); i++) {
      Datagram seen = i < 2 && way.sender().isPresent() ? way.sent() : way.arriving();
      all.add(
          new Memory(
              stations.get(i), stations.get(i ^ 1).name(), seen.from().ip(), seen.to().ip()));
    }
    return all;
  }

  /**
   * Notes what became of a turn. The station of each pair that gets a packet learns from it; but
   * one that a migration has yet to reach in full learns of TCP only once its guest has spoken.
   */
  void took(Turn turn, boolean arrived, Journeys model, int step) {
    history.add(
        "step %d: %s (%s) %s"
            .formatted(step, turn.packet.headers(), turn.why, arrived ? "arrived" : "did not"));
    if (turn.due.isEmpty()) {
      over |= isNew() || (turn.reply && arrived) || (arrivals < 3 && first.kind() == Kind.SYN);
      return;
    }
    arrivals++;
    over |= turn.packet.kind() == Kind.PONG;
    if (!turn.reply) {
      last = turn.due;
    }
    List<Memory> all = current(model).map(Conversation::memoriesOf).orElse(List.of());
    for (int i = turn.reply ? 0 : 1; i < all.size(); i += 2) {
      Memory to = all.get(i);
      Memory from = all.get(i ^ 1);
      boolean listens =
          first.kind() != Kind.SYN || !model.arriving(to.station) || spoken.contains(to);
      if (listens && (!turn.reply || memories.containsKey(from))) {
        memories.put(to, Instant.now());
        guessed &= i < all.size() - 1;
      }
      if (turn.packet.kind() != Kind.SYN_ACK) {
        spoken.add(from);
      }
    }
  }

  @Override
  public String toString() {
    String by = client.map(port -> port.tenant() + "/" + port.name()).orElse("the outside");
    return "opened by %s, known to %s, after %s".formatted(by, memories.keySet(), history);
  }
}
