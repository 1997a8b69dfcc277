package dev.tern.input.route;

import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.parse.OperationParser;
import dev.tern.input.duty.Attendances;
import dev.tern.input.duty.Placer;
import dev.tern.input.health.Controllers;
import dev.tern.input.http.ApiException;
import dev.tern.input.http.Call;
import dev.tern.input.http.Routes;
import dev.tern.input.replica.Configuration;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Member;
import dev.tern.node.http.Response;
import dev.tern.node.map.Attendance;
import dev.tern.node.map.ShardMap;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Operators list, add, drain and remove logical and chassis controllers. */
public record NodeRoutes(
    Configuration configuration,
    Controllers controllers,
    Attendances attendances,
    Placer placer,
    Executor worker) {
  /** What every call answers. */
  record Listing(long map, boolean settled, List<Item> items, List<String> removed) {}

  record Item(
      String name,
      String role,
      String host,
      int port,
      String zone,
      boolean draining,
      boolean heard,
      Collection<Integer> shards,
      Collection<Integer> loading) {}

  private interface Edit {
    ShardMap apply(NodeEdits edits, Function<String, Attendance> seen);
  }

  public void addTo(Routes routes) {
    routes.forOperators(
        "GET /v1/nodes",
        call -> configuration.caughtUp(call).thenComposeAsync(_ -> list(), worker));
    routes.forOperators(
        "PUT /v1/nodes/{name}",
        call -> {
          ShardMap.Node node =
              NodeEdits.parse(call.variable("name"), OperationParser.read(call.request().body()));
          return edit(call, (edits, _) -> edits.add(node));
        });
    routes.forOperators(
        "POST /v1/nodes/{name}/drain",
        call -> edit(call, (edits, seen) -> edits.drain(call.variable("name"), seen)));
    routes.forOperators(
        "DELETE /v1/nodes/{name}",
        call -> edit(call, (edits, _) -> edits.remove(call.variable("name"))));
  }

  private CompletableFuture<Function<String, Attendance>> seen() {
    return attendances
        .ask(controllers.map())
        .thenApply(it -> it.orElse(attendances.desk()::attendance));
  }

  private CompletableFuture<Response> list() {
    return seen().thenApplyAsync(this::list, worker);
  }

  private Response list(Function<String, Attendance> seen) {
    ShardMap map = controllers.map();
    List<Item> items =
        map.nodes().stream()
            .sorted(Comparator.comparing(ShardMap.Node::layer))
            .map(node -> item(map, node, seen.apply(node.name())))
            .toList();
    return Response.json(
        new Listing(
            map.number(),
            placer.settled(map, seen),
            items,
            map.removed().stream().filter(map::hasRemoved).toList()));
  }

  private Item item(ShardMap map, ShardMap.Node node, Attendance seen) {
    Member member = node.member();
    return new Item(
        node.name(),
        node.layer().toString(),
        member.host(),
        member.port(),
        member.zoneOrHost(),
        node.draining(),
        seen.heard(),
        map.held(node.layer(), node.name()),
        map.inherited(node.layer(), node.name()));
  }

  private CompletableFuture<Response> edit(Call call, Edit edit) {
    return configuration
        .caughtUp(call)
        .thenComposeAsync(_ -> seen(), worker)
        .thenComposeAsync(seen -> edit(call, edit, seen), worker);
  }

  /** The cluster file may list one that was removed, and whose address is free. */
  private List<Member> voters() {
    List<String> names = attendances.members().get();
    return controllers.inputs().stream().filter(it -> names.contains(it.name())).toList();
  }

  /** If another map gets into the log first, this node has applied it by then, and edits that. */
  private CompletableFuture<Response> edit(
      Call call, Edit edit, Function<String, Attendance> seen) {
    configuration.levels().require(FeatureLevel.REGION);
    ShardMap map = controllers.map();
    ShardMap next = edit.apply(new NodeEdits(map, controllers.file(), voters()), seen);
    if (next.equals(map)) {
      return list();
    }
    var command = new Command.Remap(next.numbered(map.number() + 1));
    return configuration
        .submit(new Command.OnBehalf(call.caller(), null, command))
        .thenComposeAsync(
            result -> {
              if (!(result instanceof Result.Refused(Problem problem))) {
                return list();
              } else if (problem.code() != Problem.Code.CONFLICT) {
                throw new Refusal(problem);
              } else if (call.request().over().isDone()) {
                throw ApiException.waitedTooLong();
              }
              return edit(call, edit, seen);
            },
            worker);
  }
}
