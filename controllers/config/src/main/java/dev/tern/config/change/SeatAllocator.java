package dev.tern.config.change;

import dev.tern.config.field.Field;
import dev.tern.config.field.Limits;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.numbers.Cursors;
import dev.tern.config.numbers.FreedAhead;
import dev.tern.config.numbers.Identities;
import dev.tern.config.numbers.ReleasedOfports;
import dev.tern.config.numbers.Seats;
import dev.tern.config.schema.PortSchema;
import dev.tern.config.state.State;
import dev.tern.config.store.Draft;
import dev.tern.config.store.Store;
import dev.tern.config.table.SmallMap;
import dev.tern.model.AddressPair;
import dev.tern.model.Cidr;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Port.Binding;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.node.Feature;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Settles the interface ids, tenures, seats and zones of one change's ports. Each switch's seats
 * are given out in a ring, and a released one is held back as an ofport is. A zone is a port's
 * first seat on the switch, so that number stays the port's even when it moves to another seat.
 */
public final class SeatAllocator {
  private final Store store;
  private final Seats seats;
  private final Cursors tenures;
  private final ReleasedOfports departures;
  private final Identities identities;
  private final ReuseSkipLimit skipLimit;
  private final int level;

  /** The numbers that the change's ports had before it, with their tenants. */
  private final SmallMap vacated = new SmallMap();

  /**
   * Those of them whose release no ofport's stands for, as a sign that a tenant left a switch.
   * Below feature level 6 they were entered among the ofports, where they could hide one.
   */
  private final SmallMap withoutOfport = new SmallMap();

  /** Those that the ring of their switch will soon come to. */
  private final SmallMap ahead = new SmallMap();

  private final SmallMap kept = new SmallMap();
  private final SmallMap last = new SmallMap();
  private final SmallMap lastTenures = new SmallMap();

  /** The tenants whose tenures have run into another round. */
  final SmallMap roundsEnded = new SmallMap();

  /** The switches on which a search has found no seat. */
  private final SmallMap full = new SmallMap();

  public SeatAllocator(State state) {
    this.store = state.store;
    this.seats = state.numbers.seats;
    this.tenures = state.numbers.tenures.last();
    this.departures = state.numbers.ofports;
    this.identities = state.identities();
    this.skipLimit = new ReuseSkipLimit(state.levels);
    this.level = state.levels.current();
  }

  /** Notes the drafts' numbers, while the store is still as it was before the change. */
  void vacate(List<Draft> drafts) {
    for (Draft draft : drafts) {
      if (draft.before != null) {
        List<Binding> bindings = draft.before.bindings();
        for (int i = 0; i < bindings.size(); i++) {
          Binding old = bindings.get(i);
          Switch node = switchOf(old);
          vacated.put(slot(node, old.seat()), draft.before.tenant());
          if (old.zone() != old.seat()) {
            vacated.put(slot(node, old.zone()), draft.before.tenant());
          }
          if (old.ofport() == 0 && !Feature.DEPARTURES_BY_EVERY_NUMBER.at(level)) {
            withoutOfport.put(slot(node, old.seat()), 0);
          }
          if (Feature.FREED_NUMBERS_PASSED_OVER.at(level)) {
            noteIfAhead(node, old);
          }
        }
      }
    }
  }

  private void noteIfAhead(Switch node, Binding old) {
    int place = seats.last.getOrDefault(node.key(), -1);
    FreedAhead.Ring ring = Seats.ringOf(node);
    for (int number : new int[] {old.seat(), old.zone()}) {
      if (place >= 0 && ring.isAhead(number, Seats.at(place))) {
        ahead.put(slot(node, number), number);
      }
    }
  }

  /** Takes the port as release 0.2.0 would save it. Every earlier one must be in the store. */
  Port seat(Draft draft, Port written, long revision) {
    Port old = withSameGuest(draft, written);
    Port port =
        draft.continued() instanceof Port was
            ? written.withForerunners(was.instance().forerunners() + (old == null ? 1 : 0))
            : written;
    port = port.pairs().isEmpty() ? port : withTenure(port, old);
    String given = draft.fields().get(PortSchema.IFACE_ID);
    String ifaceId = given != null ? given : identities.ifaceId(port.key(), revision);
    Binding wanted = port.binding();
    if (wanted == null) {
      return port.with(null, ifaceId);
    }
    Switch node = switchOf(wanted);
    Binding binding;

    Binding had =
        old == null
            ? null
            : isOn(old.migratingTo(), node.key()) ? old.migratingTo() : old.binding();
    if (old != null && had != null && had.switchKey() == node.key()) {
      boolean stays =
          had.byNumber()
              ? had.ofport() == wanted.ofport() && node.ovsdb() == null
              : had.seat() != wanted.ofport() && Objects.equals(old.ifaceId(), ifaceId);
      binding =
          wanted.at(stays ? had.seat() : next(node, port.tenant(), wanted.ofport()), had.zone());
      kept.put(slot(node, binding.seat()), 0);
      kept.put(slot(node, binding.zone()), 0);
    } else {
      int seat = next(node, port.tenant(), wanted.ofport());
      binding = wanted.at(seat, seat);
    }
    return port.with(binding, ifaceId);
  }

  /**
   * The port as it was, unless it is new or its instance has left. The next instance gets other
   * numbers, so that no metadata answer in flight passes to it.
   */
  private @Nullable Port withSameGuest(Draft draft, Port port) {
    if (!(draft.continued() instanceof Port old)) {
      return null;
    }
    boolean left = old.instance().givesWayTo(port.instance().id());
    return left && Feature.ZONES_FOLLOW_INSTANCES.at(level) ? null : old;
  }

  /** A port's tenure begins anew whenever its guest comes to an address pair. */
  private Port withTenure(Port port, @Nullable Port old) {
    if (old != null && old.subnet() == port.subnet() && ranges(old).containsAll(ranges(port))) {
      return port.withTenure(old.tenure()).withHolder(old.holder());
    }
    int latest = lastTenures.getOrDefault(port.tenant(), tenures.getOrDefault(port.tenant(), 0));
    if (!Feature.TENURES.at(level) || latest == Integer.MAX_VALUE) {
      return port;
    }
    lastTenures.put(port.tenant(), latest + 1);
    if ((latest + 1) % Port.TENURES_IN_A_ROUND == 0 && Feature.TENURE_ROUNDS.at(level)) {
      roundsEnded.put(port.tenant(), 0);
    }
    return port.withTenure(latest + 1).withHolder(holder(port.tenant(), latest + 1));
  }

  /** A restore gives tenures out again, so each history counts from another number. */
  private int holder(int tenant, int tenure) {
    return Feature.NUMBERED_HOLDERS.at(level)
        ? (tenure % Port.HOLDERS + identities.draw(tenant, Port.HOLDERS)) % Port.HOLDERS + 1
        : 0;
  }

  private static List<Cidr> ranges(Port port) {
    return port.pairs().stream().map(AddressPair::range).toList();
  }

  /** Gives a seated port its bindings for a migration, if it has any. */
  Port migrate(Draft draft, Port port, Resolver resolver) {
    int to = resolver.key(draft, PortSchema.MIGRATING_TO);
    Port old = draft.continued() instanceof Port was ? was : null;
    Binding at = port.binding();
    Binding second = null;
    if (to != Resource.NO_KEY) {
      if (at == null || at.switchKey() == to) {
        throw Refusal.invalid(at == null ? "needs a switch" : "the port is on that switch already")
            .in(PortSchema.MIGRATING_TO);
      }
      Port same = withSameGuest(draft, port);
      second = besides(to, port.tenant(), same == null ? null : same.migratingTo());
    }
    List<Binding> left = new ArrayList<>(0);
    if (old != null && at != null) {
      for (Binding source : sources(old, at.switchKey())) {
        if (source.switchKey() != to && namesAsSource(draft, source.switchKey(), resolver)) {
          left.add(besides(source.switchKey(), port.tenant(), source));
        }
      }
    }
    return second == null && left.isEmpty()
        ? port
        : port.with(port.pairs(), second, List.copyOf(left));
  }

  /** The bindings that may relay for a port that is on this switch now. */
  private List<Binding> sources(Port old, int home) {
    if (!isOn(old.migratingTo(), home)) {
      return isOn(old.binding(), home) ? old.sources() : List.of();
    }
    return Stream.concat(Stream.ofNullable(old.binding()), old.sources().stream())
        .limit(Feature.EARLIER_SOURCES.at(level) ? 1 + Limits.EARLIER_SOURCES : 1)
        .toList();
  }

  private static boolean namesAsSource(Draft draft, int switchKey, Resolver resolver) {
    Field<List<String>> earlier = PortSchema.EARLIER_SOURCES;
    return switchKey == resolver.key(draft, PortSchema.MIGRATED_FROM)
        || draft.fields().getOr(earlier, List.of()).stream()
            .anyMatch(name -> switchKey == resolver.key(draft, earlier.name(), earlier, name));
  }

  /** A binding with no ofport. It keeps the numbers of an earlier one on the same switch. */
  Binding besides(int switchKey, int tenant, @Nullable Binding had) {
    Switch node = (Switch) store.get(Kind.SWITCH, switchKey);
    if (had == null || had.switchKey() != switchKey) {
      int seat = next(node, tenant, 0);
      return new Binding(switchKey, node.tunnelIp(), 0, seat, seat);
    }
    kept.put(slot(node, had.seat()), 0);
    kept.put(slot(node, had.zone()), 0);
    return new Binding(switchKey, node.tunnelIp(), 0, had.seat(), had.zone());
  }

  private static boolean isOn(@Nullable Binding binding, int switchKey) {
    return binding != null && binding.switchKey() == switchKey;
  }

  /** Moves a bound port to a new seat, in the same zone. */
  public Port afresh(Port port) {
    Binding had = Objects.requireNonNull(port.binding());
    return port.with(
        had.at(next(switchOf(had), port.tenant(), had.ofport()), had.zone()), port.ifaceId());
  }

  /** Releases the numbers that no port has now, and makes the next change carry on from here. */
  public void commit(long group, long revision) {
    for (int i = 0; i < vacated.size(); i++) {
      if (!kept.containsKey(vacated.key(i))) {
        seats.released.release(vacated.key(i), vacated.value(i), group, revision);
        if (withoutOfport.containsKey(vacated.key(i))) {
          departures.release(vacated.key(i), vacated.value(i), group, revision);
        }
      }
    }
    seats.released.age(revision, ReleasedOfports.SHORT_REST, ReleasedOfports.mostResting(level));
    for (int i = 0; i < last.size() && !seats.freed.isEmpty(); i++) {
      int key = (int) last.key(i);
      seats.freed.passed(
          Seats.ringOf((Switch) store.get(Kind.SWITCH, key)),
          Seats.at(seats.last.getOrDefault(key, last.value(i))),
          Seats.at(last.value(i)));
    }
    for (int i = 0; i < ahead.size(); i++) {
      if (!kept.containsKey(ahead.key(i))) {
        seats.freed.add(ahead.key(i) - ahead.value(i), ahead.value(i));
      }
    }
    seats.last.putAll(last);
    tenures.putAll(lastTenures);
  }

  /** A seat that equalled the ofport would look like that of a port plugged by number. */
  private int next(Switch node, int tenant, int ofport) {
    int key = node.key();
    int place = last.getOrDefault(key, seats.last.getOrDefault(key, -1));
    place = place < 0 ? identities.draw(key, Seats.COUNT) : place;
    int resting = 0;
    for (int tried = full.containsKey(key) ? Seats.COUNT : 0; tried < Seats.COUNT; tried++) {
      place = place % Seats.COUNT + 1;
      int seat = Seats.at(place);
      long slot = slot(node, seat);
      if (seat != ofport
          && !vacated.containsKey(slot)
          && !skipLimit.passesOver(seats.released, slot, tenant)
          && !store.isTaken(PortSchema.SEATS.claim(key, seat))) {
        if (!seats.freed.contains(slot - seat, seat)) {
          return take(node, place, tenant);
        }
        resting = resting == 0 ? place : resting;
      }
    }
    if (resting != 0) {
      return take(node, resting, tenant);
    }
    full.put(key, 0);
    throw new Refusal(Code.EXHAUSTED, "the switch has no free port number").in(PortSchema.SWITCH);
  }

  private int take(Switch node, int place, int tenant) {
    if (seats.released.unsettled(slot(node, Seats.at(place)), tenant)) {
      throw new Refusal(
              Code.UNSETTLED,
              "an internal number is due to be reused, and the switch has not caught up; retry")
          .awaiting(node.key())
          .in(PortSchema.SWITCH);
    }
    last.put(node.key(), place);
    return Seats.at(place);
  }

  private Switch switchOf(Binding binding) {
    return (Switch) store.get(Kind.SWITCH, binding.switchKey());
  }

  private static long slot(Switch node, int number) {
    return ReleasedOfports.slot(node.datapathId(), number);
  }
}
