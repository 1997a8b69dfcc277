package dev.tern.config;

import dev.tern.model.Cidr;
import dev.tern.model.Router;
import dev.tern.model.Router.Route;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A router in the API. */
final class RouterSchema extends Schema<Router> {
  private static final FieldSet<Router> FIELDS = new FieldSet<>();

  private static final FieldSet<Route> ROUTE = new FieldSet<>();

  static final Field<Cidr> DESTINATION =
      ROUTE
          .value(19, "destination", ValueType.range(Literals::cidr), Route::destination)
          .required();
  static final Field<Integer> NEXTHOP =
      ROUTE.value(20, "nexthop", ValueType.IP, Route::nexthop).required();

  static final Field<List<Fields>> ROUTES =
      FIELDS.objects(
          21,
          "routes",
          ROUTE,
          Limits.ROUTES_PER_ROUTER,
          Router::routes,
          _ -> {},
          RouterSchema::checkRoutes);

  static final RouterSchema INSTANCE = new RouterSchema();

  private RouterSchema() {
    super(Router.class, FIELDS);
  }

  @Override
  Router build(Written it) {
    List<Route> routes =
        it.fields().getOr(ROUTES, List.of()).stream()
            .map(route -> new Route(route.require(DESTINATION), route.require(NEXTHOP)))
            .toList();
    return new Router(it.tenant(), it.key(), it.name(), it.revision(), routes);
  }

  @Override
  List<Claim> claims(Router router, Resources others) {
    return List.of();
  }

  private static void checkRoutes(List<Fields> routes) {
    Set<Cidr> destinations = new HashSet<>();
    for (int i = 0; i < routes.size(); i++) {
      try {
        Cidr destination = routes.get(i).require(DESTINATION);
        routes.get(i).require(NEXTHOP);
        if (!destinations.add(destination)) {
          throw Refusal.invalid("an earlier route already goes to " + destination).in(DESTINATION);
        }
      } catch (Refusal refusal) {
        throw refusal.in("[" + i + "]");
      }
    }
  }
}
