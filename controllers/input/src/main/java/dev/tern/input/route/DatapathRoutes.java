package dev.tern.input.route;

import dev.tern.config.field.Literals;
import dev.tern.config.field.ResourceName;
import dev.tern.confirm.Installs;
import dev.tern.confirm.report.SeatReport;
import dev.tern.input.http.Call;
import dev.tern.input.http.Responses;
import dev.tern.input.http.Routes;
import dev.tern.input.http.Workers;
import dev.tern.input.replica.Configuration;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.node.http.Response;
import dev.tern.universal.DatapathType;
import dev.tern.universal.Seat;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import tools.jackson.core.JsonGenerator;

/** Which datapath and uplinks each switch has, as far as its agent is heard. */
record DatapathRoutes(Configuration configuration, Installs installs, Workers workers) {
  void addTo(Routes routes) {
    routes.forOperators("GET /v1/datapaths?limit&after&switch&physical_networks", this::list);
  }

  private CompletableFuture<Response> list(Call call) {
    int limit = ResourceRoutes.limit(call);
    String after = call.parameter("after", Literals::composed, "");
    String only = call.parameter("switch", Literals::composed, "");
    List<String> asked =
        call.parameter(
            "physical_networks",
            text -> Stream.of(text.split(",")).map(String::strip).map(Literals::name).toList(),
            List.of());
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
              Map<Long, List<ExternalNetwork>> networks = new HashMap<>();
              Map<Long, String> names = new HashMap<>();
              asked.forEach(name -> names.put(mark(name), name));
              catalog
                  .list(call.access(), Kind.EXTERNAL_NETWORK, "", null)
                  .forEachRemaining(
                      each -> {
                        var network = (ExternalNetwork) each;
                        names.put(mark(network.name()), network.name());
                        networks
                            .computeIfAbsent(
                                mark(network.physicalNetwork()), _ -> new ArrayList<>())
                            .add(network);
                      });
              var reports = new CompletableFuture<Map<Integer, SeatReport>>();
              installs.datapathsOf(
                  IntArrayList.toList(switches.stream().mapToInt(Resource::key)),
                  reports::complete);
              return reports.thenApplyAsync(
                  known -> page(switches, known, networks, names, more), workers.bulk(call));
            })
        .thenCompose(page -> page);
  }

  private static Response page(
      List<Resource> switches,
      Map<Integer, SeatReport> reports,
      Map<Long, List<ExternalNetwork>> networks,
      Map<Long, String> names,
      boolean more) {
    return Responses.object(
        json -> {
          json.writeArrayPropertyStart("items");
          for (Resource node : switches) {
            SeatReport report = reports.get(node.key());
            String type = report == null ? null : DatapathType.name(report.datapath());
            if (report != null && type != null) {
              json.writeStartObject()
                  .writeStringProperty("switch", node.name())
                  .writeStringProperty("type", type);
              Map<Long, Boolean> uplinks = report.uplinks();
              if (uplinks != null) {
                writeUplinks(json, uplinks, networks);
                writeLabels(json, uplinks, names);
              }
              json.writeEndObject();
            }
          }
          json.writeEndArray();
          if (more) {
            json.writeStringProperty("next", switches.getLast().name());
          }
        });
  }

  private static long mark(String physicalNetwork) {
    return Seat.mark(ExternalNetwork.label(physicalNetwork));
  }

  /** An agent reports only the hash of a label, so it is told only for a name that is known. */
  private static void writeLabels(
      JsonGenerator json, Map<Long, Boolean> uplinks, Map<Long, String> names) {
    json.writeArrayPropertyStart("physical_networks");
    uplinks.keySet().stream()
        .filter(names::containsKey)
        .sorted(Comparator.comparing(names::get))
        .forEach(
            mark ->
                json.writeStartObject()
                    .writeStringProperty("name", names.get(mark))
                    .writeBooleanProperty("plain", Boolean.TRUE.equals(uplinks.get(mark)))
                    .writeEndObject());
    json.writeEndArray();
  }

  /** An uplink that adds a tag of its own serves no network with a VLAN. */
  private static void writeUplinks(
      JsonGenerator json, Map<Long, Boolean> uplinks, Map<Long, List<ExternalNetwork>> networks) {
    json.writeArrayPropertyStart("uplinks");
    uplinks.entrySet().stream()
        .flatMap(
            uplink ->
                networks.getOrDefault(uplink.getKey(), List.of()).stream()
                    .filter(network -> network.vlan() == 0 || uplink.getValue())
                    .map(network -> Map.entry(network.name(), uplink.getValue())))
        .sorted(Map.Entry.comparingByKey())
        .forEach(
            served ->
                json.writeStartObject()
                    .writeStringProperty("external_network", served.getKey())
                    .writeBooleanProperty("plain", served.getValue())
                    .writeEndObject());
    json.writeEndArray();
  }
}
