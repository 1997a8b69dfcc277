package dev.tern.input;

import dev.tern.config.Caller.Token;
import dev.tern.config.Command;
import dev.tern.config.Problem;
import dev.tern.config.Refusal;
import dev.tern.config.ResourceName;
import dev.tern.config.Result;
import dev.tern.node.http.Response;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Operators issue, list and revoke tenants' tokens. Only a token's hash reaches the log. */
record TokenRoutes(Configuration configuration, Workers workers) {
  private static final SecureRandom RANDOM = new SecureRandom();

  /** A token as the API shows it: with its secret only in the answer that issues it. */
  record Shown(String id, @Nullable String token) {}

  void addTo(Routes routes) {
    routes.forOperators("POST /v1/tenants/{tenant}/tokens", this::issue);
    routes.forOperators("GET /v1/tenants/{tenant}/tokens", this::list);
    routes.forOperators("DELETE /v1/tenants/{tenant}/tokens/{id}", this::revoke);
  }

  private CompletableFuture<Response> issue(Call call) {
    String secret = Token.newSecret(RANDOM);
    Token token = Token.of(secret);
    var command = new Command.IssueToken(call.variable("tenant"), token);
    return submit(call, command, new Shown(token.id(), secret));
  }

  private CompletableFuture<Response> revoke(Call call) {
    var command = new Command.RevokeToken(call.variable("tenant"), call.variable("id"));
    return submit(call, command, new Shown(command.id(), null));
  }

  private CompletableFuture<Response> submit(Call call, Command command, Shown answer) {
    return configuration
        .submit(command)
        .thenApplyAsync(
            result -> {
              if (result instanceof Result.Refused(Problem problem)) {
                throw new Refusal(
                    configuration.current().explain(call.access(), problem, List.of()));
              }
              return Response.json(answer).withHeader("Cache-Control", "no-store");
            },
            workers.bulk());
  }

  private CompletableFuture<Response> list(Call call) {
    var name = ResourceName.ofTenant(call.variable("tenant"));
    return configuration.read(
        call,
        workers.bulk(),
        catalog -> {
          List<String> ids = configuration.tokenIds(catalog.resource(call.access(), name).key());
          return Response.json(
              Map.of("items", ids.stream().map(id -> new Shown(id, null)).toList()));
        });
  }
}
