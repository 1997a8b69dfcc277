package dev.tern.cli.read;

import dev.tern.cli.common.ClientOptions;
import dev.tern.cli.common.OutputOptions;
import dev.tern.cli.common.TextTable;
import dev.tern.client.TernClient;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code tern status}. */
@Command(name = "status", description = "Show the controllers, and the switches that are behind.")
public final class StatusCommand implements Callable<Integer> {
  private static final int MOST_SWITCHES_SHOWN = 20;

  @Parameters(
      arity = "0..1",
      paramLabel = "SWITCH",
      description = "Show what waits for this switch instead.")
  @Nullable String switchName;

  @Option(names = "--shards", description = "Show the zones, and who runs each shard, instead.")
  boolean shards;

  @Mixin ClientOptions client = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() {
    try (TernClient api = client.connect()) {
      if (switchName != null) {
        JsonNode waiting = api.get("/v1/status/switches/" + TernClient.escape(switchName));
        output.print(waiting, out -> printWaiting(waiting, out));
        return 0;
      }
      JsonNode status = api.get("/v1/status");
      output.print(
          status,
          out -> {
            if (shards) {
              printShards(status, out);
            } else {
              print(status, out);
            }
          });
      return 0;
    }
  }

  private static void printWaiting(JsonNode waiting, PrintWriter out) {
    String tenants =
        waiting
            .path("tenants")
            .valueStream()
            .map(JsonNode::asString)
            .collect(Collectors.joining(", "));
    String wait = waiting.path("unknown").asBoolean(false) ? "may wait" : "wait";
    out.println(
        "Tenants that " + wait + " for it: " + (tenants.isEmpty() ? "none known" : tenants));
    out.println(
        "Changes that "
            + wait
            + " for it: "
            + (waiting.path("at_least").asBoolean() ? "at least " : "")
            + cell(waiting, "count"));
    if (!waiting.path("changes").isEmpty()) {
      var table = new TextTable("GROUP", "TIME", "CALLER", "OPERATIONS", "FIRST");
      waiting
          .path("changes")
          .forEach(
              each ->
                  table.row(
                      cell(each, "group"),
                      cell(each, "time"),
                      cell(each, "caller"),
                      cell(each, "operations"),
                      cell(each, "first")));
      table.print(out);
    }
  }

  private static void printShards(JsonNode status, PrintWriter out) {
    var zones = new TextTable("ZONE", "CONTROLLERS", "SERVING", "SWITCHES", "LAGGING", "UNKNOWN");
    for (JsonNode zone : status.path("zones")) {
      zones.row(
          cell(zone, "name"),
          cell(zone, "controllers"),
          cell(zone, "serving"),
          cell(zone, "switches"),
          Integer.toString(zone.path("lagging").asInt() - zone.path("unknown").asInt(0)),
          cell(zone, "unknown"));
    }
    zones.print(out);
    out.println();
    var shards = new TextTable("LAYER", "SHARD", "REPLICAS");
    for (JsonNode shard : status.path("shards")) {
      shards.row(
          cell(shard, "role"),
          cell(shard, "shard"),
          shard
              .path("replicas")
              .valueStream()
              .map(
                  it -> cell(it, "node") + (it.path("serving").asBoolean() ? "" : " (not serving)"))
              .collect(Collectors.joining(", ")));
    }
    shards.print(out);
  }

  private static void print(JsonNode status, PrintWriter out) {
    var nodes = new TextTable("NODE", "ROLE", "STATE", "GROUP", "LAG", "ZONE", "");
    for (JsonNode node : status.path("nodes")) {
      nodes.row(
          cell(node, "name"),
          cell(node, "role"),
          state(node),
          cell(node, "group"),
          cell(node, "lag"),
          cell(node, "zone"),
          node.path("detail").asString(""));
    }
    nodes.print(out);
    JsonNode lagging = status.path("lagging_switches");
    out.printf("%n%s%n", summary(status, lagging.size()));
    status.path("survives").optional("summary").ifPresent(words -> out.println(words.asString()));
    status.optional("rollout").ifPresent(words -> out.println(words.asString()));
    limit(status).ifPresent(out::println);
    status.path("advice").forEach(advice -> out.println(advice.asString()));
    for (JsonNode gone : status.path("gone_switches")) {
      out.printf(
          "Another datapath has the address of the deleted %s. If that one is gone for good, run 'tern forget %<s'.%n",
          gone.asString());
    }
    for (JsonNode former : status.path("former_datapaths")) {
      out.printf(
          "The former datapath %sof %s was never emptied. If it is gone for good, run 'tern forget %<s', which leaves the present one alone.%n",
          former.has("datapath_id") ? cell(former, "datapath_id") + " " : "", cell(former, "name"));
    }
    if (lagging.isEmpty()) {
      return;
    }
    out.println();
    var switches = new TextTable("SWITCH", "LAG", "SINCE", "REASON");
    lagging
        .valueStream()
        .limit(MOST_SWITCHES_SHOWN)
        .forEach(
            each ->
                switches.row(
                    cell(each, "name"), lag(status, each), began(each), cell(each, "reason")));
    switches.print(out);
    if (lagging.size() > MOST_SWITCHES_SHOWN) {
      out.println("and " + (lagging.size() - MOST_SWITCHES_SHOWN) + " more; -o json lists them");
    }
  }

  private static String began(JsonNode lagging) {
    return Stream.of("since", "noticed")
        .filter(lagging::hasNonNull)
        .map(field -> cell(lagging, field))
        .min(Comparator.comparing(Instant::parse))
        .orElse("-");
  }

  /** Admission's limit at the controller that answers. */
  private static Optional<String> limit(JsonNode status) {
    return status
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("name").equals(status.path("node")) && node.has("admission"))
        .map(node -> node.path("admission"))
        .map(
            limit ->
                "%s changes may now be on their way to the %s; more would wait."
                    .formatted(cell(limit, "changes"), cell(limit, "stage")))
        .findAny();
  }

  private static String state(JsonNode node) {
    if (!node.path("drained").asBoolean(false)) {
      return cell(node, "state");
    }
    return node.path("healthy").asBoolean() ? "drained" : cell(node, "state") + ", drained";
  }

  private static String lag(JsonNode status, JsonNode lagging) {
    return lagging.path("unknown").asBoolean(false) || !lagging.has("lag")
        ? "-"
        : (status.path("at_least").asBoolean(false) ? "at least " : "") + cell(lagging, "lag");
  }

  private static String summary(JsonNode status, int lagging) {
    boolean level =
        status
            .path("nodes")
            .valueStream()
            .filter(node -> node.path("name").equals(status.path("node")))
            .anyMatch(
                node ->
                    node.path("healthy").asBoolean(false)
                        || node.path("group").asLong(-1)
                            >= status.path("committed").asLong(Long.MAX_VALUE));
    String committed =
        status.has("committed")
            ? "Committed through group "
                + cell(status, "committed")
                + (status.path("at_least").asBoolean(false) ? " at least" : "")
            : "How far the log has come is not known";
    if (!level) {
      return "%s. %s has not caught up, and may not know of every switch."
          .formatted(committed, cell(status, "node"));
    } else if (lagging > 0) {
      long deleted =
          status
              .path("lagging_switches")
              .valueStream()
              .filter(each -> each.path("deleted").asBoolean(false))
              .count();
      return "%s. Of %s switches%s, %d %s not known to be up to date."
          .formatted(
              committed,
              cell(status, "switches"),
              deleted == 0 ? "" : " and " + deleted + " deleted",
              lagging,
              lagging == 1 ? "is" : "are");
    }
    return "%s, and installed through %s on all %s switches."
        .formatted(committed, cell(status, "installed"), cell(status, "switches"));
  }

  private static String cell(JsonNode object, String field) {
    return object.hasNonNull(field) ? object.get(field).asString() : "-";
  }
}
