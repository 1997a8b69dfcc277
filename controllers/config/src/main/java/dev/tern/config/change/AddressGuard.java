package dev.tern.config.change;

import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.numbers.HeldRanges;
import dev.tern.config.numbers.HeldRanges.Held;
import dev.tern.config.numbers.ReleasedAddresses;
import dev.tern.config.numbers.UnknownSwitches;
import dev.tern.config.state.State;
import dev.tern.config.store.Draft;
import dev.tern.model.Addresses;
import dev.tern.model.Cidr;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.IpAddress;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.node.Feature;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one change from giving a tenant an outside address that a gateway may serve for another.
 */
final class AddressGuard {
  private final State state;
  private final boolean byOperator;
  private final int level;

  /** By the key of an external network. Null until one is asked for. */
  private @Nullable Map<Integer, List<Held>> ranges;

  AddressGuard(State state, boolean byOperator) {
    this.state = state;
    this.byOperator = byOperator;
    this.level = state.levels.current();
  }

  /** Whether an allocation should look for another address. */
  boolean holds(ExternalNetwork network, int ip, int tenant) {
    ReleasedAddresses released = state.numbers.addresses;
    return released.holder(ip, tenant) != null
        || restOfHeldRange(network, ip) > 0
        || SegmentRanges.taking(state.numbers.segments.released(), network, ip, tenant) != null
        || (Feature.PROVIDER_NETWORKS.at(level)
            && released.holder(ReleasedAddresses.standIn(network, IpAddress.v4(ip)), tenant)
                != null);
  }

  /** How many addresses from this one on lie in a range that is held as a whole. */
  long restOfHeldRange(ExternalNetwork network, int ip) {
    return rangesOf(network).stream()
        .map(Held::range)
        .filter(range -> range.contains(ip))
        .mapToLong(range -> range.size() - Integer.toUnsignedLong(ip - range.base()))
        .max()
        .orElse(0);
  }

  boolean holdsAll(ExternalNetwork network, Cidr pool) {
    return rangesOf(network).stream()
        .anyMatch(held -> held.range().overlaps(pool) && held.range().prefix() <= pool.prefix());
  }

  /**
   * Throws a {@link Refusal} if the address is held.
   *
   * @param vouched whether an operator named it, as in giving back what a lost history gave
   */
  void check(ExternalNetwork network, int ip, String spelled, int tenant, boolean vouched) {
    ReleasedAddresses released = state.numbers.addresses;
    if (released.allUnsettled(network)) {
      throw anyOf(network, false, null);
    }
    if (!vouched && released.anyLost(network)) {
      throw anyOf(network, true, null);
    }
    var unknown = state.numbers.unknown.awaited();
    if (!vouched && !unknown.isEmpty()) {
      String which = byOperator ? " with the tunnel address " + Addresses.ip(unknown.first()) : "";
      throw unsettled(
          "since a restore or a recovery, an unregistered switch%s may hold any free address of %s; retry once it is registered, or is stopped and forgotten"
              .formatted(which, network.name()),
          null);
    }
    for (Held held : rangesOf(network)) {
      if ((held.range().contains(ip) || ReleasedAddresses.isStandIn(ip))
          && !(vouched && held.lost())) {
        throw anyOf(network, held.lost(), held.datapath());
      }
    }
    checkHolder(ip, spelled, tenant, "gateway");
  }

  void checkHolder(int ip, String spelled, int tenant, String what) {
    Long holder = state.numbers.addresses.holder(ip, tenant);
    if (holder != null) {
      throw unsettled(
          "another tenant had "
              + spelled
              + ", and a "
              + what
              + " has not confirmed its release yet; retry, or choose another address",
          holder);
    }
  }

  /** Call once the change is in the store for good. */
  void commit(Drafts drafts, long group) {
    if (!Feature.HELD_RANGES.at(level)) {
      return;
    }
    for (Draft draft : drafts.of(Kind.SWITCH)) {
      if (state.historyBegan != 0
          && draft.after instanceof Switch node
          && draft.continued() == null) {
        state.numbers.ranges.suspect(node.datapathId(), group);
        if (Feature.ALL_RANGES_HELD_AFTER_LOSS.at(level)
            && (node.adoptFrom() != 0
                || state.numbers.unknown.awaited().contains(node.tunnelIp())
                || state.numbers.ranges.anyUnconfirmed(state.historyBegan))) {
          state.numbers.ranges.holdEverythingFor(node.datapathId());
        }
      }
      accountFor(draft.before);
      accountFor(draft.after);
    }
    for (Draft draft : drafts.of(Kind.EXTERNAL_NETWORK)) {
      if (draft.after instanceof ExternalNetwork network) {
        state.numbers.ranges.listedBy(network, state.store);
      }
    }
  }

  /** Until all have confirmed the new history, a table that names the switch may yet be read. */
  private void accountFor(@Nullable Resource resource) {
    UnknownSwitches unknown = state.numbers.unknown;
    if (Feature.UNKNOWN_SWITCHES.at(level)
        && resource instanceof Switch node
        && (unknown.awaited().contains(node.tunnelIp())
            || state.numbers.ranges.anyUnconfirmed(state.historyBegan))) {
      unknown.accountFor(node.tunnelIp());
    }
  }

  /**
   * A gateway that this very change registers can confirm nothing before it. So it counts only
   * while the new history is unconfirmed, or no such change could ever be made again.
   */
  private List<Held> rangesOf(ExternalNetwork network) {
    HeldRanges held = state.numbers.ranges;
    ranges = ranges == null ? new HashMap<>() : ranges;
    return ranges.computeIfAbsent(
        network.key(),
        _ ->
            held.in(
                network,
                state.store,
                node ->
                    node.createdGroup() > state.position.group()
                        && held.anyUnconfirmed(state.historyBegan)));
  }

  private Refusal anyOf(ExternalNetwork network, boolean lost, @Nullable Long datapath) {
    return unsettled(
        (lost
                ? "since a restore or a recovery, a switch may hold any free address of %s; retry once each is adopted and back, or is deleted and forgotten"
                : "a switch that was down at the upgrade may hold any free address of %s; retry once it is back, or is deleted and forgotten")
            .formatted(network.name()),
        datapath);
  }

  static Refusal passesInOneChange(String what) {
    return new Refusal(
        Code.CONFLICT,
        what + " passes from one tenant to another; release it in an earlier change");
  }

  Refusal unsettled(String reason, @Nullable Long datapath) {
    Switch node = datapath == null ? null : state.switchWith(datapath);
    if (node == null) {
      return new Refusal(Code.UNSETTLED, reason);
    }
    boolean tells = byOperator && Feature.AWAITED_SWITCH_NAMED.at(level);
    return new Refusal(
            Code.UNSETTLED, reason + (tells ? " (it waits for switch " + node.name() + ")" : ""))
        .awaiting(node.key());
  }
}
