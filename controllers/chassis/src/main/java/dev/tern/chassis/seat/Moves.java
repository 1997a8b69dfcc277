package dev.tern.chassis.seat;

import dev.tern.chassis.ovsdb.Bridge;
import dev.tern.chassis.ovsdb.BridgeTransaction;
import dev.tern.chassis.ovsdb.Interface;
import dev.tern.universal.Seat;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The next step that brings a bridge closer to its chart.
 *
 * <p>An interface asks for its seat only until it has it. A request that stayed would outlive the
 * device, and give the seat to the next device of that name, whatever it is then labelled.
 *
 * <p>A new number costs a device its qdiscs. So a labelled one stays on a seat that no rule gives,
 * where it hears nothing, in case its port is only disabled.
 */
final class Moves {
  private static final String TUNNEL_NAME = "tern-tunnel";
  private static final String TUNNEL_TYPE = "geneve";
  private static final Map<String, String> TUNNEL_OPTIONS =
      Map.of("remote_ip", "flow", "key", "flow");

  private final Bridge bridge;
  private final Occupants occupants;
  private final BridgeTransaction transaction;
  private final Set<Integer> numbersInUse = new HashSet<>();
  private int lastParked = Seat.FIRST - 1;

  private Moves(Bridge bridge, Occupants occupants) {
    this.bridge = bridge;
    this.occupants = occupants;
    this.transaction = new BridgeTransaction(bridge);
    for (Interface each : bridge.interfaces()) {
      numbersInUse.add(each.ofport());
      numbersInUse.add(each.request());
    }
  }

  /** Seats each interface that has a seat, and moves every other out of the way. */
  static BridgeTransaction seating(Bridge bridge, Set<Seat> seats, Occupants occupants) {
    var moves = new Moves(bridge, occupants);
    moves.seat(seats);
    return moves.transaction;
  }

  /** Gives the bridge the tunnel and the {@code fail_mode} that the rules need. */
  static BridgeTransaction mending(Bridge bridge) {
    var transaction = new BridgeTransaction(bridge);
    if (!bridge.failMode().equals("secure")) {
      transaction.setFailMode("secure");
      return transaction;
    }
    Interface tunnel = tunnel(bridge);
    if (tunnel == null) {
      transaction.addPort(TUNNEL_NAME, TUNNEL_TYPE, TUNNEL_OPTIONS, Seat.TUNNEL);
    } else if (!tunnel.type().equals(TUNNEL_TYPE)
        || !tunnel.options().entrySet().containsAll(TUNNEL_OPTIONS.entrySet())
        || tunnel.request() != Seat.TUNNEL) {
      transaction.configure(tunnel, TUNNEL_TYPE, TUNNEL_OPTIONS, Seat.TUNNEL);
    }
    return transaction;
  }

  /** The interface that is, or is meant to be, the tunnel. */
  static @Nullable Interface tunnel(Bridge bridge) {
    return Stream.<Predicate<Interface>>of(
            each -> each.type().equals(TUNNEL_TYPE) && each.ofport() == Seat.TUNNEL,
            each -> each.name().equals(TUNNEL_NAME),
            each ->
                each.type().equals(TUNNEL_TYPE) && "flow".equals(each.options().get("remote_ip")))
        .flatMap(test -> bridge.interfaces().stream().filter(test))
        .findFirst()
        .orElse(null);
  }

  private void seat(Set<Seat> seats) {
    var free = new HashMap<Long, Integer>();
    seats.forEach(seat -> free.put(seat.mark(), seat.number()));
    var needed = new HashSet<>(free.values());
    needed.add(Seat.TUNNEL);
    // Of several interfaces with one id, the one that has the seat keeps it.
    var inOrder =
        bridge.interfaces().stream()
            .sorted(
                Comparator.comparing((Interface each) -> !holds(each, each.ofport(), seats))
                    .thenComparing(each -> !holds(each, each.request(), seats)))
            .toList();
    Interface tunnel = tunnel(bridge);
    for (Interface each : inOrder) {
      if (!each.equals(tunnel) && each.ofport() <= Seat.TUNNEL) {
        Integer seat = each.present() ? free.remove(each.mark()) : null;
        // Only a new number ends a muting, so a muted interface leaves its seat and comes back.
        if (seat == null || (each.ofport() == seat && occupants.muted(seat))) {
          keepAway(each, each.present() && each.label() != null && !needed.contains(each.ofport()));
        } else {
          bringTo(each, seat);
        }
      }
    }
  }

  private static boolean holds(Interface which, int number, Set<Seat> seats) {
    return seats.contains(new Seat(number, which.mark()));
  }

  private void bringTo(Interface which, int seat) {
    if (which.ofport() != seat && which.request() != seat) {
      transaction.move(which, seat);
    } else if (which.ofport() == seat && which.request() != 0) {
      // Renumbering can undo the "up" that libvirt gives a tap at the same moment.
      occupants.setUp(seat);
      if (occupants.up(seat)) {
        transaction.withdrawRequest(which);
      }
    }
  }

  private void keepAway(Interface which, boolean mayStay) {
    if (which.ofport() >= Seat.FIRST && !mayStay && !leaving(which)) {
      transaction.move(which, parkingNumber());
    } else if (which.request() >= Seat.FIRST) {
      transaction.withdrawRequest(which);
    }
  }

  /** A request for a number that another interface asks for too may never be granted. */
  private boolean leaving(Interface which) {
    return which.request() != 0
        && which.request() < Seat.FIRST
        && bridge.interfaces().stream().filter(each -> each.request() == which.request()).count()
            == 1;
  }

  /** Open vSwitch counts up from 1, so these count down. */
  private int parkingNumber() {
    do {
      lastParked--;
    } while (lastParked > 1 && numbersInUse.contains(lastParked));
    return lastParked;
  }
}
