package dev.tern.config.schema;

import dev.tern.config.field.Allocation;
import dev.tern.config.field.Dependants;
import dev.tern.config.field.Field;
import dev.tern.config.field.FieldSet;
import dev.tern.config.field.Fields;
import dev.tern.config.field.Ipv6Literals;
import dev.tern.config.field.KindFields;
import dev.tern.config.field.Limits;
import dev.tern.config.field.Literals;
import dev.tern.config.field.Loss;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.Resources;
import dev.tern.config.field.ValueType;
import dev.tern.model.Addresses;
import dev.tern.model.Cidr;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.ExternalNetwork.Range;
import dev.tern.model.ExternalNetwork.Range6;
import dev.tern.model.IpAddress;
import dev.tern.model.Kind;
import dev.tern.model.Network;
import dev.tern.node.Feature;
import dev.tern.node.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An external network in the API. {@code Drafts} rewrites its {@code OutsideAddressAllocator} with
 * it.
 */
public final class ExternalNetworkSchema extends Schema<ExternalNetwork> {
  private static final KindFields<ExternalNetwork> FIELDS = new KindFields<>();

  static final Field<Cidr> CIDR =
      FIELDS
          .value(0, "cidr", ValueType.range(Literals::subnetCidr), ExternalNetwork::cidr)
          .is(Dependants.REFERRERS, Allocation.GIVEN, Loss.byLeaving())
          .required();
  static final Field<Integer> GATEWAY_IP =
      FIELDS
          .value(1, "gateway_ip", ValueType.IP, ExternalNetwork::gatewayIp)
          .is(Dependants.REFERRERS, Allocation.CHOSEN, Loss.byLeaving())
          .echoed()
          .about("The physical router that leads further. By default the first host.");
  static final Field<Cidr> POOL =
      FIELDS
          .value(
              2,
              "pool",
              ValueType.range(Literals::cidr),
              network -> network.pool().equals(network.cidr()) ? null : network.pool())
          .is(Dependants.REFERRERS, Allocation.GIVEN, Loss.never())
          .about("The part of cidr that tenants get addresses from. By default all of it.");
  static final Field<Integer> MTU =
      FIELDS
          .value(3, "mtu", ValueType.MTU, ExternalNetwork::mtu)
          .is(Dependants.REFERRERS, Allocation.GIVEN, Loss.never())
          .byDefault(ExternalNetwork.DEFAULT_MTU)
          .noColumn();
  public static final Field<List<String>> SWITCHES =
      FIELDS
          .references(4, "switches", Kind.SWITCH, Limits.UPLINKS, ExternalNetwork::switches)
          .is(Dependants.REFERRERS, Allocation.GIVEN, Loss.byRemoval())
          .required()
          .about("Those with an interface whose iface-id is uplink/PHYSICAL_NETWORK.");
  static final Field<List<String>> DOWN_SWITCHES =
      FIELDS
          .references(
              5, "down_switches", Kind.SWITCH, Limits.UPLINKS, ExternalNetwork::downSwitches)
          .is(Dependants.REFERRERS, Allocation.GIVEN, Loss.byAnyChange())
          .kept()
          .about(
              "Those that serve no tenant while another is left. Tern writes this as they fail and return.");

  public static final Field<List<String>> TENANTS =
      FIELDS
          .references(
              6,
              "tenants",
              Kind.TENANT,
              Limits.TENANTS_PER_EXTERNAL_NETWORK,
              ExternalNetwork::tenants)
          .is(
              Dependants.REFERRERS,
              Allocation.GIVEN,
              Loss.of(
                  (old, now) -> now != null && (old == null || !Set.copyOf(now).containsAll(old)),
                  (old, now) -> now != null && (old == null || Set.copyOf(old).containsAll(now))))
          .since(FeatureLevel.REGION)
          .kept()
          .about("Those that may name it. By default all may. Kept if left out.");

  private static final FieldSet<Range> RANGE = new FieldSet<>();
  private static final Field<Cidr> RANGE_CIDR =
      RANGE.value(0, "cidr", ValueType.range(Literals::subnetCidr), Range::cidr).required();
  private static final Field<Integer> RANGE_GATEWAY_IP =
      RANGE.value(1, "gateway_ip", ValueType.IP, Range::gatewayIp);
  private static final Field<Cidr> RANGE_POOL =
      RANGE.value(
          2,
          "pool",
          ValueType.range(Literals::cidr),
          range -> range.pool().equals(range.cidr()) ? null : range.pool());
  static final Field<List<Fields>> RANGES =
      FIELDS
          .objects(
              7,
              "ranges",
              RANGE,
              Limits.FURTHER_RANGES,
              ExternalNetwork::furtherRanges,
              ExternalNetworkSchema::check,
              _ -> {})
          .is(Dependants.REFERRERS, Allocation.GIVEN, Loss.byRemoval())
          .since(FeatureLevel.REGION)
          .sparse()
          .noColumn()
          .about(
              "Further ranges behind the same uplinks. Each gives addresses once those before it are used up.");

  static final Field<Cidr> CIDR6 =
      FIELDS
          .value(8, "cidr6", ValueType.RANGE6, ofRange6(Range6::cidr))
          .is(Dependants.REFERRERS, Allocation.GIVEN, Loss.byLeaving())
          .since(FeatureLevel.REGION)
          .noColumn()
          .about("The link's own IPv6 range. It goes with pool6.");
  static final Field<IpAddress> GATEWAY_IP6 =
      FIELDS
          .value(9, "gateway_ip6", ValueType.ROUTER_IP6, ofRange6(Range6::gatewayIp))
          .is(Dependants.REFERRERS, Allocation.CHOSEN, Loss.byLeaving())
          .since(FeatureLevel.REGION)
          .echoed()
          .noColumn()
          .about("The physical router, in cidr6 or link-local. By default the first host.");
  static final Field<Cidr> POOL6 =
      FIELDS
          .value(
              10,
              "pool6",
              ValueType.RANGE6,
              ofRange6(six -> six.pool().equals(six.cidr()) ? null : six.pool()))
          .is(Dependants.REFERRERS, Allocation.GIVEN, Loss.byLeaving())
          .since(FeatureLevel.REGION)
          .noColumn()
          .about(
              "Subnets whose cidr6 is in it are routed here. The physical router must take it to be on the link.");

  static final Field<String> PHYSICAL_NETWORK =
      FIELDS
          .value(
              11,
              "physical_network",
              ValueType.NAME,
              network ->
                  network.physicalNetwork().equals(network.name())
                      ? null
                      : network.physicalNetwork())
          .is(Dependants.REFERRERS, Allocation.GIVEN, Loss.byAnyChange())
          .since(FeatureLevel.STEADY)
          .noColumn()
          .about("Its uplinks are labelled uplink/PHYSICAL_NETWORK. By default its own name.");

  static final Field<Integer> VLAN =
      FIELDS
          .value(
              12,
              "vlan",
              ValueType.number(1, 4094),
              network -> network.vlan() == 0 ? null : network.vlan())
          .is(Dependants.REFERRERS, Allocation.GIVEN, Loss.byAnyChange())
          .since(FeatureLevel.STEADY)
          .noColumn()
          .about("The tag of its frames on the uplinks. Leave it out if they are VLAN devices.");

  /** What the ports of its provider networks repeat. */
  public static final List<Field<?>> OF_THE_SEGMENT =
      List.of(PHYSICAL_NETWORK, VLAN, CIDR6, GATEWAY_IP6);

  /** A hash stands for the physical network and the VLAN. */
  private static final Unique SEGMENTS =
      new Unique(VLAN, _ -> "this segment of the physical network");

  static final ExternalNetworkSchema INSTANCE = new ExternalNetworkSchema();

  private ExternalNetworkSchema() {
    super(ExternalNetwork.class, FIELDS, Referrers.FOLLOW_EVERY_WRITE, Keys.OWN, Loss.byDeletion());
  }

  public static boolean onlySaysWhichAreDown(Operation op) {
    return op.verb() == Operation.Verb.PATCH
        && op.fields().mentions(DOWN_SWITCHES)
        && op.fields().with(DOWN_SWITCHES, null).isEmpty();
  }

  @Override
  public ExternalNetwork build(Written it) {
    Cidr cidr = it.get(CIDR);
    int gateway = it.fields().getOr(GATEWAY_IP, cidr.base() + 1);
    if (!cidr.hasHost(gateway)) {
      throw it.outside(GATEWAY_IP, cidr);
    }
    Cidr pool = it.fields().getOr(POOL, cidr);
    checkPool(pool, cidr);
    List<Integer> switches = it.keysOf(SWITCHES);
    List<String> names = it.get(SWITCHES).stream().distinct().toList();
    List<Integer> down =
        it.fields().getOr(DOWN_SWITCHES, List.of()).stream()
            .distinct()
            .filter(names::contains)
            .map(name -> switches.get(names.indexOf(name)))
            .toList();
    return new ExternalNetwork(
        it.key(),
        it.name(),
        it.revision(),
        cidr,
        gateway,
        pool,
        it.get(MTU),
        switches,
        down,
        it.fields().get(TENANTS) == null ? null : it.keysOf(TENANTS),
        furtherRanges(it, cidr),
        range6(it),
        it.fields().getOr(PHYSICAL_NETWORK, it.name()),
        it.fields().getOr(VLAN, 0));
  }

  private static <T> Function<ExternalNetwork, @Nullable T> ofRange6(
      Function<Range6, @Nullable T> part) {
    return network -> network.range6() == null ? null : part.apply(network.range6());
  }

  /** A {@code gateway_ip6} that it had goes when both ranges do. */
  private static @Nullable Range6 range6(Written it) {
    Cidr cidr = it.fields().get(CIDR6);
    Cidr pool = it.fields().get(POOL6);
    IpAddress given = it.fields().get(GATEWAY_IP6);
    Range6 old = it.before() instanceof ExternalNetwork network ? network.range6() : null;
    if (cidr == null
        && pool == null
        && (given == null || (old != null && old.gatewayIp().equals(given)))) {
      return null;
    }
    boolean onlyForGuests = pool == null && Feature.PROVIDER_NETWORKS.at(it.level());
    pool = onlyForGuests ? cidr : pool;
    if (cidr == null || pool == null) {
      throw Refusal.invalid("IPv6 needs both cidr6 and pool6").in(cidr == null ? CIDR6 : POOL6);
    }
    IpAddress gateway = given == null ? cidr.host(cidr.first().low() + 1) : given;
    if (!cidr.contains(gateway) && !Cidr.LINK_LOCAL.contains(gateway)) {
      throw Refusal.invalid(gateway + " is neither in " + cidr + " nor link-local").in(GATEWAY_IP6);
    }
    if (!onlyForGuests
        && (pool.prefix() > Ipv6Literals.SUBNET_PREFIX
            || (cidr.overlaps(pool) && cidr.prefix() <= pool.prefix()))) {
      throw Refusal.invalid(pool + " has no /64 outside " + cidr + " to give a subnet").in(POOL6);
    }
    if (it.get(MTU) < Network.LEAST_MTU6) {
      throw Refusal.invalid("IPv6 needs at least " + Network.LEAST_MTU6).in(MTU);
    }
    return new Range6(cidr, gateway, pool);
  }

  private static void checkPool(Cidr pool, Cidr cidr) {
    if (pool.prefix() < cidr.prefix() || !cidr.contains(pool.base())) {
      throw Refusal.invalid(pool + " is not within " + cidr).in(POOL);
    }
  }

  private static Range range(Fields given) {
    Cidr cidr = given.require(RANGE_CIDR);
    return new Range(
        cidr, given.getOr(RANGE_GATEWAY_IP, cidr.base() + 1), given.getOr(RANGE_POOL, cidr));
  }

  private static void check(Fields given) {
    Range range = range(given);
    if (!range.cidr().hasHost(range.gatewayIp())) {
      throw Refusal.invalid(Addresses.ip(range.gatewayIp()) + " is not a host in " + range.cidr())
          .in(RANGE_GATEWAY_IP);
    }
    checkPool(range.pool(), range.cidr());
  }

  private static List<Range> furtherRanges(Written it, Cidr first) {
    List<Range> ranges =
        it.fields().getOr(RANGES, List.of()).stream().map(ExternalNetworkSchema::range).toList();
    List<Cidr> earlier = new ArrayList<>(List.of(first));
    for (int i = 0; i < ranges.size(); i++) {
      Cidr cidr = ranges.get(i).cidr();
      for (Cidr other : earlier) {
        if (other.overlaps(cidr)) {
          throw Refusal.invalid(cidr + " overlaps " + other)
              .in(RANGE_CIDR)
              .in("[" + i + "]")
              .in(RANGES);
        }
      }
      earlier.add(cidr);
    }
    return ranges;
  }

  @Override
  List<Claim> claims(ExternalNetwork network, Resources others) {
    return Stream.concat(
            network.ranges().stream()
                .map(
                    range ->
                        OutsideAddressFields.ADDRESSES.claim(network.key(), range.gatewayIp())),
            Stream.of(SEGMENTS.claim(Unique.CLUSTER, network.segment())))
        .toList();
  }
}
