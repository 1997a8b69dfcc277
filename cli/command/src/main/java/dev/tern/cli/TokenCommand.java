package dev.tern.cli;

import dev.tern.client.TernClient;
import dev.tern.model.Kind;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "token",
    description = "Issue, list and revoke tenants' tokens.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {TokenCommand.Issue.class, TokenCommand.ListIds.class, TokenCommand.Revoke.class})
final class TokenCommand {
  abstract static class OfTenant implements Runnable {
    @Parameters(index = "0", paramLabel = "TENANT", description = "The tenant.")
    String tenant = "";

    @Mixin ClientOptions client = new ClientOptions();
    @Mixin OutputOptions output = new OutputOptions();

    abstract void run(TernClient api, String path);

    @Override
    public final void run() {
      try (TernClient api = client.connect()) {
        run(api, KindName.path(Kind.TENANT, "", tenant) + "/tokens");
      }
    }
  }

  @Command(
      name = "issue",
      aliases = "create",
      description = {
        "Print a new token that acts as the tenant.",
        "It is shown only now: the cluster keeps just its hash."
      },
      footerHeading = "%nExample:%n",
      footer = "  TERN_TOKEN=$(tern token issue shop) tern get ports")
  static final class Issue extends OfTenant {
    @Override
    void run(TernClient api, String path) {
      JsonNode issued = api.call("POST", path, null);
      output.print(
          issued,
          out -> {
            output
                .err()
                .println(
                    "Issued token " + issued.path("id").asString() + " for tenant " + tenant + ".");
            out.println(issued.path("token").asString());
          });
    }
  }

  @Command(name = "list", description = "List the ids of a tenant's tokens, oldest first.")
  static final class ListIds extends OfTenant {
    @Override
    void run(TernClient api, String path) {
      JsonNode tokens = api.get(path);
      output.print(
          tokens,
          out -> tokens.path("items").forEach(token -> out.println(token.path("id").asString())));
    }
  }

  @Command(name = "revoke", description = "End a token.")
  static final class Revoke extends OfTenant {
    @Parameters(
        index = "1",
        paramLabel = "ID",
        description = "The token's id, from 'tern token list'.")
    String id = "";

    @Override
    void run(TernClient api, String path) {
      api.call("DELETE", path + "/" + TernClient.escape(id), null);
      output.print(Map.of("revoked", id), out -> out.println("Revoked token " + id + "."));
    }
  }
}
