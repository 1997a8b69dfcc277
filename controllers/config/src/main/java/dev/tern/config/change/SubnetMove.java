package dev.tern.config.change;

import dev.tern.config.field.Fields;
import dev.tern.config.field.Limits;
import dev.tern.config.numbers.ReleasedOfports;
import dev.tern.config.schema.AddressPairs;
import dev.tern.config.schema.Claim;
import dev.tern.config.schema.PortSchema;
import dev.tern.config.schema.SubnetSchema;
import dev.tern.config.state.State;
import dev.tern.config.store.Draft;
import dev.tern.config.store.Store;
import dev.tern.model.Cidr;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Port.Binding;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import dev.tern.model.Switch;
import dev.tern.node.Feature;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries a subnet's ports along when a change does nothing but move it to another network or
 * range. They all keep their addresses or all their offsets, so they cannot clash with each other,
 * and need no drafts: only their addresses change scope or value. The result must be exactly what
 * drafting them gives, so a move that a port could object to is left to {@link Drafts}.
 */
final class SubnetMove {
  private final Store store;
  private final Subnet from;
  private final int toNetwork;

  /** By key. Both are one list unless the range changes, since a port does not name its network. */
  private final List<Resource> before;

  private final List<Resource> after;
  private final boolean shifts;

  private SubnetMove(State state, Subnet from, int toNetwork, Cidr range) {
    this.store = state.store;
    this.from = from;
    this.toNetwork = toNetwork;
    this.before = store.referrers(from);
    this.shifts =
        state.levels.has(Feature.OVERLAPPING_RANGE_KEEPS_ADDRESSES)
            ? !range.overlaps(from.cidr())
            : !range.equals(from.cidr());
    this.after = shifts ? shifted(range.base() - from.cidr().base(), state.revision + 1) : before;
  }

  /** Takes the subnet's last draft, and gives null if its ports must be drafted too. */
  static @Nullable SubnetMove plan(State state, Draft draft) {
    if (!(draft.continued() instanceof Subnet from)
        || !Objects.equals(from.cidr6(), draft.fields().get(SubnetSchema.CIDR6))
        || state.store.placedFilters(from.tenant()) > Limits.PLACED_FILTERS_PER_CHANGE) {
      return null;
    }
    Fields fields = draft.fields();
    Cidr range = fields.require(SubnetSchema.CIDR);
    int gateway = SubnetSchema.gateway(fields);
    // If it is missing, the subnet itself is refused.
    Resource network =
        state.store.find(draft.name.referent(Kind.NETWORK, fields.require(SubnetSchema.NETWORK)));
    var move = new SubnetMove(state, from, network == null ? from.network() : network.key(), range);
    // Drafts would reach each port up to twice.
    if (from.provider() != null
        || state.store.segmentUnder(move.toNetwork) != null
        || state.store.broadcasts(move.toNetwork) != state.store.broadcasts(from.network())
        || move.before.isEmpty()
        || 2 * move.before.size() > Limits.RESOURCES_PER_CHANGE) {
      return null;
    }
    for (Resource resource : move.after) {
      if (!(resource instanceof Port port
          && move.fits(port, range, gateway)
          && keepsItsPlace(state, port)
          && !(state.levels.has(Feature.SLOT_MACS_CHECKED) && AddressPairs.mayMeetASlot(port))
          && !Balancers.anyNames(port, state.store)
          && !(move.shifts
              && state.levels.has(Feature.FOLLOWED_REFERENCES)
              && DependantDrafts.hasFollowers(PortSchema.IP, port, state.store)))) {
        return null;
      }
    }
    return move;
  }

  /** Call while the subnet is out of the store. */
  void apply() {
    carry(before, from.network(), after, toNetwork);
  }

  /** Takes {@link #apply} back, while the subnet is out of the store. */
  void undo() {
    carry(after, toNetwork, before, from.network());
  }

  /** Passes on each port as it was and as it is. */
  void forEach(BiConsumer<Resource, Resource> action) {
    for (int i = 0; i < before.size(); i++) {
      action.accept(before.get(i), after.get(i));
    }
  }

  /** The ports that differ from what they were. */
  List<Resource> rewritten() {
    return shifts ? after : List.of();
  }

  private List<Resource> shifted(int distance, long revision) {
    List<Resource> moved = new ArrayList<>(before.size());
    for (Resource resource : before) {
      moved.add(resource instanceof Port port ? port.at(port.ip() + distance, revision) : resource);
    }
    return moved;
  }

  private boolean fits(Port port, Cidr range, int gateway) {
    return range.hasHost(port.ip())
        && port.ip() != gateway
        && (toNetwork == from.network()
            || !store.isTaken(PortSchema.MACS.claim(port.tenant(), toNetwork, port.mac())));
  }

  /** Whether {@link PortAllocator} and {@link SeatAllocator} would leave the port as it is. */
  private static boolean keepsItsPlace(State state, Port port) {
    if (port.ifaceId() == null && state.levels.has(Feature.INTERFACE_IDS)) {
      return false;
    }
    Binding at = port.binding();
    if (at == null) {
      return true;
    }
    Switch node = (Switch) state.store.get(Kind.SWITCH, at.switchKey());
    long slot = ReleasedOfports.slot(node.datapathId(), at.ofport());
    return !(at.byNumber() && node.ovsdb() != null)
        && !state.numbers.ofports.unsettled(slot, port.tenant());
  }

  private void carry(List<Resource> old, int oldNetwork, List<Resource> now, int network) {
    if (shifts) {
      // The ranges may overlap, so every address is given up before any is taken.
      old.forEach(port -> store.hold(address((Port) port), port, false));
      for (int i = 0; i < now.size(); i++) {
        store.swap(now.get(i));
        store.hold(address((Port) now.get(i)), now.get(i), true);
      }
    }
    if (network != oldNetwork) {
      for (Resource port : now) {
        long mac = ((Port) port).mac();
        store.hold(PortSchema.MACS.claim(port.tenant(), oldNetwork, mac), port, false);
        store.hold(PortSchema.MACS.claim(port.tenant(), network, mac), port, true);
      }
    }
  }

  private static Claim address(Port port) {
    return PortSchema.IPS.claim(port.tenant(), port.subnet(), port.ip());
  }
}
