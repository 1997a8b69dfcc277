package dev.tern.input.route;

import dev.tern.config.change.AddressUse;
import dev.tern.config.change.AddressUse.Status;
import dev.tern.config.field.Literals;
import dev.tern.config.field.ResourceName;
import dev.tern.config.field.ValueType;
import dev.tern.input.http.Call;
import dev.tern.input.http.Responses;
import dev.tern.input.http.Routes;
import dev.tern.input.http.Workers;
import dev.tern.input.replica.Configuration;
import dev.tern.model.Addresses;
import dev.tern.model.Kind;
import dev.tern.node.http.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tools.jackson.core.JsonGenerator;

/** Which addresses of an external network are used, held or free. */
record AddressRoutes(Configuration configuration, Workers workers) {
  private static final List<Status> ALL = List.of(Status.values());

  void addTo(Routes routes) {
    routes.forOperators(
        "GET " + Routes.item(Kind.EXTERNAL_NETWORK) + "/addresses?limit&after&status", this::list);
  }

  private CompletableFuture<Response> list(Call call) {
    int limit = ResourceRoutes.limit(call);
    long after = Integer.toUnsignedLong(call.parameter("after", Literals::ip, 0));
    List<Status> wanted = call.parameter("status", AddressRoutes::only, ALL);
    return configuration.readAddresses(
        call,
        workers.bulk(call),
        new ResourceName(Kind.EXTERNAL_NETWORK, "", call.variable("name")),
        runs ->
            Responses.object(
                json -> {
                  for (Status status : ALL) {
                    json.writeNumberProperty(
                        status.toString(),
                        runs.stream()
                            .filter(run -> run.status() == status)
                            .mapToLong(AddressUse::count)
                            .sum());
                  }
                  page(
                      json,
                      runs.stream()
                          .filter(run -> run.end() - 1 > after && wanted.contains(run.status()))
                          .toList(),
                      limit);
                }));
  }

  private static List<Status> only(String status) {
    return List.of(ALL.get(ValueType.indexIn(ALL.stream().map(Status::toString).toList(), status)));
  }

  private static void page(JsonGenerator json, List<AddressUse> runs, int limit) {
    json.writeArrayPropertyStart("items");
    for (AddressUse run : runs.subList(0, Math.min(limit, runs.size()))) {
      json.writeStartObject()
          .writeStringProperty("first", Addresses.ip((int) run.first()))
          .writeStringProperty("last", lastOf(run))
          .writeStringProperty("status", run.status().toString());
      ResourceName holder = run.holder();
      if (holder != null) {
        json.writeStringProperty("kind", holder.kind().toString());
        if (holder.kind().inTenant()) {
          json.writeStringProperty("tenant", holder.tenant());
        }
        json.writeStringProperty("name", holder.name());
      }
      json.writeEndObject();
    }
    json.writeEndArray();
    if (runs.size() > limit) {
      json.writeStringProperty("next", lastOf(runs.get(limit - 1)));
    }
  }

  private static String lastOf(AddressUse run) {
    return Addresses.ip((int) (run.end() - 1));
  }
}
