package dev.tern.input.route;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.parse.OperationParser;
import dev.tern.consensus.ReplicatedLog;
import dev.tern.input.http.ApiException;
import dev.tern.input.http.Call;
import dev.tern.input.http.Routes;
import dev.tern.input.replica.Configuration;
import dev.tern.node.http.Response;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Operators look after the replicated log: its members, their disks, and backups. */
public record LogRoutes(ReplicatedLog<?> log, Configuration configuration, Semaphore downloads) {
  private static final int MAX_MEMBERS = 9;

  /** Each keeps the state of its moment in memory, as far as that has changed since. */
  private static final int MOST_BACKUPS = 2;

  public LogRoutes(ReplicatedLog<?> log, Configuration configuration) {
    this(log, configuration, new Semaphore(MOST_BACKUPS));
  }

  public void addTo(Routes routes) {
    routes.forOperators("GET /v1/members", _ -> completedFuture(Response.json(log.status())));
    routes.forOperators("PUT /v1/members", this::changeMembers);
    routes.forOperators("POST /v1/members/{name}/trust-disk", this::trustDisk);
    routes.forOperators("GET /v1/backup", this::backUp);
  }

  private CompletableFuture<Response> changeMembers(Call call) {
    JsonNode body = OperationParser.read(call.request().body());
    JsonNode names = body.path("members");
    if (body.size() != 1
        || !names.isArray()
        || names.size() > MAX_MEMBERS
        || !names.valueStream().allMatch(name -> name.isString() && !name.asString().isEmpty())) {
      throw new ApiException(
          400, "expected {\"members\": [...]}, with up to " + MAX_MEMBERS + " names");
    }
    Set<String> wanted = names.valueStream().map(JsonNode::asString).collect(Collectors.toSet());
    return log.changeMembers(wanted, () -> checkCaller(call))
        .thenApply(_ -> Response.json(Map.of("members", wanted.stream().sorted().toList())));
  }

  /** A change of members can take minutes. */
  private void checkCaller(Call call) {
    if (configuration.accessOf(call.caller()) == null) {
      throw new Refusal(Problem.Code.UNAUTHENTICATED, "the token was revoked");
    } else if (call.request().over().isDone()) {
      throw ApiException.waitedTooLong();
    }
  }

  private CompletableFuture<Response> trustDisk(Call call) {
    String self = log.status().name();
    if (!call.variable("name").equals(self)) {
      throw new ApiException(
          409, "this is " + self + "; send the call to the member that it names");
    }
    return log.trustDisk().thenApply(_ -> Response.json(Map.of("trusted", self)));
  }

  private CompletableFuture<Response> backUp(Call call) {
    if (!downloads.tryAcquire()) {
      throw new ApiException(429, "this member is sending " + MOST_BACKUPS + " backups already");
    }
    call.request().over().thenRun(downloads::release);
    return log.backUp()
        .thenApply(
            image -> Response.download(image::writeTo).withHeader("Cache-Control", "no-store"));
  }
}
