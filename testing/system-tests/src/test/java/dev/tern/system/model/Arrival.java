package dev.tern.system.model;

import dev.tern.system.Fabric.Frame;
import dev.tern.system.Fabric.Plug;
import dev.tern.system.model.Family.Piece;
import dev.tern.system.model.Intent.Machine;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;

/** Bytes that must or may come out of one interface, once. */
public final class Arrival {
  private final Plug plug;
  private final boolean required;
  private final Object what;
  private final Function<byte[], Optional<Piece>> fit;
  private final BitSet heard = new BitSet();
  private int total = -1;

  /** If any part of one of these comes, this need not and must not. */
  private final List<Arrival> rivals = new ArrayList<>();

  /** The same bytes at the same interface, of a copy that has entered elsewhere. */
  private final List<Arrival> twins = new ArrayList<>();

  private BooleanSupplier possible = () -> true;
  private BooleanSupplier excused = () -> false;

  private Arrival(Plug plug, boolean required, Object what, Function<byte[], Optional<Piece>> fit) {
    this.plug = plug;
    this.required = required;
    this.what = what;
    this.fit = fit;
  }

  /** One frame. */
  public static Arrival of(Plug plug, boolean required, String what, Predicate<byte[]> fits) {
    return new Arrival(
        plug, required, what, frame -> Optional.of(Piece.ALL).filter(_ -> fits.test(frame)));
  }

  /** What comes of a way: its packet, in pieces if need be, or else an error for its sender. */
  public static List<Arrival> of(Way way, boolean required) {
    return way.bounces() ? errors(way, required) : pieces(way, required);
  }

  /** A packet goes where one draw leads, and not also where another would. */
  static void exclude(Map<Way, List<Arrival>> arrivals) {
    arrivals.forEach(
        (way, own) ->
            arrivals.forEach(
                (other, others) -> {
                  if (way.excludes(other) && !way.bounces()) {
                    own.forEach(each -> each.rivals.addAll(others));
                  } else if (!way.entry.equals(other.entry)) {
                    own.forEach(
                        each -> others.stream().filter(each::isLike).forEach(each.twins::add));
                  }
                }));
  }

  /** The condition is asked only if this comes. */
  Arrival onlyIf(BooleanSupplier condition) {
    possible = condition;
    return this;
  }

  /** The condition is asked only if this does not come. */
  void unless(BooleanSupplier condition) {
    excused = condition;
  }

  private boolean isLike(Arrival other) {
    return plug.equals(other.plug) && what.equals(other.what);
  }

  /**
   * Two gateways may each draw a member for their copy of a packet, and nothing tells whose copy
   * has come. So what was counted here may have been the twin's.
   */
  private boolean givesWay() {
    Optional<Arrival> free =
        twins.stream().filter(each -> each.heard.isEmpty() && !each.excluded()).findAny();
    free.ifPresent(
        twin -> {
          twin.heard.or(heard);
          twin.total = total;
          heard.clear();
          total = -1;
        });
    return free.isPresent();
  }

  private boolean excluded() {
    return rivals.stream().anyMatch(each -> !each.heard.isEmpty());
  }

  private static List<Arrival> pieces(Way way, boolean required) {
    Family family = way.family();
    int longest = Math.min(way.mtu, way.sent.longestPiece());
    return way
        .exit()
        .map(
            plug ->
                new Arrival(
                    plug,
                    required,
                    way.packet,
                    frame ->
                        family
                            .piece(expected(way, frame), frame, longest)
                            .filter(piece -> !way.beheaded || piece.from() > 0)))
        .stream()
        .toList();
  }

  /**
   * Of a datagram whose first fragment is too large, the last may fit. It makes no datagram alone.
   */
  static List<Arrival> remnants(Way way) {
    if (!way.bounces() || way.sent.cutting().at() == 0 || way.lost) {
      return List.of();
    }
    way.beheaded = true;
    return pieces(way, false);
  }

  /** They come back like any packet for its source, so to both switches of a migration. */
  private static List<Arrival> errors(Way way, boolean required) {
    var errors = new ArrayList<Arrival>();
    for (Machine port : way.told) {
      Packet sent = way.sent.framed(port.mac(), way.sent.to().mac());
      (way.world.lagging() ? way.world.switches() : port.places())
          .stream()
              .flatMap(at -> way.world.plugging().find(at, port.label()).stream())
              .filter(plug -> !plug.equals(way.entry))
              .forEach(plug -> errors.add(error(way, sent, plug, false)));
    }
    errors.add(error(way, way.sent, way.entry, required && way.senderIsTold && way.leadsBack()));
    return errors;
  }

  private static Arrival error(Way way, Packet sent, Plug plug, boolean required) {
    return of(
        plug,
        required,
        "the error for an MTU of " + way.mtu,
        frame -> way.family().tellsOfMtu(sent, way.mtu, frame));
  }

  private static Packet expected(Way way, byte[] frame) {
    return way.renumbers()
        ? way.packet.with(way.packet.body().renumberedAs(way.family().payload(frame)))
        : way.packet;
  }

  /** Counts the frame, if it is a part of this that has not come yet. */
  boolean takes(Frame frame) {
    Optional<Piece> piece = frame.plug().equals(plug) ? fit.apply(frame.bytes()) : Optional.empty();
    if (piece.filter(each -> heard.get(each.from(), each.to()).isEmpty()).isEmpty()
        || !rivals.stream().allMatch(each -> each.heard.isEmpty() || each.givesWay())
        || !possible.getAsBoolean()) {
      return false;
    }
    heard.set(piece.get().from(), piece.get().to());
    total = piece.get().total();
    return true;
  }

  public Plug plug() {
    return plug;
  }

  public boolean came() {
    return heard.cardinality() == total;
  }

  boolean required() {
    return required;
  }

  boolean missing() {
    return required && !came() && !excluded() && !excused.getAsBoolean();
  }

  @Override
  public String toString() {
    return "%s at %s of %s: %s%s"
        .formatted(
            required ? "required" : "permitted",
            plug.device(),
            plug.switchName(),
            what,
            came() ? " (came)" : heard.isEmpty() ? "" : " (came in part)");
  }
}
