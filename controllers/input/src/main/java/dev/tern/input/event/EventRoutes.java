package dev.tern.input.event;

import static java.util.Objects.requireNonNull;

import dev.tern.config.command.Altered;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.View;
import dev.tern.config.store.Catalog;
import dev.tern.input.event.EventFeed.Event;
import dev.tern.input.event.EventFeed.Page;
import dev.tern.input.event.Followers.Mark;
import dev.tern.input.event.Followers.Watch;
import dev.tern.input.history.GroupHistory;
import dev.tern.input.history.Place;
import dev.tern.input.history.SavedChange;
import dev.tern.input.http.ApiException;
import dev.tern.input.http.Call;
import dev.tern.input.http.Responses;
import dev.tern.input.http.Routes;
import dev.tern.input.http.Workers;
import dev.tern.input.replica.AppliedState;
import dev.tern.input.replica.Configuration;
import dev.tern.input.waits.InstallWaits;
import dev.tern.input.waits.PortStates;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.node.FeatureLevel;
import dev.tern.node.http.Response;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * The event feed as a long poll. A tenant is matched by key, so it sees nothing of an earlier
 * tenant of its name.
 */
public record EventRoutes(
    Configuration configuration,
    AppliedState state,
    GroupHistory history,
    Followers followers,
    InstallWaits waits,
    PortStates ports,
    Workers workers) {
  private static final int LONGEST_PAGE = 1000;

  /** Past this size, a page only names resources. */
  private static final int RESOURCE_BYTES = 8 << 20;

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
      var next = mark.group() > old.next().group() ? new Place(mark.group(), 0) : old.next();
      return new News(
          new Page(List.of(), new EventCursor(old.cluster(), next, List.of())),
          new PortFeed(List.of(), Math.max(ports.next(), mark.portEvent())));
    }
  }

  public void addTo(Routes routes) {
    routes.forTenants("GET /v1/events?cursor&from&limit&wait&resources", this::events);
  }

  private CompletableFuture<Response> events(Call call) {
    int limit = (int) Math.min(LONGEST_PAGE, call.number("limit", LONGEST_PAGE, 1, Long.MAX_VALUE));
    Duration wait = call.duration("wait", Duration.ZERO);
    Access reader = call.access();
    Predicate<SavedChange> wanted = change -> reader.isOperator() || change.altersFor(reader);
    boolean resources = call.flag("resources");
    var feed =
        new EventFeed(
            new EventFeed.Source(
                history,
                wanted,
                reach -> waits.installed(reach, workers.bulk(call)),
                waits.installs()::installedThrough,
                workers.bulk(call)),
            configuration.levels().current());
    var poll = new LongPoll(call, configuration, wait, workers.bulk(call));
    var watch = new AtomicReference<>(followers.watch(reader, poll::over));
    return configuration
        .caughtUp(call)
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
                    () -> {
                      Catalog now =
                          resources && !news.changes().events().isEmpty()
                              ? configuration.current()
                              : null;
                      return print(news, reader, now);
                    }));
  }

  private News start(Call call) {
    String text = Objects.toString(call.request().parameter("cursor"), "");
    int mark = text.indexOf(PortFeed.MARK);
    EventCursor changes = start(call, mark <= 0 ? text : text.substring(0, mark));
    return new News(new Page(List.of(), changes), PortFeed.at(text, configuration.upPorts()));
  }

  private EventCursor start(Call call, String text) {
    if (text.isEmpty()) {
      long from = history.notLost(call.number("from", history.newest() + 1, 1, Long.MAX_VALUE));
      return new EventCursor(state.cluster(), new Place(from, 0), List.of());
    }
    EventCursor cursor = EventCursor.parse(text);
    if (cursor.cluster() != state.cluster()) {
      throw new ApiException(410, "the cursor is from another cluster, or from before a restore");
    }
    return cursor;
  }

  /** An older member could not read a cursor that has a place among the port events. */
  private Response print(News news, Access reader, @Nullable Catalog now) {
    boolean marked = configuration.levels().current() >= FeatureLevel.IDENTITY;
    String cursor =
        news.changes().cursor() + (marked ? "" + PortFeed.MARK + news.ports().next() : "");
    return Responses.object(
        json -> {
          json.writeArrayPropertyStart("events");
          news.changes().events().forEach(event -> write(json, event, reader, now));
          news.ports().writeTo(json.writeEndArray());
          if (ports.anyStale()) {
            json.writeBooleanProperty("up_stale", true);
          }
          json.writeStringProperty("cursor", cursor);
        });
  }

  /** With a catalog, it adds each resource as that has it. */
  private void write(JsonGenerator json, Event event, Access reader, @Nullable Catalog now) {
    json.writeStartObject().writeNumberProperty("group", event.group());
    json.writeBooleanProperty("installed", event.installed());
    SavedChange change = event.change();
    List<Altered.Step> steps = List.of();
    if (change != null) {
      Altered altered = change.altered();
      if (altered.revision() != 0) {
        json.writeNumberProperty("revision", altered.revision());
      }
      change.origin().writeTo(json, reader);
      steps = altered.steps(change.change().ops());
    }
    json.writeArrayPropertyStart("ops");
    for (Altered.Step step : steps) {
      ResourceName target = step.target();
      if (reader.isOperator() || target.owner().equals(reader.tenant())) {
        View.writeName(
            json.writeStartObject().writeStringProperty("op", step.verb().toString()), target);
        if (now != null && (reader.role() != Access.Role.COMPUTE || target.kind() == Kind.PORT)) {
          writeResource(json, target, reader, now);
        }
        json.writeEndObject();
      }
    }
    json.writeEndArray().writeEndObject();
  }

  private void writeResource(JsonGenerator json, ResourceName name, Access reader, Catalog now) {
    Resource resource = now.find(name);
    if (resource == null) {
      json.writeBooleanProperty("gone", true);
    } else if (Responses.printed(json) < RESOURCE_BYTES) {
      ports.showUnmarked(now.view(reader, resource)).writeTo(json.writeName("resource"));
    }
  }
}
