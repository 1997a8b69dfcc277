package dev.tern.input;

import dev.tern.config.ConfigMachine.Page;
import dev.tern.config.ResourceName;
import dev.tern.confirm.Installs;
import dev.tern.confirm.SwitchRules;
import dev.tern.model.Kind;
import dev.tern.node.http.Response;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Every call that reads resources. Each sees all changes that were acknowledged before it. */
record ResourceRoutes(Configuration configuration, Installs installs, Workers workers) {
  private static final int LONGEST_PAGE = 1000;
  private static final int LIST_COST = 5;

  static String collection(Kind kind) {
    return (kind.inTenant() ? "/v1/tenants/{tenant}/" : "/v1/") + kind.collection();
  }

  static String item(Kind kind) {
    return collection(kind) + "/{name}";
  }

  void addTo(Routes routes) {
    for (Kind kind : Kind.values()) {
      int cost = kind == Kind.SWITCH ? 0 : 1;
      routes.forTenants("GET " + item(kind), cost, call -> get(call, kind));
      routes.forTenants(
          "GET " + collection(kind) + "?limit&after", cost * LIST_COST, call -> list(call, kind));
    }
    routes.forOperators("GET " + item(Kind.SWITCH) + "/ports", this::ports);
    routes.forOperators("GET " + item(Kind.SWITCH) + "/rules", this::rules);
  }

  private CompletableFuture<Response> get(Call call, Kind kind) {
    var name = new ResourceName(kind, call.variable("tenant"), call.variable("name"));
    return configuration
        .read(machine -> machine.get(call.caller(), name))
        .thenApplyAsync(
            view -> Response.of(Response.JSON, view.toJson().getBytes(StandardCharsets.UTF_8)),
            call.request().thread());
  }

  private CompletableFuture<Response> list(Call call, Kind kind) {
    int limit = (int) Math.min(LONGEST_PAGE, call.number("limit", LONGEST_PAGE, 1, Long.MAX_VALUE));
    String after = call.request().parameter("after");
    return configuration
        .read(machine -> machine.list(call.caller(), kind, call.variable("tenant"), after, limit))
        .thenApplyAsync(ResourceRoutes::print, workers.bulk(call));
  }

  private CompletableFuture<Response> ports(Call call) {
    return configuration
        .read(machine -> new Page(machine.portsOn(call.caller(), call.variable("name")), null))
        .thenApplyAsync(ResourceRoutes::print, workers.bulk(call));
  }

  private static Response print(Page page) {
    return Responses.object(
        json -> {
          Responses.writeList(json, "items", page.items());
          if (page.next() != null) {
            json.writeStringProperty("next", page.next());
          }
        });
  }

  private CompletableFuture<Response> rules(Call call) {
    var name = ResourceName.ofSwitch(call.variable("name"));
    return configuration
        .read(
            machine -> {
              var answer = new CompletableFuture<Optional<SwitchRules>>();
              int key = machine.resource(call.caller(), name).key();
              installs.rules(key, machine.position().group(), answer::complete);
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
