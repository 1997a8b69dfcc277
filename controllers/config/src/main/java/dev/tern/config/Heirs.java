package dev.tern.config;

import dev.tern.config.numbers.ReleasedOfports;
import dev.tern.config.state.State;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.model.SwitchAddress;
import dev.tern.node.Feature;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the switches that a change has registered, and that may hold what deleted ones held. */
final class Heirs {
  private record Heir(Switch tombstone, Switch node) {}

  private final State state;
  private final List<Heir> heirs = new ArrayList<>(0);
  private final List<Switch> registered = new ArrayList<>(0);

  Heirs(State state) {
    this.state = state;
  }

  /** Takes the tombstone that had its datapath, if one did. */
  void registered(Switch node, @Nullable Switch tombstone) {
    if (state.levels.has(Feature.SWITCH_MOVES)) {
      registered.add(node);
    }
    if (tombstone != null) {
      heirs.add(new Heir(tombstone, node));
    }
  }

  /**
   * Call after each change. It goes through the unsettled releases once, however many datapaths
   * were registered again.
   */
  void succeed() {
    if (heirs.isEmpty() && registered.isEmpty()) {
      return;
    }
    long group = state.position.group() + 1;
    for (Heir heir : heirs) {
      state.numbers.addresses.registeredAgain(heir.node.datapathId(), group);
      state.numbers.ranges.registeredAgain(heir.node.datapathId(), group);
      state.numbers.segments.registeredAgain(heir.node.datapathId(), group);
    }
    for (ReleasedOfports released :
        heirs.isEmpty() ? List.<ReleasedOfports>of() : state.numbers.released()) {
      released.registeredAgain(heirs.stream().mapToLong(heir -> heir.node.datapathId()), group);
    }
    findHeirsOfBridges();
    if (heirs.isEmpty()) {
      return;
    }
    Map<Long, IntSet> left =
        ReleasedOfports.departures(
            heirs.stream().mapToLong(heir -> heir.tombstone.datapathId()),
            state.levels.has(Feature.DEPARTURES_BY_EVERY_NUMBER)
                ? state.numbers.released()
                : List.of(state.numbers.ofports));
    for (Heir heir : heirs) {

      Set<Integer> gone =
          left.getOrDefault(ReleasedOfports.slot(heir.tombstone.datapathId(), 0), IntSet.of());
      IntStream carried = state.store.referrers(heir.node).stream().mapToInt(Resource::tenant);
      state.successions.add(
          heir.tombstone, heir.node, IntStream.concat(gone.stream().mapToInt(key -> key), carried));
    }
    heirs.clear();
  }

  /**
   * A bridge keeps its rules when it gets another datapath id. Its name or its address tells that
   * it may be the same.
   */
  private void findHeirsOfBridges() {
    Map<String, Switch> byName = new HashMap<>();
    Map<SwitchAddress, Switch> byAddress = new HashMap<>();
    for (Switch node : registered) {
      byName.put(node.name(), node);
      byAddress.put(node.address(), node);
    }
    registered.clear();
    state
        .tombstones
        .unsettled()
        .forEach(
            tombstone ->
                Stream.of(byName.get(tombstone.name()), byAddress.get(tombstone.address()))
                    .filter(Objects::nonNull)
                    .distinct()
                    .forEach(node -> heirs.add(new Heir(tombstone, node))));
  }
}
