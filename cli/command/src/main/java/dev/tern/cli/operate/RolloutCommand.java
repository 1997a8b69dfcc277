package dev.tern.cli.operate;

import dev.tern.cli.common.ClientOptions;
import dev.tern.cli.common.OutputOptions;
import dev.tern.cli.common.TextTable;
import dev.tern.client.TernClient;
import dev.tern.daemon.ExitCode;
import dev.tern.launcher.RolloutCalls;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

/** {@code tern rollout}. */
@Command(
    name = "rollout",
    description = "Follow new rules on their way to the switches, hurry them, or take them back.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {RolloutCommand.Show.class, RolloutCommand.Next.class, RolloutCommand.Back.class})
public final class RolloutCommand {
  private static final int MOST_NAMES_SHOWN = 8;

  /** Each command ends by showing the rollout. */
  abstract static class Step implements Callable<Integer> {
    @Mixin ClientOptions client = new ClientOptions();
    @Mixin OutputOptions output = new OutputOptions();

    abstract JsonNode take(RolloutCalls calls);

    boolean succeeded(JsonNode status) {
      return true;
    }

    @Override
    public final Integer call() {
      try (TernClient api = client.connect()) {
        JsonNode status = take(new RolloutCalls(api, output.err()::println));
        output.print(status, out -> print(status, out));
        return succeeded(status) ? 0 : ExitCode.FAILED;
      }
    }

    private static void print(JsonNode status, PrintWriter out) {
      out.println(status.path("summary").asString());
      if (RolloutCalls.in(status, "none")) {
        return;
      }
      out.println();
      var table = new TextTable("SWITCHES", "COUNT", "NAMES");
      row(table, "on the new rules", status.path("on_new_rules"));
      row(table, "on the old rules", status.path("on_old_rules"));
      row(table, "unknown", status.path("unknown"));
      row(table, "in this wave", status.path("in_wave"));
      row(table, "yet to move", status.path("moving"));
      table.print(out);
    }

    private static void row(TextTable table, String which, JsonNode names) {
      String some =
          names
              .valueStream()
              .limit(MOST_NAMES_SHOWN)
              .map(JsonNode::asString)
              .collect(Collectors.joining(", "));
      String more = names.size() > MOST_NAMES_SHOWN ? ", ...; -o json lists all" : "";
      table.row(which, Integer.toString(names.size()), some + more);
    }
  }

  @Command(name = "status", description = "Show which switches have the new rules.")
  static final class Show extends Step {
    @Override
    JsonNode take(RolloutCalls calls) {
      return calls.status();
    }
  }

  @Command(
      name = "next",
      description = "Go on to the next wave without waiting, or begin again after going back.")
  static final class Next extends Step {
    @Override
    JsonNode take(RolloutCalls calls) {
      int wave = calls.next().path("wave").asInt();
      JsonNode now = calls.status();
      return now.path("hurried").asBoolean(false)
          ? calls.until(it -> it.path("wave").asInt() != wave || !it.path("hurried").asBoolean())
          : now;
    }
  }

  @Command(
      name = "back",
      description = "Take every switch back to the old rules, and wait for that.")
  static final class Back extends Step {
    @Override
    JsonNode take(RolloutCalls calls) {
      return calls.back();
    }

    @Override
    boolean succeeded(JsonNode status) {
      return RolloutCalls.in(status, "back");
    }
  }
}
