package dev.tern.config.schema;

import dev.tern.config.field.Allocation;
import dev.tern.config.field.Dependants;
import dev.tern.config.field.Field;
import dev.tern.config.field.Fields;
import dev.tern.config.field.Ipv6Literals;
import dev.tern.config.field.KindFields;
import dev.tern.config.field.Limits;
import dev.tern.config.field.Literals;
import dev.tern.config.field.Loss;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.Resources;
import dev.tern.config.field.ValueType;
import dev.tern.model.Addresses;
import dev.tern.model.Cidr;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.IpAddress;
import dev.tern.model.Kind;
import dev.tern.model.Network;
import dev.tern.model.OutsideAddress;
import dev.tern.model.Router;
import dev.tern.model.Subnet;
import dev.tern.node.Feature;
import dev.tern.node.FeatureLevel;
import java.util.ArrayList;
import java.util.List;

/** A subnet in the API. {@code Drafts} moves its ports with it. */
public final class SubnetSchema extends Schema<Subnet> {
  private static final KindFields<Subnet> FIELDS = new KindFields<>();

  public static final Field<String> NETWORK =
      FIELDS
          .reference(15, "network", Kind.NETWORK, Subnet::network)
          .is(Dependants.REFERRERS, Allocation.GIVEN, Loss.byLeaving())
          .required();
  public static final Field<Cidr> CIDR =
      FIELDS
          .value(16, "cidr", ValueType.range(Literals::subnetCidr), Subnet::cidr)
          .is(Dependants.ADDRESSES, Allocation.GIVEN, Loss.byLeaving())
          .required()
          .echoed();
  public static final Field<Integer> GATEWAY_IP =
      FIELDS
          .value(17, "gateway_ip", ValueType.IP, Subnet::gatewayIp)
          .is(Dependants.NONE, Allocation.within(CIDR), Loss.byLeaving())
          .kept()
          .echoed()
          .about("By default the first host.");
  public static final Field<Cidr> CIDR6 =
      FIELDS
          .value(25, "cidr6", ValueType.SUBNET6, Subnet::cidr6)
          .is(Dependants.REFERRERS, Allocation.GIVEN, Loss.clearable(Loss.byAnyChange()))
          .since(FeatureLevel.REGION)
          .echoed()
          .about(
              "A /64, in which each port gets an ip6. With auto, one from the pool6 of its router's external network.");
  static final Field<String> ROUTER =
      FIELDS
          .reference(18, "router", Kind.ROUTER, Subnet::router)
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byLeaving());
  static final Field<Boolean> DHCP =
      FIELDS
          .value(
              19,
              "dhcp",
              ValueType.FLAG,
              subnet -> subnet.dhcp() == null ? null : subnet.dhcp().on())
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byBecoming(false))
          .since(FeatureLevel.GUESTS)
          .byDefault(true)
          .noColumn();
  static final Field<List<Integer>> DNS_SERVERS =
      FIELDS
          .value(
              20,
              "dns_servers",
              ValueType.list(ValueType.IP, Limits.DNS_SERVERS),
              subnet -> subnet.dhcpOrDefault().dnsServers())
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byRemoval())
          .since(FeatureLevel.GUESTS)
          .sparse()
          .noColumn()
          .about("Given out by DHCP.");
  static final Field<List<Fields>> HOST_ROUTES =
      RouterSchema.routes(
              FIELDS,
              21,
              "host_routes",
              Limits.HOST_ROUTES,
              subnet -> subnet.dhcpOrDefault().hostRoutes())
          .is(Dependants.NONE, Allocation.GIVEN, Loss.clearable(Loss.byAnyChange()))
          .since(FeatureLevel.GUESTS)
          .sparse()
          .noColumn()
          .about("Given out by DHCP.");
  static final Field<Boolean> METADATA =
      FIELDS
          .value(
              22, "metadata", ValueType.FLAG, subnet -> subnet.services().metadata() ? true : null)
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byLeaving())
          .since(FeatureLevel.REGION)
          .noColumn()
          .about("Whether guests get their metadata at service_ip. Absent while it is off.");
  static final Field<String> DNS_DOMAIN =
      FIELDS
          .value(23, "dns_domain", ValueType.DOMAIN, subnet -> ifSet(subnet.services().domain()))
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byLeaving())
          .since(FeatureLevel.REGION)
          .noColumn()
          .about("Names each port HOSTNAME.DOMAIN, and gives guests a name server at service_ip.");
  static final Field<Integer> SERVICE_IP =
      FIELDS
          .value(
              24,
              "service_ip",
              ValueType.IP,
              subnet -> subnet.services().ip() == 0 ? null : subnet.services().ip())
          .is(Dependants.NONE, Allocation.GIVEN, Loss.clearable(Loss.byAnyChange()))
          .since(FeatureLevel.REGION)
          .noColumn()
          .about(
              "Where guests ask for metadata and names, outside cidr. By default "
                  + Addresses.ip(Subnet.Services.USUAL_IP)
                  + ".");

  static final Field<Boolean> PUBLIC6 =
      FIELDS
          .value(26, "public6", ValueType.FLAG, subnet -> subnet.outside() == null ? null : true)
          .is(Dependants.NONE, Allocation.CHOSEN, Loss.byLeaving())
          .since(FeatureLevel.REGION)
          .derived()
          .noColumn()
          .about(
              "Its cidr6 is in the pool6 of its router's external network, and is routed there. Otherwise absent.");

  static final Field<String> GATEWAY_SWITCH =
      OutsideAddressFields.gatewaySwitch(FIELDS, 27)
          .noColumn()
          .about(
              "On a provider network, the switch on which its router meets the physical machines.");

  /** An external network's own router, where a subnet's router is that. */
  public static final Unique SEGMENT_ROUTERS = new Unique(GATEWAY_IP, ip -> Addresses.ip((int) ip));

  /** The high half of a /64: in a network, in a router, and if it is public, in the cluster. */
  public static final Unique PREFIXES =
      new Unique(
          CIDR6, high -> new Cidr(IpAddress.v6(high, 0), Ipv6Literals.SUBNET_PREFIX).toString());

  static final SubnetSchema INSTANCE = new SubnetSchema();

  private SubnetSchema() {
    super(Subnet.class, FIELDS, Referrers.FOLLOW_FIELDS, Keys.OWN, Loss.byDeletion());
  }

  public static int gateway(Fields subnet) {
    return subnet.getOr(GATEWAY_IP, subnet.require(CIDR).base() + 1);
  }

  @Override
  public Subnet build(Written it) {
    Cidr cidr = it.get(CIDR);
    ExternalNetwork segment =
        Feature.PROVIDER_NETWORKS.at(it.level()) ? it.segmentUnder(it.keyOf(NETWORK)) : null;
    ExternalNetwork.Range range = segment == null ? null : ProviderNetworks.rangeOf(it, segment);
    int gateway =
        range == null ? gateway(it.fields()) : it.fields().getOr(GATEWAY_IP, range.gatewayIp());
    if (!cidr.hasHost(gateway)) {
      throw it.outside(GATEWAY_IP, cidr);
    }
    Cidr cidr6 = it.fields().get(CIDR6);
    Subnet.Outside outside = null;
    if (cidr6 != null) {
      checkMtu((Network) it.saved(Kind.NETWORK, it.keyOf(NETWORK)));
      cidr6 = cidr6.equals(Ipv6Literals.AUTO) ? it.freePrefix(it.keyOf(ROUTER)) : cidr6;
      outside = it.outsideOf(cidr6, it.keyOf(ROUTER));
    }
    return new Subnet(
        it.tenant(),
        it.key(),
        it.name(),
        it.revision(),
        it.keyOf(NETWORK),
        cidr,
        gateway,
        it.keyOf(ROUTER),
        it.hasGuests() ? dhcp(it) : null,
        services(it, cidr),
        cidr6,
        outside,
        segment == null || range == null
            ? null
            : ProviderNetworks.ofSubnet(it, segment, range, gateway, outside));
  }

  private static void checkMtu(Network network) {
    if (network.mtuOrDefault() < Network.LEAST_MTU6) {
      throw Refusal.invalid(
              "IPv6 needs an mtu of at least "
                  + Network.LEAST_MTU6
                  + ", and network "
                  + network.name()
                  + " has "
                  + network.mtu())
          .in(CIDR6);
    }
  }

  private static Subnet.Services services(Written it, Cidr cidr) {
    Fields given = it.fields();
    var services =
        new Subnet.Services(
            given.getOr(METADATA, false), given.getOr(DNS_DOMAIN, ""), given.getOr(SERVICE_IP, 0));
    if (services.ip() >>> 24 == 127) {
      throw Refusal.invalid(
              Addresses.ip(services.ip())
                  + " is a loopback address, so no request would leave a guest")
          .in(SERVICE_IP);
    }
    if (services.any() && cidr.contains(services.ipOrDefault())) {
      throw Refusal.invalid(
              Addresses.ip(services.ipOrDefault())
                  + " lies in "
                  + cidr
                  + ", where a port could have it; choose an address outside")
          .in(SERVICE_IP);
    }
    return services;
  }

  private static Subnet.Dhcp dhcp(Written it) {
    List<Router.Route> routes = RouterSchema.routes(it, HOST_ROUTES);
    if (routes.stream().anyMatch(route -> route.nexthop().isV6())) {
      throw Refusal.invalid("DHCP gives out only IPv4 routes; put IPv6 ones in the router's routes")
          .in(HOST_ROUTES);
    }
    return new Subnet.Dhcp(
        it.get(DHCP), List.copyOf(it.fields().getOr(DNS_SERVERS, List.of())), routes);
  }

  @Override
  List<Claim> claims(Subnet subnet, Resources others) {
    Claim gateway = PortSchema.IPS.claim(subnet.tenant(), subnet.key(), subnet.gatewayIp());
    Cidr cidr6 = subnet.cidr6();
    OutsideAddress router = subnet.routerOnSegment();
    var claims = new ArrayList<>(List.of(gateway));
    if (router != null) {
      claims.addAll(OutsideAddressFields.claims(router));
      if (router.ip() == router.gatewayIp()) { // The external network itself has claimed that.
        claims.set(1, SEGMENT_ROUTERS.claim(router.network(), router.ip()));
      }
    }
    if (cidr6 == null) {
      return claims;
    }
    claims.add(PREFIXES.claim(subnet.network(), cidr6.first().high()));
    if (subnet.routed()) {
      claims.add(PREFIXES.claim(subnet.router(), cidr6.first().high()));
    }
    if (subnet.outside() != null) {
      claims.add(publicClaim(cidr6));
    }
    return claims;
  }

  public static Claim publicClaim(Cidr prefix) {
    return PREFIXES.claim(Unique.CLUSTER, prefix.first().high());
  }

  @Override
  public String fieldOf(Claim claim) {
    return (claim.unique() == PREFIXES ? CIDR6 : GATEWAY_IP).name();
  }

  @Override
  void checkBeside(Subnet subnet, Written it) {
    checkOverlap(subnet, it, Kind.NETWORK, subnet.network());
    checkOverlap(subnet, it, Kind.ROUTER, subnet.router());
  }

  private static void checkOverlap(Subnet subnet, Written it, Kind kind, int parent) {
    Subnet other = it.overlapping(parent, subnet.cidr());
    if (other != null) {
      throw new Refusal(
              Problem.Code.CONFLICT,
              subnet.cidr()
                  + " overlaps subnet "
                  + other.name()
                  + " ("
                  + other.cidr()
                  + ") on "
                  + kind
                  + " "
                  + it.saved(kind, parent).name())
          .in(CIDR);
    }
  }
}
