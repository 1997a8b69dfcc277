package dev.tern.input.replica;

import dev.tern.config.ConfigMachine;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Access;
import dev.tern.config.state.HistoryOpening;
import dev.tern.config.store.Catalog;
import dev.tern.config.store.WayBack;
import dev.tern.input.http.Call;
import dev.tern.input.http.PastSearches;
import dev.tern.input.http.PastSearches.Search;
import dev.tern.input.trail.Moment;
import dev.tern.input.trail.PastSearch;
import dev.tern.input.trail.PastTrail;
import dev.tern.model.Resource;
import dev.tern.stream.Position;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Earlier states of the configuration, as far as a caller may see them. Thread-safe. */
public final class PastStates {
  /** A caller's clock may be so far ahead. */
  private static final long SKEW_MILLIS = 5_000;

  private static final int MOST_KEPT = 64;

  private record Sought(String tenant, long cluster, long group) {}

  private record Kept(SoftReference<WayBack.Kept> way, long bytes) {}

  private interface Job<T> {
    T run(PastSearch search, Catalog now, long group, Search room);
  }

  private final Configuration configuration;
  private final PastTrail trail;
  private final PastSearches searches;

  /**
   * The latest last. The next page of a list wants the same. So does a revert after its diff, and
   * the retry of one that was overtaken, or took so long to work out that the log called it late.
   */
  private final SequencedMap<Sought, Kept> kept = new LinkedHashMap<>();

  public PastStates(Configuration configuration, PastTrail trail, PastSearches searches) {
    this.configuration = configuration;
    this.trail = trail;
    this.searches = searches;
  }

  /** The moment that a parameter names, if the call has that. */
  public static @Nullable Moment moment(Call call, String parameter) {
    if (call.request().parameter(parameter) == null) {
      return null;
    }
    Moment moment = call.parameter(parameter, Moment::parse, new Moment.AfterGroup(0));
    if (moment instanceof Moment.AtTime(long millis)
        && millis > System.currentTimeMillis() + SKEW_MILLIS) {
      throw Call.invalid(parameter, "a time that has passed", moment.toString());
    }
    return moment;
  }

  /**
   * Runs a query on an earlier state, on a worker.
   *
   * @param tenant the one whose resources it needs, or empty for only those that are in none
   */
  public <T> CompletableFuture<T> read(
      Call call, Moment moment, String tenant, Function<Catalog, T> query) {
    return withSearch(
        call,
        moment,
        (search, now, group, room) -> {
          var sought = new Sought(tenant, now.position().cluster(), group);
          WayBack.Kept way = kept(sought, now);
          if (way == null) {
            search.checkReaches(now.position(), group);
            way = new WayBack(search, now, group, tenant, null).kept();
            keep(sought, way, room.bytes());
          }
          checkOwn(call.access(), way.then(), moment);
          return query.apply(way.then());
        });
  }

  /**
   * Runs a job on the way back to a tenant's earlier state, on a worker. The job is also given what
   * to call between its long steps. Its result must not hold on to the way, which is not counted
   * afterwards.
   */
  public <T> CompletableFuture<T> recall(
      Call call, Moment moment, String tenant, BiFunction<WayBack, Runnable, T> job) {
    return withSearch(
        call,
        moment,
        (search, now, group, room) -> {
          var sought = new Sought(tenant, now.position().cluster(), group);
          WayBack.Kept earlier = kept(sought, now);
          if (earlier == null) {
            search.checkReaches(now.position(), group);
          }
          var way = new WayBack(search, now, group, tenant, earlier);
          try {
            checkOwn(call.access(), way.then(), moment);
            return job.apply(way, room::pause);
          } finally {
            keep(sought, way.kept(), room.bytes());
          }
        });
  }

  /** The catalog is taken on the apply thread, so that the trail has been given all its groups. */
  private <T> CompletableFuture<T> withSearch(Call call, Moment moment, Job<T> job) {
    return configuration
        .caughtUp(call)
        .thenCompose(
            _ ->
                searches.run(
                    call,
                    room -> {
                      Catalog now = configuration.peek(ConfigMachine::catalog).join();
                      if (configuration.accessOf(call.caller()) == null) {
                        throw Access.unknownToken();
                      }
                      PastSearch search = searchIn(room);
                      return job.run(search, now, groupOf(search, moment, now.position()), room);
                    }));
  }

  private PastSearch searchIn(Search room) {
    try {
      return trail.search(new PastSearch.Pace(room::pause, room::hold));
    } catch (IOException _) {
      throw PastSearch.unreadable();
    }
  }

  private long groupOf(PastSearch search, Moment moment, Position now) {
    long group = search.groupOf(moment, now, configuration.groupTimes());
    if (group < configuration.historyBegan()
        || HistoryOpening.isOfWiderHistory(group, now.group())) {
      throw new Refusal(Code.GONE, moment + " is from before a restore or a recovery");
    } else if (group > now.group()) {
      throw new Refusal(Code.NOT_FOUND, "there is no " + moment + " yet");
    }
    return group;
  }

  private synchronized WayBack.@Nullable Kept kept(Sought sought, Catalog now) {
    Kept found = kept.get(sought);
    WayBack.Kept way = found == null ? null : found.way.get();
    return way != null && way.from() <= now.position().group() ? way : null;
  }

  /** Beside the latest, they take at most half as much as the searches may. */
  private synchronized void keep(Sought sought, WayBack.Kept way, long bytes) {
    kept.remove(sought);
    while (kept.size() >= MOST_KEPT
        || kept.values().stream().mapToLong(Kept::bytes).sum() > searches.mostBytes() / 2) {
      kept.pollFirstEntry();
    }
    kept.put(sought, new Kept(new SoftReference<>(way), bytes));
  }

  /** A tenant is not told whether another had its name. */
  private static void checkOwn(Access access, Catalog then, Moment moment) {
    Resource tenant = then.find(ResourceName.ofTenant(access.tenant()));
    if (!access.isOperator() && (tenant == null || tenant.key() != access.key())) {
      throw new Refusal(
          Code.NOT_FOUND, "tenant " + access.tenant() + " did not exist at " + moment);
    }
  }
}
