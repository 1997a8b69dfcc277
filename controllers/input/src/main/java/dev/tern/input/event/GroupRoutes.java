package dev.tern.input.event;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.config.schema.Access;
import dev.tern.config.state.HistoryStarts;
import dev.tern.input.history.ChangeScope;
import dev.tern.input.history.GroupHistory;
import dev.tern.input.history.GroupHistory.Entry;
import dev.tern.input.history.SavedChange;
import dev.tern.input.http.ApiException;
import dev.tern.input.http.Call;
import dev.tern.input.http.Responses;
import dev.tern.input.http.Routes;
import dev.tern.input.http.Workers;
import dev.tern.input.replica.Configuration;
import dev.tern.input.waits.InstallWaits;
import dev.tern.input.waits.InstallWaits.Standing;
import dev.tern.input.waits.WaitCondition;
import dev.tern.node.http.Response;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tools.jackson.core.JsonGenerator;

/** The committed order, for operators: one group and how it stands, or a run of groups. */
public record GroupRoutes(
    Configuration configuration, GroupHistory history, InstallWaits waits, Workers workers) {
  private static final int LONGEST_PAGE = 10_000;
  private static final int PAGE_BYTES = 1 << 20;

  public void addTo(Routes routes) {
    routes.forOperators("GET /v1/groups/{n}?wait&timeout", this::one);
    routes.forOperators("GET /v1/groups?from&limit&wait", this::run);
  }

  private CompletableFuture<Response> one(Call call) {
    long group = Call.parseNumber("group", call.variable("n"), 0, Long.MAX_VALUE);
    WaitCondition until = WaitCondition.of(call, WaitCondition.INSTALLED, WaitCondition.REACHABLE);
    long deadline = until != WaitCondition.SAVED ? call.installDeadline() : System.nanoTime();
    // Even for a group that is here: how it stands depends on what came later, such as a forget.
    return configuration
        .caughtUp(call)
        .thenComposeAsync(
            _ -> {
              List<SavedChange> changes = find(group).changes();
              return together(
                      group,
                      changes.stream().map(SavedChange::reach).toList(),
                      reach ->
                          until != WaitCondition.SAVED
                              ? waits.until(
                                  call,
                                  until,
                                  reach,
                                  deadline,
                                  workers.bulk(),
                                  () -> unheard(group))
                              : waits.until(
                                  reach,
                                  deadline,
                                  call.request().over()::isDone,
                                  workers.bulk(),
                                  () -> unheard(group)))
                  .thenApplyAsync(
                      standing ->
                          Responses.object(
                              json -> {
                                write(json, group, changes);
                                standing.writeTo(json, call.access());
                              }),
                      workers.bulk());
            },
            workers.bulk());
  }

  private static CompletableFuture<Standing> together(
      long group,
      List<ChangeScope> parts,
      Function<ChangeScope, CompletableFuture<Standing>> wait) {
    return ChangeScope.ofGroup(group, parts).stream()
        .map(wait)
        .reduce((some, more) -> some.thenCombine(more, Standing::and))
        .orElseThrow();
  }

  private static ApiException unheard(long group) {
    return new ApiException(
        503, "group " + group + " is saved, but " + InstallWaits.UNHEARD + "; try another");
  }

  private Entry find(long group) {
    Entry entry = history.find(history.notLost(group));
    if (entry == null) {
      throw group > 0 && group < history.oldest()
          ? history.gone(group)
          : new ApiException(
              404, "there is no group " + group + "; the newest is " + history.newest());
    }
    return entry;
  }

  private CompletableFuture<Response> run(Call call) {
    long from = call.number("from", GroupHistory.OLDEST, 1, Long.MAX_VALUE);
    long limit = Math.min(LONGEST_PAGE, call.number("limit", 1000, 1, Long.MAX_VALUE));
    var poll =
        new LongPoll(call, configuration, call.duration("wait", Duration.ZERO), workers.bulk());
    return configuration
        .caughtUp(call)
        .thenCompose(
            _ ->
                poll.until(
                    List.<Entry>of(),
                    _ -> completedFuture(history.from(history.notLost(from), limit, PAGE_BYTES)),
                    entries -> !entries.isEmpty(),
                    poll::pause))
        .thenApplyAsync(
            entries ->
                print(
                    entries,
                    from == GroupHistory.OLDEST ? configuration.historyStarts() : List.of()),
            workers.bulk());
  }

  private Response print(List<Entry> entries, List<HistoryStarts.Start> histories) {
    return Responses.object(
        json -> {
          json.writeArrayPropertyStart("groups");
          for (Entry entry : entries) {
            write(json.writeStartObject(), entry.group(), entry.changes());
            json.writeEndObject();
          }
          json.writeEndArray();
          if (!histories.isEmpty()) {
            json.writePOJOProperty("histories", histories);
          }
        });
  }

  private void write(JsonGenerator json, long group, List<SavedChange> changes) {
    json.writeNumberProperty("group", group);
    json.writeStringProperty("cluster", HexFormat.of().toHexDigits(configuration.cluster()));
    json.writeNumberProperty("feature_level", configuration.levels().at(group));
    json.writeArrayPropertyStart("changes");
    for (SavedChange saved : changes) {
      saved.change().writeMembers(json.writeStartObject());
      saved.origin().writeTo(json, Access.OPERATOR);
      if (saved.idle()) {
        json.writeBooleanProperty("unchanged", true);
      }
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}
