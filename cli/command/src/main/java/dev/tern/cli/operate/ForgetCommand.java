package dev.tern.cli.operate;

import dev.tern.cli.common.ClientOptions;
import dev.tern.cli.common.OutputOptions;
import dev.tern.client.TernClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code tern forget}. */
@Command(
    name = "forget",
    description = {
      "Stop waiting for a deleted switch that could not be emptied.",
      "Its networks' keys may then go to other tenants, so it must never return with its old rules."
    })
public final class ForgetCommand implements Runnable {
  @Parameters(
      paramLabel = "SWITCH",
      description =
          "The name that it had, or the tunnel address of one that a restore or a recovery has lost.")
  String name = "";

  @Mixin ClientOptions client = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public void run() {
    try (TernClient api = client.connect()) {
      output.print(
          api.call("POST", "/v1/switches/" + TernClient.escape(name) + "/forget", null),
          out ->
              out.println("Tern no longer waits for the rules that " + name + " has left behind."));
    }
  }
}
