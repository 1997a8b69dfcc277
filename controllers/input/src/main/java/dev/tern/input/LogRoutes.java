package dev.tern.input;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.config.OperationParser;
import dev.tern.consensus.ReplicatedLog;
import dev.tern.consensus.StateMachine.Image;
import dev.tern.node.http.Response;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Operators look after the replicated log: its members, their disks, and backups. */
record LogRoutes(ReplicatedLog<?> log, Workers workers) {
  private static final int MAX_MEMBERS = 9;

  void addTo(Routes routes) {
    routes.forOperators("GET /v1/members", _ -> completedFuture(Response.json(log.status())));
    routes.forOperators("PUT /v1/members", this::changeMembers);
    routes.forOperators("POST /v1/members/{name}/trust-disk", this::trustDisk);
    routes.forOperators(
        "GET /v1/backup", _ -> log.backUp().thenApplyAsync(LogRoutes::download, workers.bulk()));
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
    return log.changeMembers(wanted)
        .thenApply(_ -> Response.json(Map.of("members", wanted.stream().sorted().toList())));
  }

  private CompletableFuture<Response> trustDisk(Call call) {
    String self = log.status().name();
    if (!call.variable("name").equals(self)) {
      throw new ApiException(
          409, "this is " + self + "; send the call to the member that it names");
    }
    return log.trustDisk().thenApply(_ -> Response.json(Map.of("trusted", self)));
  }

  private static Response download(Image backup) {
    var bytes = new ByteArrayOutputStream();
    try {
      backup.writeTo(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Response.of("application/octet-stream", bytes.toByteArray())
        .withHeader("Cache-Control", "no-store");
  }
}
