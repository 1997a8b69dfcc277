package dev.tern.config.schema;

import dev.tern.config.field.Field;
import dev.tern.config.field.FieldSet;
import dev.tern.config.field.Fields;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ValueType;
import dev.tern.model.AddressPair;
import dev.tern.model.Addresses;
import dev.tern.model.Cidr;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Subnet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** A port's allowed address pairs, and the slots of those that several ports may share. */
public final class AddressPairs {
  static final FieldSet<AddressPair> PAIR = new FieldSet<>();
  static final Field<Cidr> IP =
      PAIR.value(0, "ip", ValueType.IP_OR_RANGE, AddressPair::range)
          .required()
          .about("An address, or a range such as 0.0.0.0/0 or ::/0.");
  static final Field<Long> MAC =
      PAIR.value(1, "mac", ValueType.MAC, pair -> pair.mac() == 0 ? null : pair.mac())
          .about("By default the port's own.");

  private AddressPairs() {}

  /** Every earlier port of the change must be in the store. */
  static List<AddressPair> of(Written it, boolean broadcast) {
    List<Fields> given = it.fields().getOr(PortSchema.PAIRS, List.of());
    if (given.isEmpty()) {
      return List.of();
    }
    Set<AddressPair> distinct = new HashSet<>();
    Set<Cidr> slotted = new HashSet<>();
    List<AddressPair> pairs = new ArrayList<>();
    for (Fields fields : given) {
      var pair = new AddressPair(fields.require(IP), fields.getOr(MAC, 0L), AddressPair.NO_SLOT);
      if (pair.range().first().isV6() && it.fields().get(PortSchema.IP6) == null) {
        throw Refusal.invalid(
                pair.range()
                    + " is IPv6, and subnet "
                    + it.get(PortSchema.SUBNET)
                    + " has no cidr6")
            .in(PortSchema.PAIRS);
      }
      if (pair.range().first().isV6() && pair.single() && !broadcast) {
        throw Refusal.invalid(
                "a single IPv6 address in a pair needs a network with broadcast; an appliance may have a range, such as a /64")
            .in(PortSchema.PAIRS);
      }
      if (distinct.add(pair)) {
        // With broadcast, the guest that has an address answers for it under its port's MAC.
        boolean shared =
            pair.single()
                && !pair.range().first().isV6()
                && !(broadcast && (pair.mac() == 0 || pair.mac() == it.get(PortSchema.MAC)));
        boolean first = shared && slotted.add(pair.range());
        pairs.add(first ? new AddressPair(pair.range(), pair.mac(), slot(it, pair.range())) : pair);
      }
    }
    return List.copyOf(pairs);
  }

  static Claim claim(int subnet, Cidr address, int slot) {
    return PortSchema.SLOTS.claim(
        subnet, Integer.toUnsignedLong(address.base()) * AddressPair.SLOTS + slot);
  }

  /** The slots that the port has, and that its written pairs still need. */
  public static List<Claim> kept(Port old, Fields written) {
    List<Fields> given = written.getOr(PortSchema.PAIRS, List.of());
    return old.pairs().stream()
        .filter(
            pair ->
                pair.slot() != AddressPair.NO_SLOT
                    && given.stream().anyMatch(each -> pair.range().equals(each.get(IP))))
        .map(pair -> claim(old.subnet(), pair.range(), pair.slot()))
        .toList();
  }

  private static int slot(Written it, Cidr address) {
    int subnet = it.keyOf(PortSchema.SUBNET);
    List<AddressPair> had = it.continued() instanceof Port old ? old.pairs() : List.of();
    return IntStream.concat(
            had.stream().filter(pair -> pair.range().equals(address)).mapToInt(AddressPair::slot),
            IntStream.range(0, AddressPair.SLOTS))
        .filter(slot -> slot != AddressPair.NO_SLOT && it.mayTake(claim(subnet, address, slot)))
        .findFirst()
        .orElseThrow(
            () ->
                new Refusal(
                        Problem.Code.TOO_LARGE,
                        "at most "
                            + AddressPair.SLOTS
                            + " ports of a subnet may share "
                            + Addresses.ip(address.base()))
                    .in(PortSchema.PAIRS));
  }

  /** Whether {@link #checkMacsOfSlots} could object to the port anywhere. */
  public static boolean mayMeetASlot(Port port) {
    return !port.pairs().isEmpty() || Addresses.isForSharing(port.mac());
  }

  /**
   * An older port may have the very MAC that stands for a slot. No change may bring the two
   * together, or begin a migration of either, since their rules could then have one key.
   */
  static void checkMacsOfSlots(Port port, Written it) {
    if (!mayMeetASlot(port)) {
      return;
    }
    var own = (Subnet) it.saved(Kind.SUBNET, port.subnet());
    int network = own.network();
    boolean carried =
        it.formerly(PortSchema.SUBNET) instanceof Subnet was
            && (was.network() != network || !was.cidr().equals(own.cidr()));
    if (!carried
        && it.continued() instanceof Port old
        && old.mac() == port.mac()
        && old.subnet() == port.subnet()
        && old.pairs().containsAll(port.pairs())
        && (port.migratingTo() == null || port.migratingTo().equals(old.migratingTo()))) {
      return;
    }
    for (AddressPair pair : port.pairs()) {
      if (pair.slot() != AddressPair.NO_SLOT) {
        long mac = Addresses.ofSlot(pair.range().base(), pair.slot());
        if (mac == port.mac() || !it.mayTake(PortSchema.MACS.claim(port.tenant(), network, mac))) {
          throw clash(mac).in(PortSchema.PAIRS);
        }
      }
    }
    var address = new Cidr((int) port.mac(), Integer.SIZE);
    int slot = (int) (port.mac() >>> Integer.SIZE) % AddressPair.SLOTS;
    Subnet subnet = it.overlapping(network, address);
    if (port.mac() == Addresses.ofSlot(address.base(), slot)
        && subnet != null
        && !it.mayTake(claim(subnet.key(), address, slot))) {
      throw clash(port.mac()).in(PortSchema.MAC);
    }
  }

  private static Refusal clash(long mac) {
    return new Refusal(
        Problem.Code.CONFLICT,
        "the shared address "
            + Addresses.ip((int) mac)
            + " needs the MAC "
            + Addresses.mac(mac)
            + "; give the port that has it another");
  }
}
