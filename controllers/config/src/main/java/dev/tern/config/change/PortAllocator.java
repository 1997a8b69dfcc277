package dev.tern.config.change;

import dev.tern.config.field.Field;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.numbers.Cursors;
import dev.tern.config.numbers.Numbers;
import dev.tern.config.numbers.ReleasedOfports;
import dev.tern.config.schema.AddressPairs;
import dev.tern.config.schema.Claim;
import dev.tern.config.schema.OutsideAddressFields;
import dev.tern.config.schema.PortSchema;
import dev.tern.config.schema.SubnetSchema;
import dev.tern.config.state.State;
import dev.tern.config.store.Draft;
import dev.tern.config.store.Store;
import dev.tern.config.table.SmallMap;
import dev.tern.model.Cidr;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.IpAddress;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import dev.tern.model.Switch;
import dev.tern.node.Feature;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Settles the address, MAC and ofport of a change's ports, in three passes so that the order of the
 * operations does not matter: values that were asked for or stay in place, then values that a port
 * takes along if they are free, then new ones. Clashes in the first pass are left for the save.
 */
final class PortAllocator {
  private static final int IN_USE = -1;

  private record Placed(Draft draft, int tenant, Subnet subnet, int switchKey) {}

  private final Store store;
  private final Numbers numbers;
  private final ReuseSkipLimit skipLimit;
  private final int level;

  /** What the ports have so far. A lone port cannot clash with itself, and needs none. */
  private @Nullable Set<Claim> claimed;

  /** The ofports that {@link #isGuarded} holds for before the change, with their tenants. */
  private final SmallMap vacated = new SmallMap();

  private final SmallMap lastOffsets = new SmallMap();
  private final SmallMap lastOfports = new SmallMap();

  PortAllocator(State state) {
    this.store = state.store;
    this.numbers = state.numbers;
    this.skipLimit = new ReuseSkipLimit(state.levels);
    this.level = state.levels.current();
  }

  /** Notes the ports' ofports, while the store is still as it was before the change. */
  void vacate(List<Draft> drafts) {
    for (Draft draft : drafts) {
      if (draft.before instanceof Port old && old.binding() != null && isGuarded(old.binding())) {
        vacated.put(slot(old.binding().switchKey(), old.binding().ofport()), old.tenant());
      }
    }
  }

  /**
   * Whether the switch may have rules that serve whatever interface has the ofport. A port that was
   * plugged by number keeps that number as its zone for as long as it stays on the switch.
   */
  private boolean isGuarded(Port.Binding at) {
    return !Feature.OFPORTS_GUARDED_ONLY_AS_ZONES.at(level) || at.zone() == at.ofport();
  }

  /** Fills in the drafts' fields. None of these ports may be in the store. */
  void allocate(List<Draft> drafts, Resolver resolver) {
    List<Placed> ports = new ArrayList<>(drafts.size());
    for (Draft draft : drafts) {
      try {
        if (draft.live) {
          ports.add(
              new Placed(
                  draft,
                  resolver.tenantOf(draft),
                  resolver.subnetOf(draft),
                  resolver.switchOf(draft)));
        }
      } catch (Refusal refusal) {
        throw draft.blame(refusal);
      }
    }
    claimed = ports.size() > 1 ? new HashSet<>() : null;
    if (Feature.SEGMENT_OWNERS.at(level)) {
      pass(ports, port -> renewExportedMac(port, resolver));
    }
    pass(ports, this::claimFirm);
    pass(ports, this::noteAvoided);
    pass(ports, this::claimLoose);
    pass(ports, port -> claimNew(port, resolver));
    if (anyIpv6(ports)) {
      pass(ports, port -> ipv6(port).claimFirm());
      pass(ports, port -> ipv6(port).claimLoose());
      pass(ports, port -> ipv6(port).claimNew());
    }
    if (Feature.KEPT_PAIR_SLOTS.at(level)) {
      keepSlots(drafts, resolver);
    }
  }

  private static boolean anyIpv6(List<Placed> ports) {
    for (int i = 0; i < ports.size(); i++) {
      Placed port = ports.get(i);
      if (port.subnet.cidr6() != null || port.draft.fields().get(PortSchema.IP6) != null) {
        return true;
      }
    }
    return false;
  }

  private Ipv6Allocator ipv6(Placed port) {
    return new Ipv6Allocator(port.draft, port.subnet, level, this::take);
  }

  /** Fills {@link Resolver#keptSlots}, since the store does not know of these ports now. */
  private static void keepSlots(List<Draft> drafts, Resolver resolver) {
    for (Draft draft : drafts) {
      if (draft.continued() instanceof Port old
          && !old.pairs().isEmpty()
          && resolver.key(draft, PortSchema.SUBNET) == old.subnet()) {
        AddressPairs.kept(old, draft.fields())
            .forEach(slot -> resolver.keptSlots().put(slot, draft));
      }
    }
  }

  /** Releases the ofports that no port has now, and makes the next change carry on from here. */
  void commit(List<Draft> drafts, long group, long revision) {
    for (int i = 0; vacated.size() > 0 && i < drafts.size(); i++) {
      if (drafts.get(i).after instanceof Port port
          && port.binding() != null
          && isGuarded(port.binding())) {
        vacated.put(slot(port.binding().switchKey(), port.binding().ofport()), IN_USE);
      }
    }
    for (int i = 0; i < vacated.size(); i++) {
      if (vacated.value(i) != IN_USE) {
        numbers.ofports.release(vacated.key(i), vacated.value(i), group, revision);
      }
    }
    numbers.ofports.age(revision, ReleasedOfports.rest(level), ReleasedOfports.mostResting(level));
    numbers.lastOffsets.putAll(lastOffsets);
    numbers.lastOfports.putAll(lastOfports);
  }

  private static void pass(List<Placed> ports, Consumer<Placed> step) {
    for (Placed port : ports) {
      try {
        step.accept(port);
      } catch (Refusal refusal) {
        ResourceName name = port.draft.name;
        boolean misfit = SubnetSchema.CIDR.name().equals(refusal.problem().field());
        throw refusal.at(
            port.draft.blame,
            misfit ? name.referent(port.subnet.kind(), port.subnet.name()) : name);
      }
    }
  }

  /**
   * A tenant's export has the MAC that Tern gave a port. If that port is gone, nothing tells it
   * from another tenant's MAC. So on a segment the port gets its own, and the address that goes
   * with it.
   */
  private static void renewExportedMac(Placed port, Resolver resolver) {
    Draft draft = port.draft;
    Drafts drafts = resolver.drafts();
    Long given = port.subnet.provider() == null ? null : draft.fields().get(PortSchema.MAC);
    if (given == null
        || !looksAllocated(given)
        || !drafts.isTenantsExport(draft)
        || resolver.resolve(draft).isAllocated(given)) {
      return;
    }
    long own = draft.continued() instanceof Port old ? old.mac() : mac(draft.key);
    draft.set(draft.fields().with(PortSchema.MAC, own));
    drafts.spellOut(draft, PortSchema.MAC, own);
    IpAddress ip6 = draft.fields().get(PortSchema.IP6);
    Cidr prefix = port.subnet.cidr6();
    if (prefix != null && IpAddress.ofMac(prefix, given).equals(ip6)) {
      draft.set(draft.fields().with(PortSchema.IP6, IpAddress.ofMac(prefix, own)));
      drafts.spellOut(draft, PortSchema.IP6, IpAddress.ofMac(prefix, own));
    }
  }

  static boolean looksAllocated(long mac) {
    return (mac & ~0xffff_ffffL) == Port.ALLOCATED_MACS;
  }

  private void claimFirm(Placed port) {
    Draft draft = port.draft;
    Integer ip = draft.fields().get(PortSchema.IP);
    if (ip != null && !draft.isLoose(PortSchema.IP)) {
      if (!port.subnet.cidr().hasHost(ip)) {
        throw Resolver.outside(draft, PortSchema.IP, port.subnet.cidr());
      }
      var _ = claim(PortSchema.IPS.claim(port.tenant, port.subnet.key(), ip));
    }
    Long mac = draft.fields().get(PortSchema.MAC);
    if (mac != null && !draft.isLoose(PortSchema.MAC)) {
      var _ = claim(PortSchema.MACS.claim(port.tenant, port.subnet.network(), mac));
    }
    Integer ofport = draft.fields().get(PortSchema.OFPORT);
    if (ofport != null && port.switchKey == Resource.NO_KEY) {
      throw Refusal.invalid("needs a switch").in(PortSchema.OFPORT);
    }
    if (ofport != null && !draft.isLoose(PortSchema.OFPORT)) {
      Claim claim = PortSchema.OFPORTS.claim(port.switchKey, ofport);
      long slot = slot(port.switchKey, ofport);
      if (vacatedByAnother(slot, port)) {
        throw new Refusal(
                Code.CONFLICT,
                ofport + " passes from one tenant to another; release it in an earlier change")
            .in(PortSchema.OFPORT);
      }
      if (!store.isTaken(claim)) {
        numbers.ofports.checkSettled(slot, port.tenant, port.switchKey);
      }
      var _ = claim(claim);
    }
  }

  private void noteAvoided(Placed port) {
    if (port.draft.avoided != null && port.switchKey != Resource.NO_KEY) {
      claimed = claimed == null ? new HashSet<>() : claimed;
      port.draft.avoided.forEach(ofport -> claim(PortSchema.OFPORTS.claim(port.switchKey, ofport)));
    }
  }

  private void claimLoose(Placed port) {
    Draft draft = port.draft;
    keepIf(
        draft,
        PortSchema.IP,
        ip ->
            port.subnet.cidr().hasHost(ip)
                && isFreeOnItsSegment(port, ip)
                && take(PortSchema.IPS.claim(port.tenant, port.subnet.key(), ip)));
    keepIf(draft, PortSchema.MAC, mac -> takeMac(port, mac));
    skipLimit.renew();
    keepIf(draft, PortSchema.OFPORT, ofport -> takeOfport(port, ofport));
  }

  private static <T> void keepIf(Draft draft, Field<T> field, Predicate<T> take) {
    T value = draft.fields().get(field);
    if (value != null && draft.isLoose(field) && !take.test(value)) {
      draft.set(draft.fields().with(field, null));
    }
  }

  private void claimNew(Placed port, Resolver resolver) {
    Draft draft = port.draft;
    Subnet subnet = port.subnet;
    ExternalNetwork segment = segmentOf(port);
    if (segment != null && draft.fields().get(PortSchema.IP) == null) {
      int ip = resolver.outsideAddresses().forPort(resolver.resolve(draft), segment, subnet);
      draft.set(draft.fields().with(PortSchema.IP, ip));
    }
    if (draft.fields().get(PortSchema.IP) == null) {
      Cidr cidr = subnet.cidr();
      int offset =
          next(
              lastOffsets,
              numbers.lastOffsets,
              subnet.key(),
              (int) cidr.size() - 2,
              at -> take(PortSchema.IPS.claim(port.tenant, subnet.key(), cidr.base() + at)));
      if (offset == 0) {
        throw new Refusal(
                Code.EXHAUSTED, "subnet " + subnet.name() + " (" + cidr + ") has no free address")
            .in(PortSchema.IP);
      }
      draft.set(draft.fields().with(PortSchema.IP, cidr.base() + offset));
    }
    if (draft.fields().get(PortSchema.MAC) == null) {
      int low = draft.key;
      while (!takeMac(port, mac(low))) {
        // An odd stride visits every value, and leaves the next ports' own alone.
        low += 0x9e3779b1;
      }
      draft.set(draft.fields().with(PortSchema.MAC, mac(low)));
      draft.macAllocated = true;
    }
    if (draft.fields().get(PortSchema.OFPORT) == null && port.switchKey != Resource.NO_KEY) {
      skipLimit.renew();
      int ofport =
          next(
              lastOfports,
              numbers.lastOfports,
              port.switchKey,
              Port.Binding.LAST_OFPORT,
              at -> takeOfport(port, at));
      if (ofport == 0) {
        throw new Refusal(Code.EXHAUSTED, "the switch has no free port number")
            .in(PortSchema.OFPORT);
      }
      draft.set(draft.fields().with(PortSchema.OFPORT, ofport));
    }
  }

  /**
   * Takes the first number from 1 to {@code most} after the scope's last, wrapping once; or gives
   * 0.
   */
  private static int next(SmallMap drafted, Cursors saved, int scope, int most, IntPredicate take) {
    int number = drafted.getOrDefault(scope, saved.getOrDefault(scope, 0));
    for (int tried = 0; tried < most; tried++) {
      number = number >= most ? 1 : number + 1;
      if (take.test(number)) {
        drafted.put(scope, number);
        return number;
      }
    }
    return 0;
  }

  /** The MAC that a port with this key gets, unless it is taken. */
  static long mac(int key) {
    return Port.ALLOCATED_MACS | Integer.toUnsignedLong(key);
  }

  private @Nullable ExternalNetwork segmentOf(Placed port) {
    return port.subnet.provider() == null ? null : store.segmentUnder(port.subnet.network());
  }

  private boolean isFreeOnItsSegment(Placed port, int ip) {
    ExternalNetwork segment = segmentOf(port);
    return segment == null
        || (segment.rangeOf(ip).isPresent()
            && take(OutsideAddressFields.ADDRESSES.claim(segment.key(), ip)));
  }

  private boolean takeMac(Placed port, long mac) {
    ExternalNetwork segment = segmentOf(port);
    return (segment == null || take(PortSchema.SEGMENT_MACS.claim(segment.key(), mac)))
        && take(PortSchema.MACS.claim(port.tenant, port.subnet.network(), mac));
  }

  private boolean take(Claim claim) {
    return !store.isTaken(claim) && claim(claim);
  }

  private boolean claim(Claim claim) {
    return claimed == null || claimed.add(claim);
  }

  private boolean takeOfport(Placed port, int ofport) {
    long slot = slot(port.switchKey, ofport);
    if (vacatedByAnother(slot, port)
        || skipLimit.passesOver(numbers.ofports, slot, port.tenant)
        || !take(PortSchema.OFPORTS.claim(port.switchKey, ofport))) {
      return false;
    }
    numbers.ofports.checkSettled(slot, port.tenant, port.switchKey);
    return true;
  }

  private boolean vacatedByAnother(long slot, Placed port) {
    return vacated.getOrDefault(slot, port.tenant) != port.tenant;
  }

  private long slot(int switchKey, int ofport) {
    return ReleasedOfports.slot(((Switch) store.get(Kind.SWITCH, switchKey)).datapathId(), ofport);
  }
}
