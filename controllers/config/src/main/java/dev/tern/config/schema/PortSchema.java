package dev.tern.config.schema;

import dev.tern.config.field.Allocation;
import dev.tern.config.field.Dependants;
import dev.tern.config.field.Field;
import dev.tern.config.field.FieldSet;
import dev.tern.config.field.Fields;
import dev.tern.config.field.KindFields;
import dev.tern.config.field.Limits;
import dev.tern.config.field.Loss;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.Resources;
import dev.tern.config.field.ValueType;
import dev.tern.model.AddressPair;
import dev.tern.model.Addresses;
import dev.tern.model.Cidr;
import dev.tern.model.Instance;
import dev.tern.model.IpAddress;
import dev.tern.model.Kind;
import dev.tern.model.LinkLayer;
import dev.tern.model.Port;
import dev.tern.model.Port.Binding;
import dev.tern.model.RateLimits;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import dev.tern.model.Switch;
import dev.tern.node.Digests;
import dev.tern.node.Feature;
import dev.tern.node.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A port in the API. {@code PortAllocator} and {@code SeatAllocator} choose what a caller leaves
 * out.
 */
public final class PortSchema extends Schema<Port> {
  private static final KindFields<Port> FIELDS = new KindFields<>();

  public static final Field<String> SUBNET =
      FIELDS
          .reference(0, "subnet", Kind.SUBNET, Port::subnet)
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byLeaving())
          .required();
  public static final Field<Integer> IP =
      FIELDS
          .value(1, "ip", ValueType.IP, Port::ip)
          .is(Dependants.FOLLOWERS, Allocation.within(SubnetSchema.CIDR, SUBNET), Loss.byLeaving())
          .kept()
          .echoed()
          .about("Allocated if left out.");
  public static final Field<IpAddress> IP6 =
      FIELDS
          .value(26, "ip6", ValueType.IP6, Port::ip6)
          .is(Dependants.NONE, Allocation.CHOSEN, Loss.byLeaving())
          .since(FeatureLevel.REGION)
          .kept()
          .echoed()
          .about(
              "In its subnet's cidr6, if that has one. By default it is made from the MAC, as in SLAAC.");
  public static final Field<Long> MAC =
      FIELDS
          .value(2, "mac", ValueType.MAC, Port::mac)
          .is(Dependants.NONE, Allocation.CHOSEN, Loss.byLeaving())
          .kept()
          .echoed()
          .about("Allocated if left out.");
  public static final Field<String> SWITCH =
      FIELDS
          .reference(3, "switch", Kind.SWITCH, port -> switchKey(port.binding()))
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byLeaving())
          .operatorsOnly()
          .echoed();
  public static final Field<Integer> OFPORT =
      FIELDS
          .value(4, "ofport", ValueType.number(1, Binding.LAST_OFPORT), PortSchema::ofport)
          .is(Dependants.NONE, Allocation.ofportOn(SWITCH), Loss.byLeaving())
          .operatorsOnly()
          .kept()
          .echoed()
          .about("Allocated if left out.");
  public static final Field<String> IFACE_ID =
      FIELDS
          .value(32, "iface_id", ValueType.IFACE_ID, Port::ifaceId)
          .is(Dependants.NONE, Allocation.CHOSEN, Loss.byLeaving())
          .since(FeatureLevel.IDENTITY)
          .operatorsOnly()
          .kept()
          .echoed()
          .column(3)
          .about(
              "What the hypervisor writes in the interface's external_ids:iface-id. Unique in"
                  + " the cluster; a UUID if left out.");
  public static final Field<List<String>> SECURITY_GROUPS =
      FIELDS
          .references(
              5,
              "security_groups",
              Kind.SECURITY_GROUP,
              Limits.GROUPS_PER_PORT,
              Port::securityGroups)
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byRemoval())
          .column(1);
  public static final Field<Boolean> FILTERED =
      FIELDS
          .value(6, "filtered", ValueType.FLAG, Port::filtered)
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byBecoming(true))
          .byDefault(true);
  public static final Field<Boolean> ANTI_SPOOFING =
      FIELDS
          .value(24, "anti_spoofing", ValueType.FLAG, port -> port.link().open() ? false : null)
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byLeaving())
          .since(FeatureLevel.STEADY)
          .noColumn()
          .about(
              "With false, which needs filtered: false, the port may use any MAC and IP on its network. Absent while it is on.");
  public static final Field<Boolean> ENABLED =
      FIELDS
          .value(7, "enabled", ValueType.FLAG, Port::enabled)
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byBecoming(false))
          .byDefault(true);
  public static final Field<Boolean> LOCKED =
      FIELDS
          .note(57, "locked", ValueType.FLAG, Loss.byBecoming(true))
          .kept()
          .column(4)
          .about(
              "Set by operators. The port's tenant can then neither enable nor delete it. Kept if left out.");
  public static final Field<List<Fields>> PAIRS =
      FIELDS
          .objects(
              8,
              "allowed_address_pairs",
              AddressPairs.PAIR,
              Limits.PAIRS_PER_PORT,
              Port::pairs,
              pair -> pair.require(AddressPairs.IP),
              _ -> {})
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byRemoval(AddressPair::covers))
          .since(FeatureLevel.GUESTS)
          .sparse()
          .noColumn()
          .about("Further addresses that the port may use.");
  public static final Field<String> MIGRATING_TO =
      FIELDS
          .reference(9, "migrating_to", Kind.SWITCH, port -> switchKey(port.migratingTo()))
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byLeaving())
          .since(FeatureLevel.GUESTS)
          .operatorsOnly()
          .echoed()
          .noColumn()
          .about(
              "A second switch during a live migration. Patching switch to it ends the migration, and null abandons it.");
  public static final Field<String> MIGRATED_FROM =
      FIELDS
          .reference(10, "migrated_from", Kind.SWITCH, port -> switchKey(port.migratedFrom()))
          .is(Dependants.NONE, Allocation.CHOSEN, Loss.clearable(Loss.never()))
          .since(FeatureLevel.GUESTS)
          .operatorsOnly()
          .noColumn()
          .about(
              "The switch that a migration has just left, which passes traffic on until all others know. Tern sets and clears it; null clears it at once.");
  public static final Field<List<String>> EARLIER_SOURCES =
      FIELDS
          .references(
              11,
              "earlier_sources",
              Kind.SWITCH,
              Limits.EARLIER_SOURCES,
              PortSchema::earlierSources)
          .is(Dependants.NONE, Allocation.CHOSEN, Loss.clearable(Loss.never()))
          .since(FeatureLevel.MENDED)
          .operatorsOnly()
          .sparse()
          .noColumn()
          .about(
              "The switches that migrations before that one have left, and that still pass traffic on. Tern sets it, and it is cleared with migrated_from.");
  static final Field<String> HOSTNAME =
      FIELDS
          .value(20, "hostname", ValueType.HOSTNAME, port -> ifSet(port.instance().hostname()))
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byLeaving())
          .since(FeatureLevel.REGION)
          .noColumn()
          .about(
              "Given out by DHCP, and the port's name in its subnet's dns_domain. Ports may share one.");
  public static final Field<String> INSTANCE_ID =
      FIELDS
          .value(21, "instance_id", ValueType.FOREIGN_ID, port -> ifSet(port.instance().id()))
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byLeaving())
          .since(FeatureLevel.REGION)
          .operatorsOnly()
          .noColumn()
          .about("Whose metadata the port's guest gets from the compute service.");
  public static final Field<String> PROJECT_ID =
      FIELDS
          .value(22, "project_id", ValueType.FOREIGN_ID, port -> ifSet(port.instance().project()))
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byLeaving())
          .since(FeatureLevel.REGION)
          .operatorsOnly()
          .noColumn()
          .about("The compute service's id for the owner of that instance.");
  static final Field<Boolean> NETWORK_NAMES_ONLY =
      FIELDS
          .value(
              23,
              "network_names_only",
              ValueType.FLAG,
              port -> port.instance().networkNamesOnly() ? true : null)
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byBecoming(true))
          .since(FeatureLevel.STEADY)
          .noColumn()
          .about(
              "Its guest can look up only the names on its own network, and only that network can look up its name. Absent while it is off.");

  /** Open vSwitch has 32 bits for a rate in bytes, and for the time that a burst lasts. */
  private static final ValueType<Integer> KBPS = ValueType.number(8, 32_000_000);

  private static final FieldSet<RateLimits> RATES = new FieldSet<>();
  private static final Field<Integer> EGRESS_KBPS =
      rate(0, "egress_kbps", KBPS, RateLimits::egressKbps);
  private static final Field<Integer> INGRESS_KBPS =
      rate(1, "ingress_kbps", KBPS, RateLimits::ingressKbps);
  private static final Field<Integer> EGRESS_KPPS =
      rate(2, "egress_kpps", ValueType.number(1, 1_000_000), RateLimits::egressKpps);
  public static final Field<Fields> LIMITS =
      FIELDS
          .object(
              25,
              "limits",
              RATES,
              port -> port.limits().equals(RateLimits.NONE) ? null : port.limits())
          .is(
              Dependants.NONE,
              Allocation.GIVEN,
              Loss.of(
                  (old, now) -> now != null && !now.equals(old),
                  (old, now) -> now != null && (old == null || old.covers(now))))
          .since(FeatureLevel.REGION)
          .kept()
          .noColumn()
          .about(
              "Set by operators: the most that the guest may send and receive. Kept if left out.");
  static final Field<Boolean> UP =
      FIELDS
          .readOnly(34, "up", ValueType.FLAG)
          .since(FeatureLevel.IDENTITY)
          .column(2)
          .about(
              "An interface with the port's iface_id is plugged in on its switch, and its rules"
                  + " are there. Reads and wait=up show it.");
  static final Field<Boolean> UP_STALE =
      FIELDS
          .readOnly(36, "up_stale", ValueType.FLAG)
          .since(FeatureLevel.MENDED)
          .column(2)
          .about(
              "The port was up when its switch was last heard of, and Tern does not know whether"
                  + " it still is. Otherwise absent.");
  static final Field<Boolean> BY_NUMBER =
      FIELDS
          .readOnly(35, "by_number", ValueType.FLAG)
          .since(FeatureLevel.IDENTITY)
          .noColumn()
          .about(
              "Operators only. The port was bound under release 0.2.0, and serves the interface"
                  + " at its ofport until its switch gets an ovsdb.");

  /** In a subnet, whose gateway has one too. */
  public static final Unique IPS =
      new Unique(IP, ip -> Addresses.ip((int) ip))
          .inTenant(
              holder -> holder instanceof Port port ? port.ip() : ((Subnet) holder).gatewayIp());

  /** In a subnet, the low half of an address. */
  public static final Unique IPS6 =
      new Unique(IP6, _ -> "this address")
          .inTenant(port -> Objects.requireNonNull(((Port) port).ip6()).low());

  /** In a network. */
  public static final Unique MACS =
      new Unique(MAC, Addresses::mac).inTenant(port -> ((Port) port).mac());

  public static final Unique OFPORTS = new Unique(OFPORT, Long::toString).onSwitchOf(SWITCH);

  /** Seats and zones, on a switch. */
  public static final Unique SEATS = new Unique(SWITCH, Long::toString).onSwitch();

  /** In a subnet: an address that ports share, with one of its slots. */
  static final Unique SLOTS = new Unique(PAIRS, Long::toString);

  /** These two are among all that use an external network. */
  public static final Unique SEGMENT_MACS = new Unique(MAC, Addresses::mac);

  public static final Unique SEGMENT_IPS6 = new Unique(IP6, _ -> "this address");

  /** A hash stands for the id. */
  private static final Unique IFACE_IDS = new Unique(IFACE_ID, _ -> "this id");

  static final PortSchema INSTANCE = new PortSchema();

  private PortSchema() {
    super(
        Port.class,
        FIELDS,
        Referrers.FOLLOW_FIELDS,
        Keys.OWN,
        (_, now) -> now == null || !now.enabled());
  }

  @Override
  public Port build(Written it) {
    checkMac(it, it.get(MAC), MAC);
    for (Fields pair : it.fields().getOr(PAIRS, List.of())) {
      checkMac(it, pair.getOr(AddressPairs.MAC, 0L), PAIRS);
    }
    LinkLayer link = link(it);
    return new Port(
        it.tenant(),
        it.key(),
        it.name(),
        it.revision(),
        it.keyOf(SUBNET),
        it.get(IP),
        it.get(MAC),
        binding(it),
        it.keysOf(SECURITY_GROUPS),
        it.get(FILTERED),
        it.get(ENABLED),
        null,
        AddressPairs.of(it, link.broadcast()),
        null,
        List.of(),
        new Port.Options(
            new Instance(
                it.fields().getOr(HOSTNAME, ""),
                it.fields().getOr(INSTANCE_ID, ""),
                it.fields().getOr(PROJECT_ID, ""),
                it.fields().getOr(NETWORK_NAMES_ONLY, false)),
            limits(it.fields().getOr(LIMITS, Fields.EMPTY)),
            it.fields().get(IP6),
            /* tenure= */ 0,
            /* holder= */ 0,
            ProviderNetworks.segmentOfPort(it),
            link));
  }

  /** The ranges of the pairs among a port's fields. */
  public static List<Cidr> pairsOf(Fields port) {
    return port.getOr(PAIRS, List.of()).stream()
        .map(pair -> pair.require(AddressPairs.IP))
        .toList();
  }

  private static LinkLayer link(Written it) {
    var subnet = (Subnet) it.saved(Kind.SUBNET, it.keyOf(SUBNET));
    boolean open = !it.fields().getOr(ANTI_SPOOFING, true);
    if (open && subnet.provider() != null) {
      throw ProviderNetworks.notYet("a port with no anti-spoofing", ANTI_SPOOFING);
    }
    if (open && it.get(FILTERED)) {
      throw Refusal.invalid(
              "a port with no anti-spoofing cannot be filtered; give it filtered: false")
          .in(ANTI_SPOOFING);
    }
    if (open && !it.fields().getOr(PAIRS, List.of()).isEmpty()) {
      throw Refusal.invalid("a port with no anti-spoofing may use any address, so it has no pairs")
          .in(PAIRS);
    }
    boolean broadcast = it.broadcasts(subnet.network());
    return open || broadcast ? new LinkLayer(open, broadcast) : LinkLayer.NONE;
  }

  private static RateLimits limits(Fields given) {
    return given.isEmpty()
        ? RateLimits.NONE
        : new RateLimits(
            given.getOr(EGRESS_KBPS, 0), given.getOr(INGRESS_KBPS, 0), given.getOr(EGRESS_KPPS, 0));
  }

  /** The limits that keep to both of these. */
  public static Fields lowerOf(Fields one, Fields other) {
    Fields lower = one;
    for (Field<Integer> rate : List.of(EGRESS_KBPS, INGRESS_KBPS, EGRESS_KPPS)) {
      Integer most = other.get(rate);
      lower = most == null ? lower : lower.with(rate, Math.min(most, one.getOr(rate, most)));
    }
    return lower;
  }

  private static Field<Integer> rate(
      int id, String name, ValueType<Integer> type, ToIntFunction<RateLimits> of) {
    return RATES.value(
        id, name, type, limits -> of.applyAsInt(limits) == 0 ? null : of.applyAsInt(limits));
  }

  /** Such a MAC ends in the shared address that it stands for. */
  private static boolean mayShare(Written it, int ip) {
    return ((Subnet) it.saved(Kind.SUBNET, it.keyOf(SUBNET))).cidr().contains(ip)
        || it.fields().getOr(PAIRS, List.of()).stream()
            .anyMatch(pair -> pair.require(AddressPairs.IP).equals(new Cidr(ip, Integer.SIZE)));
  }

  /**
   * A port that has such a MAC from an earlier release keeps it, also through an operator's export.
   */
  private static void checkMac(Written it, long mac, Field<?> field) {
    if (Addresses.isForSharing(mac)
        && Feature.RESERVED_SHARING_MACS.at(it.level())
        && !(it.isPutBack() && !mayShare(it, (int) mac))
        && !(it.before() instanceof Port old
            && (old.mac() == mac || old.pairs().stream().anyMatch(pair -> pair.mac() == mac)))) {
      throw Refusal.invalid(
              "MAC addresses that start with 0e:74, or with 0e:80 to 0e:8f, are kept for shared addresses")
          .in(field);
    }
  }

  @Override
  void checkBeside(Port port, Written it) {
    if (Feature.SLOT_MACS_CHECKED.at(it.level())) {
      AddressPairs.checkMacsOfSlots(port, it);
    }
  }

  @Override
  List<Claim> claims(Port port, Resources others) {
    List<Claim> claims = new ArrayList<>(6);
    claims.add(IPS.claim(port.tenant(), port.subnet(), port.ip()));
    claims.add(
        MACS.claim(
            port.tenant(),
            ((Subnet) others.get(Kind.SUBNET, port.subnet())).network(),
            port.mac()));
    IpAddress ip6 = port.ip6();
    if (ip6 != null) {
      claims.add(IPS6.claim(port.tenant(), port.subnet(), ip6.low()));
    }
    if (port.segment() != null) {
      int segment = port.segment().externalNetwork();
      claims.add(OutsideAddressFields.ADDRESSES.claim(segment, port.ip()));
      claims.add(SEGMENT_MACS.claim(segment, port.mac()));
      if (ip6 != null) {
        claims.add(SEGMENT_IPS6.claim(segment, ip6.low()));
      }
    }
    Binding at = port.binding();
    if (at != null) {
      claims.add(OFPORTS.claim(at.switchKey(), at.ofport()));
    }
    List<Binding> bindings = port.bindings();
    for (int i = 0; i < bindings.size(); i++) {
      Binding each = bindings.get(i);
      claims.add(SEATS.claim(each.switchKey(), each.seat()));
      if (each.zone() != each.seat()) {
        claims.add(SEATS.claim(each.switchKey(), each.zone()));
      }
    }
    for (int i = 0; i < port.pairs().size(); i++) {
      AddressPair pair = port.pairs().get(i);
      if (pair.slot() != AddressPair.NO_SLOT) {
        claims.add(AddressPairs.claim(port.subnet(), pair.range(), pair.slot()));
      }
    }
    if (port.ifaceId() != null) {
      claims.add(claimOf(port.ifaceId()));
    }
    return claims;
  }

  public static Claim claimOf(String ifaceId) {
    return IFACE_IDS.claim(Unique.CLUSTER, Digests.HASH.hashCharsToLong(ifaceId));
  }

  private static @Nullable Binding binding(Written it) {
    int key = it.keyOf(SWITCH);
    if (key == Resource.NO_KEY) {
      return null;
    }
    Switch node = (Switch) it.saved(Kind.SWITCH, key);
    return new Binding(key, node.tunnelIp(), it.get(OFPORT));
  }

  private static int switchKey(@Nullable Binding at) {
    return at == null ? Resource.NO_KEY : at.switchKey();
  }

  private static List<Integer> earlierSources(Port port) {
    List<Binding> earlier = port.earlierSources();
    return earlier.isEmpty() ? List.of() : earlier.stream().map(Binding::switchKey).toList();
  }

  private static @Nullable Integer ofport(Port port) {
    return port.binding() == null ? null : port.binding().ofport();
  }
}
