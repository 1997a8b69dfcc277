package dev.tern.input.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.config.command.Result;
import dev.tern.config.command.Shortfall;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.View;
import dev.tern.input.http.Call;
import dev.tern.input.http.Etags;
import dev.tern.input.http.Responses;
import dev.tern.input.http.Workers;
import dev.tern.input.waits.InstallWaits.Standing;
import dev.tern.input.waits.PortStates;
import dev.tern.node.http.RequestMemory;
import dev.tern.node.http.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import tools.jackson.core.JsonGenerator;

/**
 * Prints the answers to saved changes. A short request can have a long answer, and may wait minutes
 * for the switches. So many resources are printed at once, and wait as bytes. They are counted
 * before and after, and let go when the client leaves.
 */
record ChangeAnswers(long cluster, PortStates ports, Workers workers) {
  /** Printed resources, and the ports among them. */
  private record Printed(Response resources, List<ResourceName> ports) {}

  private static final Printed NO_RESOURCES =
      new Printed(
          Responses.object(json -> Responses.writeList(json, "resources", List.of())), List.of());

  /** About what a resource, and each entry of its lists, takes until it is printed. */
  private static final int VIEW_BYTES = 256;

  private static final int ITEM_BYTES = 32;

  /** The answer, once it is known how the change stands. */
  CompletableFuture<Response> when(
      CompletableFuture<Standing> standing, Call call, Result.Accepted accepted) {
    long group = accepted.group();
    List<View> views = accepted.resources();
    List<Shortfall> notRestored = accepted.notRestored();
    if (Workers.few(views) && notRestored.isEmpty()) {
      call.request().lease().hold(0);
      return standing.thenApplyAsync(
          stands -> printFew(call, group, stands, views), call.request().thread());
    }
    AtomicReference<List<View>> waiting =
        keep(call, views, weigh(views) + (long) VIEW_BYTES * notRestored.size(), List.of());
    return CompletableFuture.supplyAsync(
            () -> {
              call.request().lease().idle(false);
              List<View> shown = ports.show(waiting.getAndSet(List.of()), false);
              Printed printed = printMany(call, shown, notRestored);
              return keep(call, printed, printed.resources.body().length, NO_RESOURCES);
            },
            workers.bulk(call))
        .thenCombineAsync(
            standing,
            (kept, stands) ->
                Responses.merge(
                    Responses.object(json -> writeHead(json, call, group, stands)),
                    refresh(kept.getAndSet(NO_RESOURCES), stands)),
            workers.bulk(call));
  }

  /** The change is saved, so resources that are too long to send are only left out. */
  private Printed printMany(Call call, List<View> shown, List<Shortfall> notRestored) {
    Response all =
        Responses.object(
            json -> {
              writeShortfalls(json, notRestored);
              json.writeArrayPropertyStart("resources");
              var _ = shown.stream().allMatch(view -> Responses.writeWithinLimit(json, view));
              json.writeEndArray();
            });
    return all.body().length > Responses.LONGEST_ANSWER
        ? NO_RESOURCES
        : new Printed(tagged(all, call, shown), PortStates.among(shown));
  }

  static void writeShortfalls(JsonGenerator json, List<Shortfall> notRestored) {
    if (!notRestored.isEmpty()) {
      json.writeArrayPropertyStart("not_restored");
      for (Shortfall each : notRestored) {
        View.writeName(json.writeStartObject(), each.target());
        json.writeStringProperty("cause", each.cause()).writeEndObject();
      }
      json.writeEndArray();
    }
  }

  private Response refresh(Printed printed, Standing stands) {
    Response old = printed.resources;
    return new Response(
        old.status(),
        old.contentType(),
        old.headers(),
        ports.refresh(old.body(), printed.ports, allUp(stands)));
  }

  private static boolean allUp(Standing stands) {
    return Boolean.TRUE.equals(stands.up());
  }

  private Response printFew(Call call, long group, Standing stands, List<View> views) {
    List<View> shown = ports.show(views, allUp(stands));
    return tagged(
        Responses.object(
            json -> {
              writeHead(json, call, group, stands);
              Responses.writeList(json, "resources", shown);
            }),
        call,
        shown);
  }

  /** A write to a resource's own URL gets the ETag that a read of it would. */
  private Response tagged(Response response, Call call, List<View> views) {
    if (call.variable("name").isEmpty() || views.isEmpty()) {
      return response;
    }
    View view = views.getFirst();
    return Etags.tagged(response, cluster, view.revision(), view.toJson().getBytes(UTF_8));
  }

  private static long weigh(List<View> views) {
    return views.stream().mapToLong(view -> VIEW_BYTES + (long) ITEM_BYTES * view.items()).sum();
  }

  /** Holds and counts a part of the answer for as long as the client is there to read it. */
  private static <T> AtomicReference<T> keep(Call call, T part, long bytes, T nothing) {
    var kept = new AtomicReference<>(part);
    RequestMemory.Lease lease = call.request().lease();
    lease.hold(bytes);
    lease.idle(true);
    call.request()
        .over()
        .thenAccept(
            answered -> {
              if (!answered) {
                kept.set(nothing);
                lease.hold(0);
              }
            });
    return kept;
  }

  private static void writeHead(JsonGenerator json, Call call, long group, Standing standing) {
    standing.writeTo(json.writeNumberProperty("group", group), call.access());
  }
}
