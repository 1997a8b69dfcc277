package dev.tern.system.model;

import dev.tern.system.Rack;
import dev.tern.system.model.Station.Kind;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * What the stations know of one connection: the least that they must know, and all that may know
 * anything. Stations are counted along the opener's way, so the even one of a pair is nearer to the
 * client.
 */
final class Memory {
  /**
   * Well within the time after which a switch forgets a quiet connection: 30 s, or what {@link
   * PacketModelTest} sets for the kernel.
   */
  private static final Duration LIFE = Duration.ofSeconds(Rack.KERNEL ? 1_800 : 15);

  /** A station, with the partner and the addresses that it sees, and where a balancer leads. */
  private record Key(
      String name,
      String identity,
      String switchName,
      String partner,
      String from,
      String to,
      String target) {}

  /** False for one that has only sent, and so may have picked the connection up in the middle. */
  private final Map<Key, Boolean> entries = new HashMap<>();

  /** Those whose guest has spoken there, so that a migration's destination listens. */
  private final Set<Key> spoken = new HashSet<>();

  /** Those that the last packet of the client, and of the server, passed whole. */
  private final Map<Boolean, Set<Key>> passed =
      Map.of(false, new HashSet<>(), true, new HashSet<>());

  /**
   * Those that a whole, vouched answer has reached, and so told which member of a balancer it is
   * with.
   */
  private final Set<Key> answered = new HashSet<>();

  /** Those that have tracked every packet since the first. */
  private final Set<Key> witnesses = new HashSet<>();

  /** Those that have missed a part of a sequence. The kernel's tracker never catches up. */
  private final Set<Key> astray = new HashSet<>();

  /** Gateways that have met a sequence from outside in its middle, and no vouched answer since. */
  private final Set<Key> latecomers = new HashSet<>();

  private final Set<Station> touched = new HashSet<>();

  /** The labels and instances to which a packet of the client's has been led. */
  private final Set<String> asked = new HashSet<>();

  /** The label of the member whose vouched answer came last. */
  private Optional<String> pin = Optional.empty();

  private boolean touchedUnknown;
  private boolean greetedInPieces;

  private int upsets;
  private Instant refreshed = Instant.now();
  private boolean refreshedByReply;
  private List<Station> stations = List.of();
  private List<Key> keys = List.of();

  /** Whatever has left the opener's way takes its memory along, even if it comes back. */
  void follow(List<Way> forth) {
    stations = forth.isEmpty() ? List.of() : forth.getFirst().stations;
    var now = new ArrayList<Key>();
    for (int i = 0; i < stations.size() / 2 * 2; i++) {
      Way way = forth.getFirst();
      Packet seen = i < 2 && way.sender.isPresent() ? way.sent : way.packet;
      Station station = stations.get(i);
      now.add(
          new Key(
              station.name(),
              station.identity(),
              station.switchName(),
              stations.get(i ^ 1).identity() + lastHolder(way, i ^ 1),
              seen.from().address(),
              seen.to().address(),
              way.balanced() && i >= stations.size() - 2
                  ? i + way.packet.to().address() + way.receivedAs + way.draw
                  : ""));
    }
    upsets += now.equals(keys) ? 0 : 1;
    keys = now;
    drop(key -> !keys.contains(key));
  }

  /**
   * A partner forgets when a guest comes to the pair. That is an open bug, {@code
   * peers-forget-when-a-pairs-holders-change}, and the conversation goes on to look for leaks.
   */
  private String lastHolder(Way way, int end) {
    Optional<Intent.Machine> port =
        end == 0 ? way.sender : way.receiver.filter(_ -> end == stations.size() - 1);
    String address = (end == 0 ? way.sent.from() : way.packet.to()).address();
    return port.map(each -> way.world.lastHolder(each, way.family(), address)).orElse("");
  }

  /** Whether a switch may have let it expire. A slow machine thus only ends conversations early. */
  boolean stale() {
    return refreshed.plus(LIFE).isBefore(Instant.now());
  }

  /** It rises whenever a station on the way forgets, or gives way to another. */
  int upsets() {
    return upsets;
  }

  void forget(String switchName, Predicate<String> name, boolean surely) {
    upsets += keys.stream().anyMatch(key -> key.switchName.equals(switchName)) ? 1 : 0;
    drop(key -> key.switchName.equals(switchName) && name.test(key.name));
    if (surely) {
      astray.removeIf(key -> key.switchName.equals(switchName) && name.test(key.name));
      touched.removeIf(each -> each.switchName().equals(switchName) && name.test(each.name()));
    }
  }

  /** On the kernel, a live migration's destination may learn what its source knows. */
  void handOver(World world) {
    if (Rack.KERNEL) {
      for (Station each : List.copyOf(touched)) {
        world
            .view(each.switchName())
            .labelled(each.name())
            .filter(port -> port.migrating() && port.switchName().equals(each.switchName()))
            .ifPresent(port -> touched.add(Station.of(port, port.places().getLast())));
      }
    }
  }

  /** A port that leaves a switch leaves its connections behind, and never meets them again. */
  void leaveBehind(World world) {
    touched.removeIf(
        each ->
            each.isPort()
                && world
                    .view(each.switchName())
                    .labelled(each.name())
                    .filter(port -> port.servedBy(each.switchName()))
                    .isEmpty());
  }

  private void drop(Predicate<Key> which) {
    entries.keySet().removeIf(which);
    spoken.removeIf(which);
    answered.removeIf(which);
    latecomers.removeIf(which);
    witnesses.removeIf(which);
    passed.values().forEach(each -> each.removeIf(which));
  }

  /** Notes where a packet may have left a trace. One with no way may have done so anywhere. */
  void touch(List<Way> ways, boolean reply) {
    if (!reply) {
      ways.forEach(
          way -> way.receiver.ifPresent(port -> asked.add(port.label() + port.instance())));
    }
    ways.forEach(way -> touched.addAll(way.stations));
    touched.remove(Station.MACHINE);
    ways.stream().findAny().ifPresent(way -> handOver(way.world));
    touchedUnknown |= ways.isEmpty();
  }

  void greetInPieces() {
    greetedInPieces = true;
  }

  /** Whether a port that is filtered now has missed a part of the handshake while it was not. */
  boolean filtersAstray() {
    return greetedInPieces
        && IntStream.range(0, keys.size())
            .anyMatch(i -> is(i, Kind.FILTERED) && astray.contains(keys.get(i)));
  }

  boolean mayKnow(Station station) {
    return touchedUnknown
        || touched.stream().anyMatch(each -> each.place().equals(station.place()));
  }

  boolean mayHaveBeenAsked(Intent.Machine port) {
    return touchedUnknown || asked.contains(port.label() + port.instance());
  }

  /** Whether a way is the opener's, from its other end. */
  boolean mirrors(Way back) {
    return !keys.isEmpty() && back.stations.reversed().equals(stations);
  }

  boolean holds(int i) {
    return i < keys.size() && entries.containsKey(keys.get(i));
  }

  boolean sure(int i) {
    return holds(i) && entries.get(keys.get(i));
  }

  boolean serverHolds() {
    return !keys.isEmpty() && holds(keys.size() - 1);
  }

  /** Whether the station before the server has the connection. */
  boolean callerHolds() {
    return !keys.isEmpty() && holds(keys.size() - 2);
  }

  boolean pinned() {
    return callerHolds() && answered.contains(keys.get(keys.size() - 2));
  }

  /** Whether the station before the server may still hold it to a member that is gone. */
  boolean pinnedToAnother() {
    return !keys.isEmpty() && pin.filter(label -> !label.equals(keys.getLast().name)).isPresent();
  }

  /** Whether only the client's own SYN tells who opened it, and the server has spoken since. */
  boolean restsOnASyn() {
    return keys.size() == 2
        && sure(0)
        && !answered.contains(keys.get(0))
        && !sure(1)
        && spoken.contains(keys.get(1));
  }

  boolean serverIsSure() {
    return !keys.isEmpty() && sure(keys.size() - 1);
  }

  private boolean every(IntPredicate station) {
    return !keys.isEmpty() && IntStream.range(0, keys.size()).allMatch(station);
  }

  private boolean is(int i, Kind kind) {
    return stations.get(i).kind() == kind;
  }

  private boolean isMachine(int i) {
    return stations.get(i).equals(Station.MACHINE);
  }

  /** Whether one station of each pair knows for certain who opened it. */
  boolean rolesKnown() {
    return every(i -> sure(i) || sure(i ^ 1));
  }

  /**
   * Whether one of each pair can vouch for a reply, and each router's address knows whose it is.
   */
  boolean vouchedFor() {
    return every(i -> holds(i) || (holds(i ^ 1) && !is(i, Kind.MASQUERADE)));
  }

  /** Whether the server has forgotten, and its gateway has met the sequence only in its middle. */
  boolean restsOnALatecomer() {
    return callerHolds() && !serverHolds() && latecomers.contains(keys.get(keys.size() - 2));
  }

  /** Whether every station that cares has the connection. */
  boolean heldByAll(boolean orArriving) {
    return every(
        i -> holds(i) || is(i, Kind.UNFILTERED) || (orArriving && stations.get(i).arriving()));
  }

  /** Whether every station still knows that it passed the last packet of that end. */
  boolean passedAll(boolean reply) {
    return every(
        i ->
            isMachine(i)
                || (holds(i)
                    && (is(i, Kind.UNFILTERED) || passed.get(reply).contains(keys.get(i)))));
  }

  boolean sawAll() {
    return every(i -> isMachine(i) || witnesses.contains(keys.get(i)));
  }

  /** A packet that was not promised may have passed some stations untracked. */
  void mayHaveMissed() {
    witnesses.clear();
  }

  /**
   * Learns from a packet that had to arrive. An unfiltered port tracks only a balancer's fragments,
   * and none of them vouches for a reply. A migration's destination follows a sequence only once
   * its guest has spoken.
   */
  void learn(boolean reply, Packet.Body body, boolean inPieces, boolean sequenced) {
    // One side's segments do not renew a sequence that the user-space tracker has picked up.
    if (!inPieces && (!sequenced || body.starts() || sawAll() || reply != refreshedByReply)) {
      refreshed = Instant.now();
      refreshedByReply = reply;
    }
    passed.get(reply).clear();
    if (body.starts()) {
      drop(_ -> true);
      witnesses.addAll(keys);
      pin = Optional.empty();
    }
    for (int i = 0; i < keys.size(); i++) {
      if (isMachine(i)) {
        continue;
      }
      Key key = keys.get(i);
      boolean receives = (i % 2 == 0) == reply;
      boolean untracked = inPieces && is(i, Kind.UNFILTERED) && key.target.isEmpty();
      if (!receives && body.opens() && !untracked) {
        spoken.add(key);
      }
      if (untracked && sequenced) {
        entries.remove(key);
        astray.add(key);
      }
      if (untracked
          || astray.contains(key)
          || (receives && sequenced && stations.get(i).arriving() && !spoken.contains(key))) {
        witnesses.remove(key);
        continue;
      }
      if (sequenced
          && !reply
          && !receives
          && !body.starts()
          && !holds(i)
          && !stations.get(i).isPort()) {
        latecomers.add(key);
      }
      if (reply && sure(i ^ 1)) {
        latecomers.remove(key);
      }
      boolean learns =
          reply
              ? receives && !inPieces && sure(i ^ 1) && (body.opens() || holds(i))
              : body.opens() && (receives || (body.starts() && stations.get(i).isPort()));
      if (learns || holds(i) || (!reply && body.opens())) {
        entries.put(key, learns || sure(i));
      }
      if (reply && !inPieces && holds(i) && sure(i ^ 1)) {
        answered.add(key);
      }
      if (!inPieces && holds(i) && !is(i, Kind.UNFILTERED)) {
        passed.get(reply).add(key);
      }
    }
    if (pinned()) {
      pin = Optional.of(keys.getLast().name);
    }
  }

  @Override
  public String toString() {
    return IntStream.range(0, keys.size())
        .mapToObj(
            i ->
                "%s %s"
                    .formatted(
                        stations.get(i).isPort()
                            ? stations.get(i).switchName()
                            : stations.get(i).place(),
                        sure(i)
                            ? "is sure"
                            : holds(i)
                                ? "holds it"
                                : mayKnow(stations.get(i)) ? "may know" : "does not know"))
        .toList()
        .toString();
  }
}
