package dev.tern.cli.change;

import dev.tern.cli.common.ClientOptions;
import dev.tern.cli.common.OutputOptions;
import dev.tern.cli.common.ResourceFinder;
import dev.tern.cli.common.ResourceTables;
import dev.tern.cli.common.TextTable;
import dev.tern.client.Answer;
import dev.tern.client.TernClient;
import dev.tern.client.UnavailableException;
import dev.tern.config.field.ResourceName;
import dev.tern.daemon.ExitCode;
import dev.tern.model.Kind;
import dev.tern.node.Json;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/** What every command that makes a change shares: waiting, dry runs, and saying how it went. */
public final class ChangeOptions {
  private static final int MOST_LISTED = 10;
  private static final String UNLISTED = "unlisted_ops";

  @Mixin ClientOptions client = new ClientOptions();

  @Option(
      names = {"-w", "--wait"},
      description = "Wait until every affected switch has the change.")
  boolean await;

  @Option(
      names = "--wait-reachable",
      description = "The same, but not for switches that cannot be reached.")
  boolean awaitReachable;

  @Option(
      names = "--wait-up",
      description = "Wait, and then until every port that was written is plugged in.")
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

  @Option(
      names = "--force",
      description =
          "Go ahead even if that cuts off running guests, or if adopt finds an unregistered switch.")
  boolean force;

  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  private final Set<String> named = new HashSet<>();

  boolean waits() {
    return await || awaitReachable || awaitUp;
  }

  private String until(boolean up) {
    return awaitReachable ? (up ? "reachable,up" : "reachable") : up ? "up" : "installed";
  }

  private static boolean arrived(JsonNode answer) {
    return answer.path("installed").asBoolean(false) || answer.path("reached").asBoolean(false);
  }

  TernClient connect() {
    return client.connect(waits() ? timeout : Duration.ZERO);
  }

  <T> T whereKept(Function<TernClient, T> work) {
    return client.whereKept(waits() ? timeout : Duration.ZERO, work);
  }

  /** HTTP would carry every other character as '?', so that different keys became one. */
  static void checkKey(@Nullable String key) {
    if (key != null && !key.matches("[ -~]+")) {
      throw new IllegalArgumentException("--idempotency-key is empty, or is not ASCII");
    }
  }

  JsonNode submit(TernClient api, List<?> ops) {
    return submit(api, ops, null);
  }

  JsonNode submit(TernClient api, List<?> ops, @Nullable String key) {
    return submit(api, "/v1/changes?", Map.of("ops", ops), ops, key);
  }

  /** The same for any call that makes a change. Its path must be ready for more parameters. */
  JsonNode submit(
      TernClient api, String path, @Nullable Object body, List<?> ops, @Nullable String key) {
    String query =
        dryRun
            ? "dry_run=true"
            : waits() ? "wait=%s&timeout=%dms".formatted(until(awaitUp), timeout.toMillis()) : "";
    String sentKey = key == null ? UUID.randomUUID().toString() : key;
    BiFunction<String, Predicate<Answer>, Answer> request =
        (more, unkept) ->

            // One input controller may lack a past from which another is saving the change.
            api.send(
                "POST", path + query + more, body, sentKey, unkept.or(it -> it.status() == 410));
    if (dryRun) {
      JsonNode answer = request.apply("", _ -> false).orThrow().json();
      JsonNode cut = answer.at("/dry_run/cuts_off");
      if (!cut.isEmpty()) {
        warn("this would cut off " + guests(cut) + (allowed(cut) ? "" : "\nIt needs --force."));
      }
      return answer;
    }
    Answer answer = spare(request, "&spare_running=true", this::allowed);
    JsonNode cut = cutsOff(answer);
    if (!cut.isEmpty()) {
      // Another port may have come up meanwhile.
      answer = spare(request, force ? "" : "&spare_enabled=true", JsonNode::isEmpty);
      warn("this cuts off " + guests(cut));
    }
    return withUnlisted(answer.orThrow().json(), ops);
  }

  /** A cluster that is short of room for kept answers leaves the resources out of a long one. */
  private JsonNode withUnlisted(JsonNode answer, List<?> ops) {
    if (!answer.has("resources") || !answer.get("resources").isEmpty()) {
      return answer;
    }
    List<JsonNode> writes =
        Json.MAPPER
            .valueToTree(ops)
            .valueStream()
            .filter(op -> !op.path("op").asString("").equalsIgnoreCase("delete"))
            .toList();
    if (!writes.isEmpty()) {
      warn(
          "the answer for group "
              + answer.path("group")
              + " has no resources, so the operations are listed as sent; 'tern get' shows what was saved");
      ((ObjectNode) answer).putArray(UNLISTED).addAll(writes);
    }
    return answer;
  }

  /** The resources of an answer, or else the operations that wrote them. */
  static JsonNode written(JsonNode answer) {
    return answer.path(answer.has(UNLISTED) ? UNLISTED : "resources");
  }

  /**
   * Asks for {@code --force} unless the guests that the answer names may be cut off. Another try of
   * the request may find none running, so that waits until no such try is left.
   */
  private Answer spare(
      BiFunction<String, Predicate<Answer>, Answer> request,
      String parameter,
      Predicate<JsonNode> mayCut) {
    List<JsonNode> refused = new ArrayList<>();
    Predicate<Answer> stops =
        answer -> {
          JsonNode cut = cutsOff(answer);
          if (cut.isEmpty() || mayCut.test(cut)) {
            return false;
          }
          refused.add(cut);
          return true;
        };
    try {
      Answer answer = request.apply(parameter, stops);
      if (stops.test(answer)) {
        throw needsForce(refused.getLast());
      }
      return answer;
    } catch (UnavailableException unknown) {
      if (!refused.isEmpty()) {
        warn("one input controller says that this would cut off " + guests(refused.getLast()));
      }
      throw unknown;
    }
  }

  private static JsonNode cutsOff(Answer answer) {
    return answer.status() == 409 ? answer.problem().path("cuts_off") : MissingNode.getInstance();
  }

  private static IllegalStateException needsForce(JsonNode cut) {
    return new IllegalStateException(
        "this would cut off " + guests(cut) + "\nAdd --force to do it anyway.");
  }

  /**
   * Stands for the answer to a change that is known only by its group.
   *
   * @param installed waits in another way, for a tenant or a group that has left the history
   */
  JsonNode savedEarlier(
      TernClient api, long group, List<ObjectNode> ops, BooleanSupplier installed) {
    long deadline = System.nanoTime() + timeout.toNanos();
    ObjectNode answer = Json.MAPPER.createObjectNode().put("group", group);
    if (waits()) {
      String path =
          "/v1/groups/%d?wait=%s&timeout=%dms".formatted(group, until(false), timeout.toMillis());
      Answer now = api.send("GET", path, null, "");
      if (now.ok()) {
        answer.setAll(((ObjectNode) now.json()).retain("installed", "reached", "pending_switches"));
      } else {
        answer.put("installed", installed.getAsBoolean());
      }
    }
    return awaitUp ? answer.put("up", areUp(api, ops, deadline)) : answer;
  }

  /** With {@code --wait-up}, waits for the ports of operations that are saved already. */
  boolean portsComeUp(TernClient api, List<ObjectNode> ops) {
    return !awaitUp || dryRun || areUp(api, ops, System.nanoTime() + timeout.toNanos());
  }

  /** Whether the ports that the operations leave come up by the deadline, and then still are. */
  private static boolean areUp(TernClient api, List<ObjectNode> ops, long deadline) {
    Set<ResourceName> ports = new HashSet<>();
    for (ObjectNode op : ops) {
      ResourceName name = ResourceFinder.nameOf(op);
      if (ResourceFinder.is("delete", op)) {
        ports.remove(name);
      } else if (name.kind() == Kind.PORT) {
        ports.add(name);
      }
    }
    return ports.stream().allMatch(name -> isUp(api, name, deadline))
        && ports.stream().allMatch(name -> isUp(api, name, System.nanoTime()));
  }

  private static boolean isUp(TernClient api, ResourceName name, long deadline) {
    long left = Math.max(1, Duration.ofNanos(deadline - System.nanoTime()).toMillis());
    return ResourceFinder.ifThere(
            () -> List.of(new ResourceFinder(api).get(name, "?wait=up&timeout=" + left + "ms")))
        .stream()
        .anyMatch(ChangeOptions::knownUp);
  }

  public static boolean knownUp(JsonNode port) {
    return port.path("up").asBoolean(false) && !port.path("up_stale").asBoolean(false);
  }

  /**
   * Notes the ports that the user's own operations disable. That has no other purpose than to cut
   * them off, and must not fail for lack of an option.
   */
  void asksByName(List<? extends JsonNode> ops) {
    ops.stream()
        .filter(op -> op.path("kind").asString("").equals("port"))
        .filter(op -> !op.path("enabled").asBoolean(true))
        .forEach(op -> named.add(port(op)));
  }

  private boolean allowed(JsonNode cut) {
    return force || cut.valueStream().map(ChangeOptions::port).allMatch(named::contains);
  }

  private static String port(JsonNode port) {
    return ResourceFinder.composed(port.path("tenant"))
        + "/"
        + ResourceFinder.composed(port.path("name"));
  }

  private static String guests(JsonNode cut) {
    return (cut.size() == 1 ? "a running guest:" : cut.size() + " running guests:")
        + cut.valueStream()
            .limit(MOST_LISTED)
            .map(
                port ->
                    "\n  port " + port(port) + " is running, and " + port.path("reason").asString())
            .collect(Collectors.joining())
        + (cut.size() > MOST_LISTED ? "\n  and " + (cut.size() - MOST_LISTED) + " more" : "");
  }

  private void warn(String text) {
    command.commandLine().getErr().printf("tern: %s%n", text).flush();
  }

  /** Prints the answer, after a line for each operation in text, and returns the exit code. */
  int report(OutputOptions output, List<? extends JsonNode> ops, JsonNode answer) {
    return report(output, ops, List.of(answer));
  }

  /** The same for operations that may have taken several changes. */
  int report(OutputOptions output, List<? extends JsonNode> ops, List<JsonNode> answers) {
    output.print(
        answers.size() == 1 ? answers.getFirst() : Map.of("changes", answers),
        out -> {
          describe(out, ops, answers);
          out.println(outcome(answers));
        });
    return answers.stream().mapToInt(this::exitCode).max().orElse(0);
  }

  String outcome(List<JsonNode> answers) {
    return answers.stream().map(this::outcome).collect(Collectors.joining(System.lineSeparator()));
  }

  int exitCode(JsonNode answer) {
    return waits() && !dryRun && !(arrived(answer) && answer.path("up").asBoolean(true))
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
    if (arrived(answer)) {
      return "%s and installed, except on %s, which cannot be reached.%s"
          .formatted(
              saved,
              pending(answer.path("pending_switches")),
              !awaitUp
                  ? ""
                  : answer.path("up").asBoolean(false)
                      ? " Every port is up."
                      : " Not every port is up.");
    }
    return waits()
        ? saved + ", but still waiting for " + pending(answer.path("pending_switches")) + "."
        : saved + ".";
  }

  static String pending(JsonNode switches) {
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

  private static void describe(
      PrintWriter out, List<? extends JsonNode> ops, List<JsonNode> answers) {
    TextTable table = new TextTable("OP", "RESOURCE", "");
    for (JsonNode op : ops) {
      if (op.path("op").asString("").equalsIgnoreCase("delete")) {
        table.row(
            "delete",
            ResourceFinder.nameOf(op),
            op.path("cascade").asBoolean(false) ? "with cascade" : "");
      }
    }
    for (JsonNode answer : answers) {
      written(answer)
          .forEach(
              resource ->
                  table.row(
                      "write",
                      ResourceFinder.nameOf(resource),
                      ResourceTables.allocated(resource)));
      answer
          .path("also_changed")
          .forEach(
              resource ->
                  table.row(
                      "also change",
                      ResourceFinder.nameOf(resource),
                      ResourceTables.allocated(resource)));
      answer
          .path("also_deleted")
          .forEach(resource -> table.row("also delete", ResourceFinder.nameOf(resource), ""));
    }
    table.print(out);
  }
}
