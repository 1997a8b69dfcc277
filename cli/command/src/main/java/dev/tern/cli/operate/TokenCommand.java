package dev.tern.cli.operate;

import dev.tern.cli.common.ClientOptions;
import dev.tern.cli.common.KindName;
import dev.tern.cli.common.OutputOptions;
import dev.tern.cli.common.ResourceFinder;
import dev.tern.cli.common.TextTable;
import dev.tern.client.TernClient;
import dev.tern.config.command.Caller;
import dev.tern.model.Kind;
import dev.tern.node.Suggestions;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "token",
    description =
        "Issue, list, rotate and revoke the tokens of tenants, operators and compute services.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      TokenCommand.Issue.class,
      TokenCommand.ListIds.class,
      TokenCommand.Rotate.class,
      TokenCommand.Revoke.class
    })
public final class TokenCommand {
  private static final String NAMED = "/v1/tokens";

  abstract static class OfHolder implements Runnable {
    @Parameters(
        index = "0",
        arity = "0..1",
        paramLabel = "NAME",
        description = "The tenant, or the operator or compute service.")
    String name = "";

    @Option(
        names = "--operator",
        description = "NAME is an operator, who may do anything but trust-disk.")
    boolean operator;

    @Option(
        names = "--compute",
        description = "NAME is a compute service, which may bind ports and read them and events.")
    boolean compute;

    @Mixin ClientOptions client = new ClientOptions();
    @Mixin OutputOptions output = new OutputOptions();

    abstract void run(TernClient api);

    @Override
    public final void run() {
      name = ResourceFinder.typed(name);
      if (operator && compute) {
        throw new IllegalArgumentException("give --operator or --compute, not both");
      }
      if (name.isEmpty() && !(this instanceof ListIds)) {
        throw new IllegalArgumentException("whose token? Give a NAME");
      }
      try (TernClient api = client.connect()) {
        run(api);
      }
    }

    String role() {
      return operator ? "operator" : compute ? "compute" : "tenant";
    }

    boolean ofTenant() {
      return !operator && !compute && !name.isEmpty();
    }

    String path() {
      return ofTenant() ? KindName.path(Kind.TENANT, "", name) + "/tokens" : NAMED;
    }

    List<JsonNode> held(TernClient api) {
      return api.get(path())
          .path("items")
          .valueStream()
          .filter(
              token -> ofTenant() || name.isEmpty() || token.path("name").asString().equals(name))
          .filter(token -> !(operator || compute) || token.path("role").asString().equals(role()))
          .toList();
    }

    /** Prints the new token, and gives it. */
    String issue(TernClient api) {
      String query = ofTenant() ? "" : "?role=" + role() + "&name=" + TernClient.escape(name);
      JsonNode issued = api.call("POST", path() + query, null);
      output.print(
          issued,
          out -> {
            output
                .err()
                .println(
                    "Issued token "
                        + issued.path("id").asString()
                        + " for "
                        + role()
                        + " "
                        + name
                        + ".");
            out.println(issued.path("token").asString());
          });
      return issued.path("token").asString();
    }
  }

  @Command(
      name = "issue",
      aliases = "create",
      description = {
        "Print a new token.",
        "It is shown only now: the cluster keeps just its hash."
      },
      footerHeading = "%nExamples:%n",
      footer = {
        "  TERN_TOKEN=$(tern token issue shop) tern get ports",
        "  tern token issue --operator alice"
      })
  static final class Issue extends OfHolder {
    @Override
    void run(TernClient api) {
      issue(api);
    }
  }

  @Command(
      name = "list",
      description =
          "List a tenant's token ids, oldest first. With no NAME, list the tokens of operators and compute services.")
  static final class ListIds extends OfHolder {
    @Override
    void run(TernClient api) {
      List<JsonNode> tokens = held(api);
      output.print(
          Map.of("items", tokens),
          out -> {
            if (ofTenant()) {
              tokens.forEach(token -> out.println(token.path("id").asString()));
              return;
            }
            var table = new TextTable("ID", "ROLE", "NAME", "ISSUED");
            tokens.forEach(
                token ->
                    table.row(
                        Stream.of("id", "role", "name", "issued_at")
                            .map(field -> token.path(field).asString("-"))
                            .toArray()));
            table.print(out);
          });
    }
  }

  @Command(
      name = "rotate",
      description = {
        "Print a new token, and revoke all earlier ones of its holder.",
        "For a change with no gap, issue one, put it to use, and then revoke the old one."
      })
  static final class Rotate extends OfHolder {
    @Override
    void run(TernClient api) {
      List<JsonNode> old = held(api);
      if (old.isEmpty()) {
        throw new IllegalStateException(role() + " " + name + " has no token to replace");
      }
      String issued = issue(api);
      if (output.out().checkError()) {
        throw new IllegalStateException("the new token could not be written, so the old ones stay");
      }
      List<String> ids = old.stream().map(token -> token.path("id").asString()).toList();
      if (ids.contains(Caller.Token.of(api.access().token()).id())) {
        // A token that has revoked itself cannot ask again if the answer is lost.
        api.useToken(issued);
      }
      for (String id : ids) {
        api.call("DELETE", path() + "/" + id, null);
        output.err().println("Revoked token " + id + ".");
      }
    }
  }

  @Command(name = "revoke", description = "End a token.")
  static final class Revoke extends OfHolder {
    @Parameters(
        index = "1",
        paramLabel = "ID",
        description = "The token's id, from 'tern token list'.")
    String id = "";

    @Override
    void run(TernClient api) {
      if (!ofTenant()
          && held(api).stream()
              .noneMatch(token -> token.path("id").asString().equalsIgnoreCase(id))) {
        throw new IllegalStateException(
            role() + " " + name + " has no token with the id " + Suggestions.quote(id));
      }
      api.call("DELETE", path() + "/" + TernClient.escape(id), null);
      output.print(Map.of("revoked", id), out -> out.println("Revoked token " + id + "."));
    }
  }
}
