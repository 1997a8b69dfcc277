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
import dev.tern.model.Cidr;
import dev.tern.model.IpAddress;
import dev.tern.model.Kind;
import dev.tern.model.OutsideAddress;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.model.Router.Route;
import dev.tern.node.FeatureLevel;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** A router in the API. */
public final class RouterSchema extends Schema<Router> {
  private static final KindFields<Router> FIELDS = new KindFields<>();

  private static final FieldSet<Route> ROUTE = new FieldSet<>();

  static final Field<Cidr> DESTINATION =
      ROUTE.value(19, "destination", ValueType.ANY_RANGE, Route::destination).required();
  static final Field<IpAddress> NEXTHOP =
      ROUTE.value(20, "nexthop", ValueType.ANY_IP, Route::nexthop).required();

  /** A new route can take traffic from another, or drop it. */
  static final Field<List<Fields>> ROUTES =
      routes(FIELDS, 21, "routes", Limits.ROUTES_PER_ROUTER, Router::routes)
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byAnyChange());

  public static final Field<String> EXTERNAL_NETWORK =
      FIELDS
          .reference(
              22,
              "external_network",
              Kind.EXTERNAL_NETWORK,
              router ->
                  router.outsideAddress() == null
                      ? Resource.NO_KEY
                      : router.outsideAddress().network())
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byLeaving())
          .since(FeatureLevel.GUESTS)
          .about("The router's subnets reach it through source NAT.");
  public static final Field<Integer> EXTERNAL_IP =
      FIELDS
          .value(
              23,
              "external_ip",
              ValueType.IP,
              router -> router.outsideAddress() == null ? null : router.outsideAddress().ip())
          .is(Dependants.NONE, Allocation.outsideAddressOn(EXTERNAL_NETWORK), Loss.byLeaving())
          .since(FeatureLevel.GUESTS)
          .kept()
          .echoed()
          .about("The address that the outside sees. Allocated if left out.");
  static final Field<String> GATEWAY_SWITCH = OutsideAddressFields.gatewaySwitch(FIELDS, 24);

  static final RouterSchema INSTANCE = new RouterSchema();

  private RouterSchema() {
    super(Router.class, FIELDS, Referrers.FOLLOW_FIELDS, Keys.TUNNEL, Loss.byDeletion());
  }

  static <R> KindFields<R>.Undeclared<List<Route>, List<Fields>> routes(
      KindFields<R> in, int id, String name, int most, Function<R, List<Route>> routes) {
    return in.objects(id, name, ROUTE, most, routes, _ -> {}, RouterSchema::checkRoutes);
  }

  static List<Route> routes(Written it, Field<List<Fields>> field) {
    return it.fields().getOr(field, List.of()).stream()
        .map(route -> new Route(route.require(DESTINATION), route.require(NEXTHOP)))
        .toList();
  }

  @Override
  public Router build(Written it) {
    OutsideAddress outsideAddress = null;
    if (it.fields().get(EXTERNAL_NETWORK) != null) {
      outsideAddress = it.outsideAddress(EXTERNAL_NETWORK, EXTERNAL_IP, true, true);
    } else if (it.fields().get(EXTERNAL_IP) != null
        && (it.namesOutside()
            || !(it.before() instanceof Router old && old.outsideAddress() != null))) {
      throw Refusal.invalid("needs an external_network").in(EXTERNAL_IP);
    }
    return new Router(
        it.tenant(), it.key(), it.name(), it.revision(), routes(it, ROUTES), outsideAddress);
  }

  @Override
  List<Claim> claims(Router router, Resources others) {
    return router.outsideAddress() == null
        ? List.of()
        : OutsideAddressFields.claims(router.outsideAddress());
  }

  @Override
  public String fieldOf(Claim claim) {
    return EXTERNAL_IP.name();
  }

  private static void checkRoutes(List<Fields> routes) {
    Set<Cidr> destinations = new HashSet<>();
    for (int i = 0; i < routes.size(); i++) {
      try {
        Cidr destination = routes.get(i).require(DESTINATION);
        IpAddress nexthop = routes.get(i).require(NEXTHOP);
        if (nexthop.family() != destination.family()) {
          throw Refusal.invalid(
                  nexthop + " and " + destination + " must both be IPv4, or both IPv6")
              .in(NEXTHOP);
        }
        if (!destinations.add(destination)) {
          throw Refusal.invalid("an earlier route already goes to " + destination).in(DESTINATION);
        }
      } catch (Refusal refusal) {
        throw refusal.in("[" + i + "]");
      }
    }
  }
}
