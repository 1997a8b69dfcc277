package dev.tern.config;

import dev.tern.config.change.OlderSegments;
import dev.tern.config.change.SeatAllocator;
import dev.tern.config.field.Limits;
import dev.tern.config.numbers.ReleasedOfports;
import dev.tern.config.state.State;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.node.Feature;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/** Brings the state to a higher feature level. What that rewrites joins the open group. */
final class LevelRise {
  private final State state;
  private final OpenGroup group;

  LevelRise(State state, OpenGroup group) {
    this.state = state;
    this.group = group;
  }

  /** As {@link #rewrite}, for a rise that the log holds. */
  void to(int level, boolean fresh) {
    rewrite(level, fresh);
    // A switch that was emptied must not come back as one to adopt, whatever a restore's level.
    if (state.levels.has(Feature.ADOPTIONS_END_AT_RESTORE)
        && state.tombstones.anySettled()
        && (fresh || state.historyBegan != 0)) {
      group.keep();
    }
    if (state.rulesPerChange == null) {
      state.rulesPerChange = Limits.RULES_PER_CHANGE;
    }
  }

  /**
   * Raises the feature level, unless it is that high already. Call it before any change.
   *
   * @param fresh whether the cluster was founded or restored just now
   */
  void rewrite(int level, boolean fresh) {
    int before = state.levels.current();
    if (level > before) {
      state.levels = state.levels.raisedTo(level, state.position.group() + 1);
    }
    boolean identifies = Feature.INTERFACE_IDS.comesBetween(before, level);
    if (fresh || (identifies && state.revision == 0)) {
      state.numbers.startApart(state.identities(), state.revision > 0);
    }
    if (identifies) {
      rewritePorts(
          old -> old.with(old.binding(), state.identities().ifaceId(old.key(), old.revision())));
    }
    if (Feature.HELD_OUTSIDE_ADDRESSES.comesBetween(before, level)) {
      state.numbers.addresses.releaseFromDownGateways(state.store, state.position.group());
      holdAddressesOfFormerGateways();
    }
    if (Feature.HELD_RANGES.comesBetween(before, level)) {
      state.numbers.holdByRange(state.store);
      if (state.historyBegan != 0) {
        state.suspectLostHistory();
      }
    }
    if (Feature.ALL_RANGES_HELD_AFTER_LOSS.comesBetween(before, level)) {
      state.numbers.ranges.holdEverything(state.historyBegan);
    }
    if (Feature.TENURE_ROUNDS.comesBetween(before, level)) {
      state.numbers.tenures.pastTheFirstRound().forEach(group::renewTenures);
      // Until 0.7.0, a made-up event cursor could have groups recorded that were yet to come.
      state.installed.endAt(state.position.group());
    }
    if (Feature.SEGMENT_OWNERS.comesBetween(before, level)
        && Feature.PROVIDER_NETWORKS.at(before)) {
      OlderSegments.listPairs(state);
      // After a restore, an operator must declare networks again before any switch can confirm.
      if (!state.numbers.ranges.anyUnconfirmed(state.historyBegan)) {
        OlderSegments.holdForLaggards(state);
      }
    }
    if (fresh) {
      distrustNumbers();
    }
    if (fresh && Feature.ADOPTIONS_END_AT_RESTORE.at(level)) {
      endAdoptions();
    }
  }

  private void holdAddressesOfFormerGateways() {
    long[] datapaths = state.datapaths().mapToLong(Switch::datapathId).toArray();
    Map<Long, IntSet> left =
        ReleasedOfports.departures(LongStream.of(datapaths), List.of(state.numbers.seats.released));
    for (long datapath : datapaths) {
      if (!left.getOrDefault(ReleasedOfports.slot(datapath, 0), IntSet.of()).isEmpty()) {
        state.numbers.addresses.releaseFromUnconfirmed(
            state.store, datapath, state.position.group());
      }
    }
  }

  /** Since the backup, the cluster that was adopted from may have had the switches again. */
  private void endAdoptions() {
    for (Resource resource : state.store.after(Resource.SYSTEM_TENANT, Kind.SWITCH, "").toList()) {
      if (resource instanceof Switch old && old.adoptFrom() != 0) {
        group.replace(old, old.unadopted());
      }
    }
    for (Switch old : state.tombstones.unsettled().filter(node -> node.adoptFrom() != 0).toList()) {
      state.tombstones.add(old.unadopted(), state.position.group() + 1);
      group.rewrote(old.unadopted());
    }
  }

  /** Since the backup, another tenant's machine may have been plugged in at a port's number. */
  private void distrustNumbers() {
    var seatAllocator = new SeatAllocator(state);
    rewritePorts(
        port ->
            port.binding() != null && port.binding().byNumber()
                ? seatAllocator.afresh(port)
                : port);
    seatAllocator.commit(state.position.group() + 1, state.revision);
  }

  private void rewritePorts(UnaryOperator<Port> rewrite) {
    List<Resource> ports =
        state.store.tenants.all().stream()
            .flatMap(tenant -> state.store.after(tenant.key, Kind.PORT, ""))
            .sorted(Comparator.comparingInt(Resource::tenant).thenComparingInt(Resource::key))
            .toList();
    for (Resource resource : ports) {
      Port old = (Port) resource;
      Port port = rewrite.apply(old);
      if (!port.equals(old)) {
        group.replace(old, port);
      }
    }
  }
}
