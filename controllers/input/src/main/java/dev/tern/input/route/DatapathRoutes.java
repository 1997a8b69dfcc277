package dev.tern.input.route;

import dev.tern.config.field.Literals;
import dev.tern.config.field.ResourceName;
import dev.tern.confirm.Installs;
import dev.tern.input.http.Call;
import dev.tern.input.http.Responses;
import dev.tern.input.http.Routes;
import dev.tern.input.http.Workers;
import dev.tern.input.replica.Configuration;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.node.http.Response;
import dev.tern.universal.DatapathType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Which datapath each switch has, as far as its agent is heard. */
record DatapathRoutes(Configuration configuration, Installs installs, Workers workers) {
  void addTo(Routes routes) {
    routes.forOperators("GET /v1/datapaths?limit&after&switch", this::list);
  }

  private CompletableFuture<Response> list(Call call) {
    int limit = ResourceRoutes.limit(call);
    String after = call.parameter("after", Literals::composed, "");
    String only = call.parameter("switch", Literals::composed, "");
    return configuration
        .read(
            call,
            workers.bulk(call),
            catalog -> {
              Iterator<Resource> all =
                  only.isEmpty()
                      ? catalog.list(call.access(), Kind.SWITCH, "", after)
                      : List.of(catalog.resource(call.access(), ResourceName.ofSwitch(only)))
                          .iterator();
              List<Resource> switches = new ArrayList<>();
              while (all.hasNext() && switches.size() < limit) {
                switches.add(all.next());
              }
              boolean more = all.hasNext();
              var types = new CompletableFuture<Map<Integer, Integer>>();
              installs.datapathsOf(
                  IntArrayList.toList(switches.stream().mapToInt(Resource::key)), types::complete);
              return types.thenApplyAsync(known -> page(switches, known, more), workers.bulk(call));
            })
        .thenCompose(page -> page);
  }

  private static Response page(List<Resource> switches, Map<Integer, Integer> types, boolean more) {
    return Responses.object(
        json -> {
          json.writeArrayPropertyStart("items");
          for (Resource node : switches) {
            String type = DatapathType.name(types.getOrDefault(node.key(), DatapathType.UNKNOWN));
            if (type != null) {
              json.writeStartObject()
                  .writeStringProperty("switch", node.name())
                  .writeStringProperty("type", type)
                  .writeEndObject();
            }
          }
          json.writeEndArray();
          if (more) {
            json.writeStringProperty("next", switches.getLast().name());
          }
        });
  }
}
