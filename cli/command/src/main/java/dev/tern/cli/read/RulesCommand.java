package dev.tern.cli.read;

import dev.tern.cli.common.ClientOptions;
import dev.tern.cli.common.KindName;
import dev.tern.cli.common.OutputOptions;
import dev.tern.client.TernClient;
import dev.tern.model.Kind;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "rules",
    description = "Print the rules that a switch should hold, in ovs-ofctl syntax.")
public final class RulesCommand implements Runnable {
  @Parameters(paramLabel = "SWITCH", description = "The switch's name.")
  String name = "";

  @Mixin ClientOptions client = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public void run() {
    try (TernClient api = client.connect()) {
      JsonNode answer = api.get(KindName.path(Kind.SWITCH, "", name) + "/rules");
      output.print(
          answer,
          out -> {
            out.println(
                "# "
                    + answer.path("rules").size()
                    + " rules at group "
                    + answer.path("group").asLong());
            answer.path("rules").forEach(rule -> out.append(rule.asString()).append('\n'));
          });
    }
  }
}
