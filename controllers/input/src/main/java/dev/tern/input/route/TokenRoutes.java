package dev.tern.input.route;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.config.command.Caller.Token;
import dev.tern.config.command.Command;
import dev.tern.config.command.Grant;
import dev.tern.config.command.Result;
import dev.tern.config.field.Literals;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Access.Role;
import dev.tern.config.store.Catalog;
import dev.tern.input.api.Api;
import dev.tern.input.http.ApiException;
import dev.tern.input.http.Call;
import dev.tern.input.http.Routes;
import dev.tern.input.http.Workers;
import dev.tern.input.replica.Configuration;
import dev.tern.model.Resource;
import dev.tern.node.Feature;
import dev.tern.node.http.Response;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Operators issue, list and revoke tokens. Only a token's hash reaches the log. Its secret follows
 * from a random salt, the request's idempotency key and the requester's own secret, so any input
 * controller can tell it again to a retry, and to nobody else.
 */
public record TokenRoutes(Configuration configuration, Workers workers) {
  private static final Logger LOG = LoggerFactory.getLogger(TokenRoutes.class);
  private static final SecureRandom RANDOM = new SecureRandom();

  /** A token as the API shows it: with its secret only in the answer that issues it. */
  record Shown(
      String id,
      @Nullable String token,
      @Nullable String name,
      @Nullable String role,
      @Nullable String issuedAt) {
    static Shown of(Grant grant, @Nullable String secret) {
      Access access = grant.access();
      return new Shown(
          grant.token().id(),
          secret,
          access.isOperator() ? access.name() : null,
          access.role().toString(),
          grant.issuedMillis() == 0 ? null : Instant.ofEpochMilli(grant.issuedMillis()).toString());
    }
  }

  public void addTo(Routes routes) {
    routes.forOperators(
        "POST /v1/tenants/{tenant}/tokens",
        call -> issue(call, Role.TENANT, call.variable("tenant")));
    routes.forOperators("POST /v1/tokens?name&role", this::issueNamed);
    for (String path : List.of("/v1/tenants/{tenant}/tokens", "/v1/tokens")) {
      routes.forOperators("GET " + path, this::list);
      routes.forOperators("DELETE " + path + "/{id}", this::revoke);
    }
  }

  private CompletableFuture<Response> issueNamed(Call call) {
    Role role =
        switch (call.parameter("role", Function.identity(), "").toLowerCase(Locale.ROOT)) {
          case "operator" -> Role.OPERATOR;
          case "compute" -> Role.COMPUTE;
          case String other -> throw Call.invalid("role", "operator or compute", other);
        };
    String name = call.parameter("name", Literals::name, "");
    if (name.isEmpty()) {
      throw Call.invalid("name", "the name of whoever gets the token", name);
    }
    return issue(call, role, name);
  }

  private CompletableFuture<Response> issue(Call call, Role role, String name) {
    String lack = configuration.lackOfRoom();
    if (lack != null) {
      throw new ApiException(503, lack);
    }
    String key =
        Objects.requireNonNullElseGet(call.idempotencyKey(), () -> UUID.randomUUID().toString());
    byte[] seed =
        String.join("\n", Api.secret(call.request()), role.toString(), name, key).getBytes(UTF_8);
    long request = Token.of(Token.secret(seed, 0)).high() | 1;
    long salt = RANDOM.nextLong() | 1;
    Token token = Token.of(Token.secret(seed, salt));
    Command command =
        role == Role.TENANT && !configuration.levels().has(Feature.TOKEN_ROLES)
            ? new Command.IssueToken(name, token)
            : new Command.GrantToken(role, name, token, request, salt);
    return submit(
        call,
        command,
        result -> {
          Grant grant = ((Result.Granted) result).grant();
          LOG.info(
              "{} issued token {} to {}",
              call.access().who(),
              grant.token().id(),
              grant.access().who());
          return Shown.of(grant, Token.secret(seed, grant.request() == 0 ? salt : grant.salt()));
        });
  }

  private CompletableFuture<Response> revoke(Call call) {
    var command = new Command.RevokeToken(call.variable("tenant"), call.variable("id"));
    return submit(
        call,
        command,
        _ -> {
          LOG.info("{} revoked token {}", call.access().who(), command.id());
          return new Shown(command.id(), null, null, null, null);
        });
  }

  private CompletableFuture<Response> submit(
      Call call, Command command, Function<Result, Shown> answer) {
    return configuration
        .submit(configuration.onBehalf(call, command))
        .thenApplyAsync(
            result -> {
              if (result instanceof Result.Refused(Problem problem)) {
                throw new Refusal(
                    configuration.current().explain(call.access(), problem, List.of()));
              }
              return Response.json(answer.apply(result)).withHeader("Cache-Control", "no-store");
            },
            workers.bulk());
  }

  private CompletableFuture<Response> list(Call call) {
    return configuration.read(
        call,
        workers.bulk(),
        catalog ->
            Response.json(
                Map.of(
                    "items",
                    configuration.grants(holder(call, catalog)).stream()
                        .map(grant -> Shown.of(grant, null))
                        .toList())));
  }

  private static int holder(Call call, Catalog catalog) {
    return call.variables().containsKey("tenant")
        ? catalog.resource(call.access(), ResourceName.ofTenant(call.variable("tenant"))).key()
        : Resource.SYSTEM_TENANT;
  }
}
