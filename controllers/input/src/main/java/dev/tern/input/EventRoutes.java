package dev.tern.input;

import static java.util.Objects.requireNonNull;

import dev.tern.config.Access;
import dev.tern.config.Altered;
import dev.tern.config.ResourceName;
import dev.tern.input.EventFeed.Event;
import dev.tern.input.EventFeed.Page;
import dev.tern.input.Followers.Mark;
import dev.tern.input.Followers.Watch;
import dev.tern.node.FeatureLevel;
import dev.tern.node.http.Response;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import tools.jackson.core.JsonGenerator;

/**
 * The event feed as a long poll. An event names resources and shows none of their fields, and a
 * tenant is matched by key, so it sees neither placement nor an earlier tenant of its name.
 */
record EventRoutes(
    Configuration configuration,
    AppliedState state,
    GroupHistory history,
    Followers followers,
    InstallWaits waits,
    Workers workers) {
  private static final int LONGEST_PAGE = 1000;

  private record News(Page changes, PortFeed ports) {
    boolean any() {
      return !changes.events().isEmpty() || !ports.events().isEmpty();
    }

    /** Whether everything before the mark is told. */
    boolean reaches(Mark mark) {
      return changes.cursor().awaited().isEmpty()
          && changes.cursor().next().group() >= mark.group()
          && ports.next() >= mark.portEvent();
    }

    News skipTo(Mark mark) {
      EventCursor old = changes.cursor();
      var next =
          mark.group() > old.next().group() ? new EventCursor.Place(mark.group(), 0) : old.next();
      return new News(
          new Page(List.of(), new EventCursor(old.cluster(), next, List.of())),
          new PortFeed(List.of(), Math.max(ports.next(), mark.portEvent())));
    }
  }

  void addTo(Routes routes) {
    routes.forTenants("GET /v1/events?cursor&from&limit&wait", this::events);
  }

  private CompletableFuture<Response> events(Call call) {
    int limit = (int) Math.min(LONGEST_PAGE, call.number("limit", LONGEST_PAGE, 1, Long.MAX_VALUE));
    Duration wait = call.duration("wait", Duration.ZERO);
    Access reader = call.access();
    Predicate<Reach> wanted =
        reach -> reader.isOperator() || reach.tenants().contains(reader.key());
    var feed = new EventFeed(history, wanted, waits::installed);
    var poll = new LongPoll(call, configuration, wait, workers.bulk(call));
    var watch = new AtomicReference<>(followers.watch(reader, poll::over));
    return configuration
        .caughtUp()
        .thenComposeAsync(
            _ ->
                poll.until(
                    start(call),
                    last -> {
                      if (requireNonNull(watch.get()).woken().isDone()) {
                        watch.set(followers.watch(reader, poll::over));
                      }
                      PortFeed ports = last.ports().look(configuration.upPorts(), reader, limit);
                      return feed.look(last.changes().cursor(), limit, System.nanoTime())
                          .thenApply(page -> new News(page, ports));
                    },
                    News::any,
                    last -> {
                      Watch sleep = requireNonNull(watch.get());
                      return last.reaches(sleep.from())
                          ? sleep.woken().thenApply(last::skipTo)
                          : poll.pause(last);
                    }),
            workers.bulk(call))
        .thenCompose(
            news ->
                Workers.ifWanted(
                    call,
                    workers.bulk(call),
                    () -> print(news, Api.authenticate(configuration, call.caller()))));
  }

  private News start(Call call) {
    String text = Objects.toString(call.request().parameter("cursor"), "");
    int mark = text.indexOf(PortFeed.MARK);
    EventCursor changes = start(call, mark <= 0 ? text : text.substring(0, mark));
    return new News(new Page(List.of(), changes), PortFeed.at(text, configuration.upPorts()));
  }

  private EventCursor start(Call call, String text) {
    if (text.isEmpty()) {
      long from = call.number("from", history.newest() + 1, 1, Long.MAX_VALUE);
      return new EventCursor(state.cluster(), new EventCursor.Place(from, 0), List.of());
    }
    EventCursor cursor = EventCursor.parse(text);
    if (cursor.cluster() != state.cluster()) {
      throw new ApiException(410, "the cursor is from another cluster, or from before a restore");
    }
    return cursor;
  }

  /** An older member could not read a cursor that has a place among the port events. */
  private Response print(News news, Access reader) {
    boolean ports = configuration.levels().current() >= FeatureLevel.IDENTITY;
    String cursor =
        news.changes().cursor() + (ports ? "" + PortFeed.MARK + news.ports().next() : "");
    return Responses.object(
        json -> {
          json.writeArrayPropertyStart("events");
          news.changes().events().forEach(event -> write(json, event, reader));
          news.ports().writeTo(json.writeEndArray());
          json.writeStringProperty("cursor", cursor);
        });
  }

  private static void write(JsonGenerator json, Event event, Access reader) {
    json.writeStartObject().writeNumberProperty("group", event.change().reach().group());
    json.writeBooleanProperty("installed", event.installed());
    Altered altered = event.change().altered();
    if (altered.revision() != 0) {
      json.writeNumberProperty("revision", altered.revision());
    }
    json.writeArrayPropertyStart("ops");
    for (Altered.Step op : altered.steps(event.change().change().ops())) {
      ResourceName target = op.target();
      if (reader.isOperator() || target.owner().equals(reader.tenant())) {
        json.writeStartObject().writeStringProperty("op", op.verb().toString());
        json.writeStringProperty("kind", target.kind().toString());
        if (target.kind().inTenant()) {
          json.writeStringProperty("tenant", target.tenant());
        }
        json.writeStringProperty("name", target.name()).writeEndObject();
      }
    }
    json.writeEndArray().writeEndObject();
  }
}
