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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Earlier states of the configuration, as far as a caller may see them. Thread-safe. */
public final class PastStates {
  /** A caller's clock may be so far ahead. */
  private static final long SKEW_MILLIS = 5_000;

  /** One tenant's earlier state, and the way to it from a later one. */
  public record Recalled(Rewind rewind, Catalog then, int tenant) {}

  private record Kept(String name, Catalog then, int tenant, Rewind.Undone undone) {}

  private interface Job<T> {
    T run(PastSearch search, Catalog now) throws IOException;
  }

  private final Configuration configuration;
  private final PastTrail trail;
  private final Workers workers;

  /**
   * The next page of a list wants the same. So does a revert after its diff, and the retry of one
   * that took so long to work out that the log called it late.
   */
  private volatile SoftReference<Kept> last = new SoftReference<>(null);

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
          Kept kept = kept(now, group, tenant);
          Catalog then = kept == null ? recall(search, now, group, tenant).then : kept.then;
          checkOwn(call.access(), then, moment);
          return query.apply(then);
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
          long group =
              earlier == null
                  ? groupOf(search, moment, now.position())
                  : earlier.then.position().group();
          Kept kept = earlier == null ? kept(now, group, tenant) : keep(tenant, earlier);
          Recalled past =
              kept == null ? recall(search, now, group, tenant) : catchUp(search, now, kept);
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

  private @Nullable Kept kept(Catalog now, long group, String tenant) {
    Kept kept = last.get();
    return kept != null
            && kept.name.equals(tenant)
            && kept.then.position().equals(new Position(now.position().cluster(), group, 0))
            && kept.undone.group() <= now.position().group()
        ? kept
        : null;
  }

  private static Kept keep(String name, Recalled past) {
    return new Kept(name, past.then, past.tenant, past.rewind.undone());
  }

  private Recalled recall(PastSearch search, Catalog now, long group, String name)
      throws IOException {
    var rewind = new Rewind(now);
    search.undo(rewind, group, Resource.SYSTEM_TENANT);
    int tenant = name.isEmpty() ? Resource.NO_KEY : rewind.tenantCalled(name);
    if (tenant != Resource.NO_KEY) {
      undoTenant(search, rewind, group, rewind.heirsCalled(name, null), tenant);
    }
    var past = new Recalled(rewind, rewind.catalog(group, tenant), tenant);
    last = new SoftReference<>(keep(name, past));
    return past;
  }

  private static Recalled catchUp(PastSearch search, Catalog now, Kept earlier) throws IOException {
    var rewind = new Rewind(now);
    long group = earlier.undone.group();
    search.undo(rewind, group, Resource.SYSTEM_TENANT);
    undoTenant(
        search, rewind, group, rewind.heirsCalled(earlier.name, earlier.undone), earlier.tenant);
    rewind.undo(earlier.undone);
    return new Recalled(rewind, earlier.then, earlier.tenant);
  }

  private static void undoTenant(
      PastSearch search, Rewind rewind, long group, List<Integer> heirs, int tenant)
      throws IOException {
    for (int heir : heirs) {
      search.read(rewind.now().position(), group, heir, rewind::note);
    }
    search.undo(rewind, group, tenant);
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
