package dev.tern.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.config.Result;
import dev.tern.config.View;
import dev.tern.input.InstallWaits.Standing;
import dev.tern.node.http.Response;
import dev.tern.node.http.Room;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import tools.jackson.core.JsonGenerator;

/**
 * Prints the answers to saved changes. A short request can have a long answer, and may wait minutes
 * for the switches. So many resources are printed at once, and wait as bytes that are counted.
 */
record ChangeAnswers(long cluster, PortStates ports, Workers workers) {
  private static final Response NO_RESOURCES = resources(List.of());

  /** The answer, once it is known how the change stands. */
  CompletableFuture<Response> when(
      CompletableFuture<Standing> standing, Call call, Result.Accepted accepted) {
    long group = accepted.group();
    List<View> views = accepted.resources();
    if (Workers.few(views)) {
      call.request().lease().hold(0);
      return standing.thenCompose(stands -> printFew(call, group, stands, views));
    }
    return CompletableFuture.supplyAsync(
            () -> {
              // After a wait, only the head can tell whether ports are up.
              List<View> shown =
                  call.request().parameter("wait") == null ? ports.show(views, true) : views;
              return keep(call, tagged(resources(shown), call, shown));
            },
            workers.bulk(call))
        .thenCombineAsync(
            standing,
            (kept, stands) ->
                Responses.merge(
                    Responses.object(json -> writeHead(json, call, group, stands)),
                    kept.getAndSet(NO_RESOURCES)),
            workers.bulk(call));
  }

  private CompletableFuture<Response> printFew(
      Call call, long group, Standing stands, List<View> views) {
    boolean slow = ports.mustLookUp(views);
    return CompletableFuture.supplyAsync(
        () -> {
          List<View> shown = ports.show(views, slow);
          return tagged(
              Responses.object(
                  json -> {
                    writeHead(json, call, group, stands);
                    Responses.writeList(json, "resources", shown);
                  }),
              call,
              shown);
        },
        slow ? workers.bulk(call) : call.request().thread());
  }

  /** A write to a resource's own URL gets the ETag that a read of it would. */
  private Response tagged(Response response, Call call, List<View> views) {
    if (call.variable("name").isEmpty() || views.isEmpty()) {
      return response;
    }
    View view = views.getFirst();
    return Etags.tagged(response, cluster, view.revision(), view.toJson().getBytes(UTF_8));
  }

  /** Holds the printed resources for as long as the client is there to read them. */
  private static AtomicReference<Response> keep(Call call, Response resources) {
    var kept = new AtomicReference<>(resources);
    Room.Lease lease = call.request().lease();
    lease.hold(resources.body().length);
    lease.idle(true);
    call.request()
        .over()
        .thenAccept(
            answered -> {
              if (!answered) {
                kept.set(NO_RESOURCES);
                lease.hold(0);
              }
            });
    return kept;
  }

  private static void writeHead(JsonGenerator json, Call call, long group, Standing standing) {
    standing.writeTo(json.writeNumberProperty("group", group), call.access());
  }

  private static Response resources(List<View> views) {
    return Responses.object(json -> Responses.writeList(json, "resources", views));
  }
}
