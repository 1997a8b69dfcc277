package dev.tern.cli.change;

import dev.tern.cli.common.KindName;
import dev.tern.cli.common.OutputOptions;
import dev.tern.cli.common.ResourceFinder;
import dev.tern.cli.common.TypedTime;
import dev.tern.client.TernClient;
import dev.tern.model.Kind;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "revert",
    description = {
      "Put a tenant back as it was, in one new change.",
      "Quotas, locks and limits stay as operators left them."
    },
    footerHeading = "%nExamples:%n",
    footer = {"  tern revert shop --to 10m --diff", "  tern revert shop --to 4711 --wait"})
public final class RevertCommand implements Callable<Integer> {
  @Parameters(paramLabel = "TENANT", description = "The tenant, which may have been deleted.")
  String tenant = "";

  @Option(
      names = "--to",
      required = true,
      paramLabel = "GROUP|TIME",
      description = TypedTime.MOMENT)
  String to = "";

  @Option(names = "--diff", description = "Show each field that would change, and save nothing.")
  boolean diff;

  @Option(
      names = "--keep-placement",
      description = "Leave each port where it is bound, or was bound last.")
  boolean keepPlacement;

  @Option(
      names = "--if-stamp",
      paramLabel = "STAMP",
      description = "Refuse if the tenant has changed since the dry run that printed this.")
  @Nullable String ifStamp;

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "Repeat an earlier command safely. Give --to as a group or a full time.")
  @Nullable String key;

  @Mixin ChangeOptions change = new ChangeOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() {
    if (change.awaitUp) {
      throw new IllegalArgumentException("use --wait, and then 'tern get port --wait-up'");
    }
    ChangeOptions.checkKey(key);
    change.dryRun |= diff;
    String moment = TypedTime.moment("--to", to);
    String path =
        KindName.path(Kind.TENANT, "", ResourceFinder.typed(tenant))
            + "/revert?to="
            + TernClient.escape(moment)
            + (keepPlacement ? "&keep_placement=true" : "")
            + (ifStamp == null ? "" : "&if_stamp=" + TernClient.escape(ifStamp))
            + "&";
    String sentKey = key == null ? FileChange.newKey() : key;
    return change.whereKept(
        api -> {
          if (key != null) {
            api.repeats(key);
          }
          JsonNode answer = change.submit(api, path, null, List.of(), sentKey);
          for (JsonNode each : answer.path("not_restored")) {
            output.warn(
                ResourceFinder.nameOf(each)
                    + " is not as it was: "
                    + each.path("cause").asString());
          }
          if (change.dryRun) {
            return preview(api, moment, answer);
          }
          output.print(answer, out -> out.println(change.outcome(answer)));
          return change.exitCode(answer);
        });
  }

  private int preview(TernClient api, String moment, JsonNode answer) {
    List<ObjectNode> deletes =
        answer
            .path("deleted")
            .valueStream()
            .map(name -> ResourceFinder.op("delete", ResourceFinder.nameOf(name)))
            .toList();
    String stamp = answer.path("stamp").asString();
    if (diff) {
      List<Diff> diffs = Diff.of(new ResourceFinder(api), deletes, List.of(answer));
      output.print(
          Map.of("diff", diffs, "stamp", stamp),
          out -> {
            diffs.forEach(each -> each.print(out));
            out.println(diffs.isEmpty() ? "Nothing would change." : change.outcome(answer));
          });
    } else {
      var _ = change.report(output, deletes, answer);
    }
    output.warn("to save just this, give --to " + moment + " --if-stamp " + stamp);
    return 0;
  }
}
