package dev.tern.input;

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
record ChangeAnswers(Workers workers) {
  private static final Response NO_RESOURCES = resources(List.of());

  /** The answer, once it is known how the change stands. */
  CompletableFuture<Response> when(
      CompletableFuture<Standing> standing, Call call, Result.Accepted accepted) {
    long group = accepted.group();
    List<View> views = accepted.resources();
    if (Workers.few(views)) {
      call.request().lease().hold(0);
      return standing.thenApplyAsync(
          stands ->
              Responses.object(
                  json -> {
                    writeHead(json, call, group, stands);
                    Responses.writeList(json, "resources", views);
                  }),
          call.request().thread());
    }
    return CompletableFuture.supplyAsync(() -> keep(call, resources(views)), workers.bulk(call))
        .thenCombineAsync(
            standing,
            (kept, stands) ->
                Responses.merge(
                    Responses.object(json -> writeHead(json, call, group, stands)),
                    kept.getAndSet(NO_RESOURCES)),
            workers.bulk(call));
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
