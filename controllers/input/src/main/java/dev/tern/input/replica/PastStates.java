package dev.tern.input.replica;

import dev.tern.config.ConfigMachine;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Access;
import dev.tern.config.state.HistoryOpening;
import dev.tern.config.store.Catalog;
import dev.tern.config.store.Rewind;
import dev.tern.input.http.Call;
import dev.tern.input.http.Workers;
import dev.tern.input.trail.Moment;
import dev.tern.input.trail.PastSearch;
import dev.tern.input.trail.PastTrail;
import dev.tern.model.Resource;
import dev.tern.stream.Position;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Earlier states of the configuration, as far as a caller may see them. Thread-safe. */
public final class PastStates {
  /** A caller's clock may be so far ahead. */
  private static final long SKEW_MILLIS = 5_000;

  /** One tenant's earlier state, and the way to it from a later one. */
  public record Recalled(Rewind rewind, Catalog then, int tenant) {}

  private record Page(String tenant, Catalog then) {}

  private interface Job<T> {
    T run(PastSearch search, Catalog now) throws IOException;
  }

  private final Configuration configuration;
  private final PastTrail trail;
  private final Workers workers;

  /** The next page of a list wants the same. */
  private volatile SoftReference<Page> lastRead = new SoftReference<>(null);

  public PastStates(Configuration configuration, PastTrail trail, Workers workers) {
    this.configuration = configuration;
    this.trail = trail;
    this.workers = workers;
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
        (search, now) -> {
          long group = groupOf(search, moment, now.position());
          Page page = lastRead.get();
          if (page == null
              || !page.tenant.equals(tenant)
              || !page.then.position().equals(new Position(now.position().cluster(), group, 0))) {
            page = new Page(tenant, recall(search, now, group, tenant).then);
            lastRead = new SoftReference<>(page);
          }
          checkOwn(call.access(), page.then, moment);
          return query.apply(page.then);
        });
  }

  /**
   * Runs a job on a tenant's earlier state, on a worker.
   *
   * @param earlier what an earlier try had for that moment, so that only the groups since are read
   */
  public <T> CompletableFuture<T> recall(
      Call call,
      Moment moment,
      String tenant,
      @Nullable Recalled earlier,
      Function<Recalled, T> job) {
    return withSearch(
        call,
        (search, now) -> {
          Recalled past =
              earlier == null
                  ? recall(search, now, groupOf(search, moment, now.position()), tenant)
                  : catchUp(search, now, earlier);
          checkOwn(call.access(), past.then, moment);
          return job.apply(past);
        });
  }

  /** The catalog is taken on the apply thread, so that the trail has been given all its groups. */
  private <T> CompletableFuture<T> withSearch(Call call, Job<T> job) {
    return configuration
        .caughtUp(call)
        .thenCompose(_ -> configuration.peek(ConfigMachine::catalog))
        .thenCompose(
            now ->
                Workers.ifWanted(
                    call,
                    workers.recall(call),
                    () -> {
                      if (configuration.accessOf(call.caller()) == null) {
                        throw Access.unknownToken();
                      }
                      try {
                        return job.run(trail.search(call.request().over()::isDone), now);
                      } catch (IOException e) {
                        throw new Refusal(
                            Code.GONE, "this input controller cannot read its past; ask another");
                      }
                    }));
  }

  private long groupOf(PastSearch search, Moment moment, Position now) throws IOException {
    long group = search.groupOf(moment, now);
    if (group < configuration.historyBegan()
        || HistoryOpening.isOfWiderHistory(group, now.group())) {
      throw new Refusal(Code.GONE, moment + " is from before a restore or a recovery");
    } else if (group > now.group()) {
      throw new Refusal(Code.NOT_FOUND, "there is no " + moment + " yet");
    }
    return group;
  }

  private static Recalled recall(PastSearch search, Catalog now, long group, String name)
      throws IOException {
    var rewind = new Rewind(now);
    search.undo(rewind, group, Resource.SYSTEM_TENANT);
    int tenant = name.isEmpty() ? Resource.NO_KEY : rewind.tenantCalled(name);
    if (tenant == Resource.NO_KEY) {
      return new Recalled(rewind, rewind.catalog(group, Resource.SYSTEM_TENANT), tenant);
    }
    search.undo(rewind, group, tenant);
    return new Recalled(rewind, rewind.catalog(group, tenant), tenant);
  }

  private static Recalled catchUp(PastSearch search, Catalog now, Recalled earlier)
      throws IOException {
    var rewind = new Rewind(now);
    long group = earlier.rewind.now().position().group();
    search.undo(rewind, group, Resource.SYSTEM_TENANT);
    search.undo(rewind, group, earlier.tenant);
    rewind.undo(earlier.rewind);
    return new Recalled(rewind, earlier.then, earlier.tenant);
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
