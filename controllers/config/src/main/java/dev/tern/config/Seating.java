package dev.tern.config;

import dev.tern.config.Problem.Code;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Port.Binding;
import dev.tern.model.Switch;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.Objects;

/**
 * Settles the interface ids, seats and zones of one change's ports. Each switch's seats are given
 * out in a ring, and a released one is held back as an ofport is. A zone is a port's first seat on
 * the switch, so that number stays the port's even when it moves to another seat.
 */
final class Seating {
  private final Store store;
  private final Seats seats;
  private final Identities identities;
  private final Courtesy courtesy;

  /** The numbers that the change's ports had before it, with their tenants. */
  private final Long2IntLinkedOpenHashMap vacated = new Long2IntLinkedOpenHashMap(1);

  private final LongOpenHashSet kept = new LongOpenHashSet(1);
  private final Int2IntOpenHashMap last = new Int2IntOpenHashMap(0);

  Seating(State state) {
    this.store = state.store;
    this.seats = state.numbers.seats;
    this.identities = state.identities();
    this.courtesy = new Courtesy(state.levels);
  }

  /** Notes the ports' numbers, while the store is still as it was before the change. */
  void vacate(List<Draft> drafts) {
    for (Draft draft : drafts) {
      if (draft.before instanceof Port old && old.binding() != null) {
        Switch node = switchOf(old.binding());
        vacated.put(slot(node, old.binding().seat()), old.tenant());
        vacated.put(slot(node, old.binding().zone()), old.tenant());
      }
    }
  }

  /** Takes the port as release 0.2.0 would save it. Every earlier one must be in the store. */
  Port seat(Draft draft, Port port, long revision) {
    String given = draft.fields().get(PortSchema.IFACE_ID);
    String ifaceId = given != null ? given : identities.ifaceId(port.key(), revision);
    Binding wanted = port.binding();
    if (wanted == null) {
      return port.with(null, ifaceId);
    }
    Switch node = switchOf(wanted);
    Binding binding;
    if (draft.continued() instanceof Port old
        && old.binding() != null
        && old.binding().switchKey() == node.key()) {
      Binding had = old.binding();
      boolean stays =
          had.byNumber()
              ? had.ofport() == wanted.ofport() && node.ovsdb() == null
              : had.seat() != wanted.ofport() && Objects.equals(old.ifaceId(), ifaceId);
      binding = wanted.at(stays ? had.seat() : next(node, port, wanted), had.zone());
      kept.add(slot(node, binding.seat()));
      kept.add(slot(node, binding.zone()));
    } else {
      int seat = next(node, port, wanted);
      binding = wanted.at(seat, seat);
    }
    return port.with(binding, ifaceId);
  }

  /** Moves a bound port to a new seat, in the same zone. */
  Port afresh(Port port) {
    Binding had = Objects.requireNonNull(port.binding());
    return port.with(had.at(next(switchOf(had), port, had), had.zone()), port.ifaceId());
  }

  /** Releases the numbers that no port has now, and makes the next change carry on from here. */
  void commit(long group, long revision) {
    for (var left : vacated.long2IntEntrySet()) {
      if (!kept.contains(left.getLongKey())) {
        seats.released.release(left.getLongKey(), left.getIntValue(), group, revision);
      }
    }
    seats.released.age(revision);
    seats.last.putAll(last);
  }

  /** A seat that equalled the ofport would look like that of a port plugged by number. */
  private int next(Switch node, Port port, Binding wanted) {
    int key = node.key();
    int place =
        last.getOrDefault(key, seats.last.getOrDefault(key, identities.draw(key, Seats.COUNT)));
    for (int tried = 0; tried < Seats.COUNT; tried++) {
      place = place % Seats.COUNT + 1;
      int seat = Binding.FIRST_SEAT + place - 1;
      long slot = slot(node, seat);
      if (seat != wanted.ofport()
          && !vacated.containsKey(slot)
          && !courtesy.passesOver(seats.released, slot, port.tenant())
          && !store.isTaken(PortSchema.SEATS.claim(key, seat))) {
        if (seats.released.unsettled(slot, port.tenant())) {
          throw new Refusal(
                  Code.UNSETTLED,
                  "an internal number is due to be reused, and the switch has not caught up; retry")
              .in(PortSchema.SWITCH);
        }
        last.put(key, place);
        return seat;
      }
    }
    throw new Refusal(Code.EXHAUSTED, "the switch has no free port number").in(PortSchema.SWITCH);
  }

  private Switch switchOf(Binding binding) {
    return (Switch) store.get(Kind.SWITCH, binding.switchKey());
  }

  private static long slot(Switch node, int number) {
    return ReleasedOfports.slot(node.datapathId(), number);
  }
}
