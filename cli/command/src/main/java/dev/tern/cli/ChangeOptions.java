package dev.tern.cli;

import dev.tern.client.TernClient;
import dev.tern.daemon.ExitCode;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** What every command that makes a change shares: waiting, dry runs, and saying how it went. */
final class ChangeOptions {
  private static final int MOST_LISTED = 10;

  @Mixin ClientOptions client = new ClientOptions();

  @Option(
      names = {"-w", "--wait"},
      description = "Wait until every affected switch has the change.")
  boolean await;

  @Option(
      names = "--wait-up",
      description = "The same, and then until every port that was written is plugged in.")
  boolean awaitUp;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      description = "How long to wait (default: 10s).")
  Duration timeout = Duration.ofSeconds(10);

  @Option(
      names = "--dry-run",
      description = "Check the change and show its effect, but save nothing.")
  boolean dryRun;

  private boolean waits() {
    return await || awaitUp;
  }

  TernClient connect() {
    return client.connect(waits() ? timeout : Duration.ZERO);
  }

  JsonNode submit(TernClient api, List<?> ops) {
    return submit(api, ops, null);
  }

  JsonNode submit(TernClient api, List<?> ops, @Nullable String key) {
    String query =
        dryRun
            ? "?dry_run=true"
            : waits()
                ? "?wait=%s&timeout=%dms"
                    .formatted(awaitUp ? "up" : "installed", timeout.toMillis())
                : "";
    return api.send(
            "POST",
            "/v1/changes" + query,
            Map.of("ops", ops),
            key == null ? UUID.randomUUID().toString() : key)
        .orThrow()
        .json();
  }

  /** Prints the answer, after a line for each operation in text, and returns the exit code. */
  int report(OutputOptions output, List<? extends JsonNode> ops, JsonNode answer) {
    output.print(
        answer,
        out -> {
          describe(out, ops, answer);
          out.println(outcome(answer));
        });
    return exitCode(answer);
  }

  int exitCode(JsonNode answer) {
    return waits()
            && !dryRun
            && !(answer.path("installed").asBoolean(false) && answer.path("up").asBoolean(true))
        ? ExitCode.NOT_INSTALLED
        : 0;
  }

  String outcome(JsonNode answer) {
    if (dryRun) {
      JsonNode effect = answer.path("dry_run");
      return "Dry run: the change is valid, and nothing was saved."
          + (!effect.has("switches")
              ? ""
              : " It would add %s rules and remove %s, on %s switches."
                  .formatted(
                      effect.path("rules_added"),
                      effect.path("rules_removed"),
                      effect.path("switches")))
          + (!effect.has("uncounted_switches")
              ? ""
              : " That leaves out "
                  + pending(effect.get("uncounted_switches"))
                  + ", whose rules could not be read.");
    }
    String saved = "Saved in group " + answer.path("group").asLong();
    if (answer.path("installed").asBoolean(false)) {
      return saved
          + (!awaitUp
              ? " and installed."
              : answer.path("up").asBoolean(false)
                  ? ", installed and up."
                  : " and installed, but not every port is up.");
    }
    return waits()
        ? saved + ", but still waiting for " + pending(answer.path("pending_switches")) + "."
        : saved + ".";
  }

  private static String pending(JsonNode switches) {
    if (switches.isEmpty()) {
      return switches.asInt(0) > 0
          ? switches.asInt() + " switches"
          : "the controllers to confirm it";
    }
    List<String> first = switches.valueStream().limit(MOST_LISTED).map(JsonNode::asString).toList();
    return String.join(", ", first)
        + (switches.size() > first.size()
            ? " and " + (switches.size() - first.size()) + " more"
            : "");
  }

  private static void describe(PrintWriter out, List<? extends JsonNode> ops, JsonNode answer) {
    TextTable table = new TextTable("OP", "RESOURCE", "");
    for (JsonNode op : ops) {
      if (op.path("op").asString("").equalsIgnoreCase("delete")) {
        table.row(
            "delete",
            ResourceFinder.nameOf(op),
            op.path("cascade").asBoolean(false) ? "with cascade" : "");
      }
    }
    answer
        .path("resources")
        .forEach(
            resource ->
                table.row(
                    "write", ResourceFinder.nameOf(resource), ResourceTables.allocated(resource)));
    table.print(out);
  }
}
