package dev.tern.cli.read;

import dev.tern.cli.common.ClientOptions;
import dev.tern.cli.common.KindName;
import dev.tern.cli.common.OutputOptions;
import dev.tern.cli.common.TextTable;
import dev.tern.client.TernClient;
import dev.tern.model.Kind;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "addresses",
    description = "Show which addresses of an external network are used, held or free.",
    footerHeading = "%nExamples:%n",
    footer = {"  tern addresses public", "  tern addresses public --status free"})
public final class AddressesCommand implements Runnable {
  @Parameters(index = "0", paramLabel = "NETWORK", description = "The external network.")
  String network = "";

  @Option(names = "--status", paramLabel = "used|held|free", description = "List only these.")
  String status = "";

  @Mixin ClientOptions client = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public void run() {
    String path =
        KindName.path(Kind.EXTERNAL_NETWORK, "", network)
            + "/addresses?"
            + (status.isEmpty() ? "" : "status=" + TernClient.escape(status) + "&")
            + "after=";
    try (TernClient api = client.connect()) {
      var all = (ObjectNode) api.get(path + "0.0.0.0");
      for (JsonNode next = all.remove("next"); next != null; ) {
        JsonNode page = api.get(path + next.asString());
        page.path("items").forEach(all.withArrayProperty("items")::add);
        next = page.get("next");
      }
      output.print(all, out -> print(all, out));
    }
  }

  private static void print(JsonNode all, PrintWriter out) {
    var table = new TextTable("ADDRESSES", "STATUS", "TENANT", "KIND", "NAME");
    for (JsonNode run : all.path("items")) {
      String first = run.path("first").asString();
      String last = run.path("last").asString();
      table.row(
          first.equals(last) ? first : first + "-" + last,
          run.path("status").asString(),
          run.path("tenant").asString(""),
          run.path("kind").asString(""),
          run.path("name").asString(""));
    }
    table.print(out);
    out.printf("%s used, %s held, %s free%n", all.path("used"), all.path("held"), all.path("free"));
  }
}
