package dev.tern.input.event;

import static java.util.Objects.requireNonNull;

import dev.tern.config.command.Altered;
import dev.tern.config.field.Literals;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.View;
import dev.tern.config.store.Catalog;
import dev.tern.input.event.EventFeed.Event;
import dev.tern.input.event.EventFeed.Page;
import dev.tern.input.event.Followers.Mark;
import dev.tern.input.event.Followers.Watch;
import dev.tern.input.history.ChangePlace;
import dev.tern.input.history.ChangeScope;
import dev.tern.input.history.GroupHistory;
import dev.tern.input.history.InstallDates;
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
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.node.http.Response;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The event feed as a long poll. */
public record EventRoutes(
    Configuration configuration,
    AppliedState state,
    GroupHistory history,
    Followers followers,
    HeldChanges held,
    InstallWaits waits,
    PortStates ports,
    Workers workers) {
  private static final int LONGEST_PAGE = 1000;
  private static final int FEW_RESOURCES = 8;

  /** Past this size, a page only names resources. */
  private static final int RESOURCE_BYTES = 8 << 20;

  /** For less than this, a follower pauses and does not wait for the {@link Followers}. */
  private static final long SHORTEST_SLEEP_NANOS = 10_000_000;

  private record Asked(int limit, Duration longest, boolean resources, Executor worker) {}

  private record News(Page changes, PortFeed ports) {
    boolean any() {
      return !changes.events().isEmpty() || !ports.events().isEmpty();
    }

    /** Whether everything before the mark has been looked at. */
    boolean reaches(Mark mark) {
      return changes.cursor().next().group() >= mark.group() && ports.next() >= mark.portEvent();
    }

    News skipTo(Mark mark) {
      EventCursor old = changes.cursor();
      var next = mark.group() > old.next().group() ? new ChangePlace(mark.group(), 0) : old.next();
      return new News(
          new Page(List.of(), new EventCursor(old.cluster(), next, old.awaited())),
          new PortFeed(List.of(), Math.max(ports.next(), mark.portEvent())));
    }
  }

  public void addTo(Routes routes) {
    routes.forTenants("GET /v1/events?cursor&from&limit&wait&resources&switch", this::events);
  }

  private CompletableFuture<Response> events(Call call) {
    String name = call.parameter("switch", Literals::name, "");
    if (!name.isEmpty() && !call.access().isOperator()) {
      throw new Refusal(Problem.Code.FORBIDDEN, "only operators see a port's switch");
    }
    var asked =
        new Asked(
            (int) Math.min(LONGEST_PAGE, call.number("limit", LONGEST_PAGE, 1, Long.MAX_VALUE)),
            call.duration("wait", Duration.ZERO),
            call.flag("resources"),
            name.isEmpty() ? workers.following(call) : new RequestJobs(workers.following(call)));
    return configuration
        .caughtUp(call)
        .thenComposeAsync(
            _ -> follow(call, asked, name.isEmpty() ? null : configuration.switchCalled(name)),
            asked.worker);
  }

  /**
   * With a switch, only for its ports. A write of the switch ends the wait, since it may be gone.
   */
  private CompletableFuture<Response> follow(Call call, Asked asked, @Nullable Switch node) {
    var interest = new FollowerFilter(call.access(), node == null ? Resource.NO_KEY : node.key());
    var written = new AtomicBoolean();
    News start = start(call, node);
    Predicate<SavedChange> wanted =
        change -> {
          if (node != null
              && ChangePlace.of(change).compareTo(start.changes().cursor().next()) >= 0
              && change.reach().switches().contains(node.key())) {
            written.set(true);
          }
          return interest.wants(change, followers.decoded);
        };
    return poll(call, asked, interest, wanted, start, written::get)
        .thenCompose(
            news -> {
              if (node != null
                  && written.get()
                  && configuration.switchCalled(node.name()).key() != node.key()) {
                throw registeredSince(node);
              }
              return Workers.ifWanted(
                  call, asked.worker, () -> print(news, interest, asked.resources));
            });
  }

  private CompletableFuture<News> poll(
      Call call,
      Asked asked,
      FollowerFilter interest,
      Predicate<SavedChange> wanted,
      News start,
      BooleanSupplier ended) {
    var feed =
        new EventFeed(
            new EventFeed.Source(
                history,
                group -> followers.index.nextGroup(interest, group),
                wanted,
                interest.wantsAll() ? 0 : EventCursor.MOST_AWAITED,
                reach -> installed(waits, history, reach, asked.worker),
                waits.recorder()::through,
                held,
                group -> configuration.levels().at(group - 1),
                asked.worker));
    var poll = new LongPoll(call, configuration, asked.longest, asked.worker);
    var watch = new AtomicReference<>(followers.watch(interest));
    Runnable wake = () -> followers.wake(requireNonNull(watch.get()));
    var _ = call.request().over().whenComplete((_, _) -> wake.run());
    return poll.until(
            start,
            last -> {
              if (requireNonNull(watch.get()).woken().isDone()) {
                watch.set(followers.watch(interest));
              }
              PortFeed ports =
                  last.ports()
                      .look(configuration.upPorts(), followers.index, interest, asked.limit);
              return feed.look(last.changes().cursor(), asked.limit, System.nanoTime())
                  .thenApply(page -> new News(unlessDeaf(page), ports));
            },
            news -> news.any() || ended.getAsBoolean(),
            last -> {
              Watch sleep = requireNonNull(watch.get());
              long due = feed.nanosUntilDue(System.nanoTime());
              return last.reaches(sleep.from()) && due > SHORTEST_SLEEP_NANOS
                  ? followers.sleep(sleep, Math.min(due, poll.nanosLeft())).thenApply(last::skipTo)
                  : poll.pause(last);
            })
        .whenComplete((_, _) -> wake.run());
  }

  /** Whether the change is installed just now. Before a yes, the log has given it a date. */
  public static CompletableFuture<Boolean> installed(
      InstallWaits waits, GroupHistory history, ChangeScope reach, Executor worker) {
    return waits
        .installed(reach, worker, EventRoutes::unheard)
        .thenCompose(
            yes ->
                yes && history.dates().of(reach) == InstallDates.NONE
                    ? waits.recorder().claim(reach, () -> false)
                    : CompletableFuture.completedFuture(yes));
  }

  /** Such a member learns only what the log records, which a dead switch may stop. */
  private Page unlessDeaf(Page page) {
    if (waits.health().deafAlone() && page.cursor().owesSecondEvents()) {
      throw unheard();
    }
    return page;
  }

  private static ApiException unheard() {
    return new ApiException(
        503, "a change is saved, but " + InstallWaits.UNHEARD + "; try another");
  }

  private static ApiException registeredSince(Switch node) {
    return new ApiException(410, node.name() + " was registered after this cursor; list its ports");
  }

  private News start(Call call, @Nullable Switch node) {
    String text = Objects.toString(call.request().parameter("cursor"), "");
    int mark = text.indexOf(PortFeed.MARK);
    EventCursor changes = start(call, mark <= 0 ? text : text.substring(0, mark));
    // An earlier switch of that name had another key, so its ports' leaving would go untold.
    var created = new ChangePlace(node == null ? 0 : node.createdGroup(), 0);
    if (node != null && changes.next().compareTo(created) <= 0) {
      if (!text.isEmpty()) {
        throw registeredSince(node);
      }
      changes = new EventCursor(changes.cluster(), created, List.of());
    }
    return new News(new Page(List.of(), changes), PortFeed.at(text, configuration.upPorts()));
  }

  private EventCursor start(Call call, String text) {
    if (text.isEmpty()) {
      long from = history.notLost(call.number("from", history.newest() + 1, 1, Long.MAX_VALUE));
      return new EventCursor(state.cluster(), new ChangePlace(from, 0), List.of());
    }
    EventCursor cursor = EventCursor.parse(text);
    if (cursor.cluster() != state.cluster()) {
      throw new ApiException(
          410, "the cursor is from another cluster or release, or from before a restore");
    }
    return cursor;
  }

  private Response print(News news, FollowerFilter interest, boolean resources) {
    Function<ResourceName, @Nullable View> now =
        resources && !news.changes().events().isEmpty() ? reader(interest) : null;
    String cursor = news.changes().cursor().toString() + PortFeed.MARK + news.ports().next();
    return Responses.object(
        json -> {
          json.writeArrayPropertyStart("events");
          news.changes().events().forEach(event -> write(json, event, interest, now));
          news.ports().writeTo(json.writeEndArray());
          if (ports.anyStale()) {
            json.writeBooleanProperty("up_stale", true);
          }
          json.writeStringProperty("cursor", cursor);
        });
  }

  /**
   * Gives resources as they are now. Thousands follow a switch, and must neither each take a
   * catalog for a port, nor the machine's lock for each of many.
   */
  private Function<ResourceName, @Nullable View> reader(FollowerFilter interest) {
    return new Function<>() {
      private int singles = interest.hasSwitch() ? FEW_RESOURCES : 0;
      private @Nullable Catalog catalog;

      @Override
      public @Nullable View apply(ResourceName name) {
        if (singles-- > 0) {
          return configuration.lookUp(interest.reader(), name);
        }
        catalog = catalog == null ? configuration.current() : catalog;
        Resource resource = catalog.find(name);
        return resource == null ? null : catalog.view(interest.reader(), resource);
      }
    };
  }

  private void write(
      JsonGenerator json,
      Event event,
      FollowerFilter interest,
      @Nullable Function<ResourceName, @Nullable View> now) {
    Access reader = interest.reader();
    json.writeStartObject().writeNumberProperty("group", event.group());
    json.writeBooleanProperty("installed", event.installed());
    SavedChange change = event.change();
    List<Altered.Step> steps = List.of();
    if (change != null) {
      DecodedChanges.Decoded decoded = followers.decoded.of(change);
      if (decoded.revision() != 0) {
        json.writeNumberProperty("revision", decoded.revision());
      }
      decoded.origin().writeTo(json, reader);
      steps = interest.steps(change, decoded.steps());
    }
    json.writeArrayPropertyStart("ops");
    for (Altered.Step step : steps) {
      ResourceName target = step.target();
      View.writeName(
          json.writeStartObject().writeStringProperty("op", step.verb().toString()), target);
      if (now != null && reader.seesFieldsOf(target.kind())) {
        writeResource(json, now.apply(target));
      }
      json.writeEndObject();
    }
    json.writeEndArray().writeEndObject();
  }

  private void writeResource(JsonGenerator json, @Nullable View resource) {
    if (resource == null) {
      json.writeBooleanProperty("gone", true);
    } else if (Responses.printed(json) < RESOURCE_BYTES) {
      ports.showUnmarked(resource).writeTo(json.writeName("resource"));
    }
  }
}
