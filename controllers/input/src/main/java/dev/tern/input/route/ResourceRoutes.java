package dev.tern.input.route;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.config.field.Literals;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.View;
import dev.tern.config.store.Catalog;
import dev.tern.confirm.Installs;
import dev.tern.confirm.report.SwitchRules;
import dev.tern.input.api.Api;
import dev.tern.input.event.EventCursor;
import dev.tern.input.event.PortFeed;
import dev.tern.input.http.Call;
import dev.tern.input.http.Etags;
import dev.tern.input.http.ListFilter;
import dev.tern.input.http.Responses;
import dev.tern.input.http.Routes;
import dev.tern.input.http.Workers;
import dev.tern.input.replica.Configuration;
import dev.tern.input.replica.PastStates;
import dev.tern.input.trail.Moment;
import dev.tern.input.waits.PortStates;
import dev.tern.input.waits.WaitCondition;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.node.FeatureLevel;
import dev.tern.node.http.Response;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Every call that reads resources. Each sees all changes that were acknowledged before it. */
public record ResourceRoutes(
    Configuration configuration,
    PastStates past,
    Installs installs,
    PortStates ports,
    Workers workers) {
  private static final int LONGEST_PAGE = 1000;

  /** A page ends with the resource that brings it to this size. */
  private static final int PAGE_BYTES = 1 << 20;

  public void addTo(Routes routes) {
    for (Kind kind : Kind.values()) {
      boolean forTenants = !kind.forOperators();
      String options = kind == Kind.PORT ? "?at&wait&timeout" : "?at";
      routes.add("GET " + Routes.item(kind) + options, forTenants, call -> get(call, kind));
      routes.add(
          "GET " + Routes.collection(kind) + "?at&limit&after&" + filters(kind),
          forTenants,
          call -> list(call, kind));
    }
    routes.forOperators(
        "GET /v1/resources?kind&limit&after&" + filters(Kind.PORT), this::listEverywhere);
    routes.forOperators(
        "GET " + Routes.item(Kind.SWITCH) + "/ports?" + filters(Kind.PORT), this::portsOn);
    routes.forOperators("GET " + Routes.item(Kind.SWITCH) + "/rules", this::rules);
    new AddressRoutes(configuration, workers).addTo(routes);
    new DatapathRoutes(configuration, installs, workers).addTo(routes);
  }

  private static String filters(Kind kind) {
    return String.join("&", ListFilter.parameters(kind));
  }

  private CompletableFuture<Response> get(Call call, Kind kind) {
    var name = new ResourceName(kind, call.variable("tenant"), call.variable("name"));
    Moment at = PastStates.moment(call, "at");
    if (at != null && call.request().parameter("wait") != null) {
      throw Call.invalid("wait", "no wait beside at", "up");
    } else if (at != null) {
      call.access().checkRead(name);
      return past.read(
          call,
          at,
          kind.inTenant() ? name.tenant() : "",
          then -> tagged(then.view(call.access(), then.resource(call.access(), name))));
    }
    return WaitCondition.of(call, WaitCondition.UP) == WaitCondition.SAVED
        ? read(call, name, this::tagged)
        : onceUp(call, name);
  }

  /** If the port is down again by the time that it is read, the wait goes on. */
  private CompletableFuture<Response> onceUp(Call call, ResourceName name) {
    return configuration
        .read(
            call,
            workers.bulk(call),
            catalog -> {
              configuration.levels().require(FeatureLevel.IDENTITY);
              var _ = catalog.resource(call.access(), name);
              return ports.until(call, List.of(name), true);
            })
        .thenCompose(waiting -> waiting)
        .thenCompose(
            wasUp ->
                read(
                    call,
                    name,
                    view ->
                        wasUp && !view.isUp() && System.nanoTime() - call.installDeadline() < 0
                            ? onceUp(call, name)
                            : completedFuture(tagged(view))))
        .thenCompose(answer -> answer);
  }

  private <T> CompletableFuture<T> read(Call call, ResourceName name, Function<View, T> answer) {
    return configuration.read(
        call, workers.bulk(call), name, saved -> answer.apply(ports.show(saved, false)));
  }

  private Response tagged(View view) {
    byte[] body = view.toJson().getBytes(StandardCharsets.UTF_8);
    return Etags.tagged(
        Response.of(Response.JSON, body), configuration.cluster(), view.revision(), body);
  }

  private CompletableFuture<Response> list(Call call, Kind kind) {
    int limit = limit(call);
    String after = call.parameter("after", Literals::composed, "");
    Function<Catalog, Response> query =
        catalog -> {
          var items = catalog.list(call.access(), kind, call.variable("tenant"), after);
          Resource tenant = catalog.find(ResourceName.ofTenant(call.variable("tenant")));
          var few =
              tenant == null ? null : ListFilter.of(call, kind).candidates(catalog, tenant.key());
          if (few != null) {
            items = few.filter(port -> port.name().compareTo(after) > 0).iterator();
          }
          return page(call, catalog, kind, items, limit, PAGE_BYTES, Resource::name);
        };
    Moment at = PastStates.moment(call, "at");
    return at == null
        ? configuration.read(call, workers.bulk(call), query)
        : past.read(call, at, call.variable("tenant"), query);
  }

  private CompletableFuture<Response> listEverywhere(Call call) {
    String given = Objects.requireNonNullElse(call.request().parameter("kind"), "");
    List<Kind> kinds = Arrays.stream(Kind.values()).filter(Kind::inTenant).toList();
    Kind kind =
        kinds.stream()
            .filter(each -> each.toString().equals(given))
            .findFirst()
            .orElseThrow(() -> Call.invalid("kind", "one of " + kinds, given));
    if (kind != Kind.PORT) {
      Api.refuseCompute(call.access());
    }
    String[] after = call.parameter("after", Literals::composed, "").split("/", 2);
    var start = new ResourceName(kind, after[0], after.length > 1 ? after[1] : "");
    int limit = limit(call);
    return configuration.read(
        call,
        workers.bulk(call),
        catalog ->
            page(
                call,
                catalog,
                kind,
                catalog.listEverywhere(start),
                limit,
                PAGE_BYTES,
                last -> catalog.get(Kind.TENANT, last.tenant()).name() + "/" + last.name()));
  }

  static int limit(Call call) {
    return (int) Math.min(LONGEST_PAGE, call.number("limit", LONGEST_PAGE, 1, Long.MAX_VALUE));
  }

  private CompletableFuture<Response> portsOn(Call call) {
    var name = ResourceName.ofSwitch(call.variable("name"));
    return configuration.read(
        call,
        workers.bulk(call),
        catalog -> {
          var bound =
              catalog
                  .portsOn(catalog.resource(call.access(), name).key())
                  .sorted(
                      Comparator.comparing(Resource::name)
                          .thenComparing(port -> catalog.get(Kind.TENANT, port.tenant()).name()))
                  .iterator();
          return page(
              call,
              catalog,
              Kind.PORT,
              bound,
              Integer.MAX_VALUE,
              Integer.MAX_VALUE,
              Resource::name);
        });
  }

  private Response page(
      Call call,
      Catalog catalog,
      Kind kind,
      Iterator<Resource> items,
      int limit,
      int enoughBytes,
      Function<Resource, String> place) {
    var filter = ListFilter.of(call, kind);
    // Nothing tells which ports were up in the past.
    boolean live = call.request().parameter("at") == null;
    String cursor =
        EventCursor.after(catalog.position()).toString()
            + PortFeed.MARK
            + configuration.upPorts().next();
    Response page =
        Responses.object(
            json -> {
              json.writeArrayPropertyStart("items");
              Resource last = null;
              Resource item = filter.next(items, catalog);
              for (int count = 0;
                  item != null && count < limit && Responses.printed(json) < enoughBytes;
                  count++) {
                View view = catalog.view(call.access(), item);
                (live ? ports.show(view, false) : view).writeTo(json);
                last = item;
                item = filter.next(items, catalog);
              }
              json.writeEndArray();
              if (item != null && last != null) {
                json.writeStringProperty("next", place.apply(last));
              }
            });
    // The tag leaves the cursor out, which every change in the cluster moves.
    return Responses.merge(
        Response.json(Map.of("cursor", cursor)),
        Etags.tagged(page, catalog.position().cluster(), 0, page.body()));
  }

  private CompletableFuture<Response> rules(Call call) {
    var name = ResourceName.ofSwitch(call.variable("name"));
    return configuration
        .read(
            call,
            workers.bulk(call),
            catalog -> {
              var answer = new CompletableFuture<Optional<SwitchRules>>();
              int key = catalog.resource(call.access(), name).key();
              installs.rules(key, catalog.position().group(), answer::complete);
              return answer;
            })
        .thenCompose(answer -> answer)
        .thenApplyAsync(
            rules ->
                rules.isPresent()
                    ? Response.json(rules.get())
                    : Response.problem(503, "no chassis controller has answered for " + name),
            workers.bulk(call));
  }
}
