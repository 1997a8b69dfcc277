package dev.tern.input.waits;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.config.schema.Access;
import dev.tern.config.state.StaleSwitches;
import dev.tern.config.store.Catalog;
import dev.tern.confirm.Installs;
import dev.tern.confirm.tier.InstallStatus;
import dev.tern.confirm.tier.Pending;
import dev.tern.input.health.ClusterHealth;
import dev.tern.input.history.ChangeScope;
import dev.tern.input.http.ApiException;
import dev.tern.input.http.Call;
import dev.tern.input.replica.Configuration;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.node.Loop;
import dev.tern.node.Shards;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Waits for changes to be installed, and names the switches that hold them up. */
public final class InstallWaits {
  public static final String UNHEARD =
      "this input controller has been out of touch, and cannot tell whether it is installed";

  /** How long the reports may take to arrive, once this controller is back in touch. */
  static final long HEARING_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final Pending NOTHING_HEARD = new Pending(List.of(), Shards.where(1, _ -> true));

  /**
   * How a change stands.
   *
   * @param pending the names of switches that have not confirmed it, or null if not asked for
   * @param reached whether none of those can be reached, or null if not asked for
   * @param up whether every port that it wrote is up, or null if not asked for
   */
  public record Standing(
      boolean installed,
      @Nullable Collection<String> pending,
      @Nullable Boolean reached,
      @Nullable Boolean up) {
    static final Standing INSTALLED = new Standing(true, null);

    public Standing(boolean installed, @Nullable Collection<String> pending) {
      this(installed, pending, null, null);
    }

    Standing withUp(boolean allUp) {
      return new Standing(installed, pending, reached, allUp);
    }

    /** How two parts of a group stand together. */
    public Standing and(Standing other) {
      if (installed || other.installed) {
        return installed ? other : this;
      }
      var names = new TreeSet<>(Objects.requireNonNull(pending));
      names.addAll(Objects.requireNonNull(other.pending));
      return new Standing(false, names, Boolean.TRUE.equals(reached) ? other.reached : reached, up);
    }

    private Standing askedFor(WaitCondition until) {
      boolean all = installed || Boolean.TRUE.equals(reached);
      return new Standing(installed, pending, until.onlyReachable ? all : null, up);
    }

    /** Writes the members of an answer. A tenant learns only how many switches are pending. */
    public void writeTo(JsonGenerator json, Access reader) {
      json.writeBooleanProperty("installed", installed);
      if (reached != null) {
        json.writeBooleanProperty("reached", reached);
      }
      if (up != null) {
        json.writeBooleanProperty("up", up);
      }
      if (pending != null && reader.isOperator()) {
        json.writeArrayPropertyStart("pending_switches");
        pending.forEach(json::writeString);
        json.writeEndArray();
      } else if (pending != null) {
        json.writeNumberProperty("pending_switches", pending.size());
      }
    }
  }

  private final Installs installs;
  private final Configuration configuration;
  private final ClusterHealth health;
  private final InstallRecorder recorder;

  /**
   * @param background for work that is no one caller's
   */
  public InstallWaits(
      Installs installs,
      Configuration configuration,
      ClusterHealth health,
      Loop loop,
      Executor background) {
    this.installs = installs;
    this.configuration = configuration;
    this.health = health;
    recorder =
        new InstallRecorder(installs, configuration, loop, gap -> confirmed(gap, background));
  }

  public Installs installs() {
    return installs;
  }

  public ClusterHealth health() {
    return health;
  }

  public InstallRecorder recorder() {
    return recorder;
  }

  /**
   * Says whether a client may be told just now that the change is installed.
   *
   * @param doubt what to fail with if a switch may have lost it unheard, or null to say no
   */
  public CompletableFuture<Boolean> installed(
      ChangeScope reach, Executor worker, @Nullable Supplier<ApiException> doubt) {
    return confirmed(reach, worker)
        .thenCompose(yes -> yes ? mayTell(reach, () -> false, doubt) : completedFuture(false));
  }

  /** Records a confirmed change, unless a switch may have lost it unheard. */
  private CompletableFuture<Boolean> mayTell(
      ChangeScope reach, BooleanSupplier givesUp, @Nullable Supplier<ApiException> doubt) {
    if (!health.missesWrongTables()) {
      return recorder.record(reach, givesUp);
    }
    return doubt == null ? completedFuture(false) : CompletableFuture.failedFuture(doubt.get());
  }

  /** Says whether the switches have confirmed the change, also while a shard is away. */
  public CompletableFuture<Boolean> confirmed(ChangeScope reach, Executor worker) {
    if (reach.group() <= installs.installedThrough()) {
      return completedFuture(true);
    }
    var left = new CompletableFuture<@Nullable Pending>();
    installs.askButForAbsent(reach.awaited(), left::complete);
    return left.thenCompose(
        held -> held == null ? completedFuture(false) : concernsNone(reach, held, worker));
  }

  /** Whether the change concerns no switch of the shards that have not finished with it. */
  private CompletableFuture<Boolean> concernsNone(
      ChangeScope reach, Pending held, Executor worker) {
    if (held.undecided().isEmpty()) {
      return completedFuture(true);
    }
    var shards = held.onlyShards();
    return completedFuture(held)
        .thenComposeAsync(
            _ ->
                carriers(configuration.current(), reach, mayLack(reach, shards)).isEmpty()
                    ? standing(reach, shards, worker).thenApply(Standing::installed)
                    : completedFuture(false),
            worker);
  }

  /** The switches of undecided shards, but for those that had the change before. */
  private IntPredicate mayLack(ChangeScope reach, Pending held) {
    return installs.recalledToHave(reach.awaited()).negate().and(held::undecided);
  }

  /**
   * Completes when the change is installed, at the deadline on {@link System#nanoTime}, or when its
   * client has left.
   *
   * @param worker where the pending switches are named
   */
  public CompletableFuture<Standing> until(
      ChangeScope reach,
      long deadline,
      BooleanSupplier left,
      Executor worker,
      Supplier<ApiException> doubt) {
    return await(reach, WaitCondition.INSTALLED, deadline, left, worker)
        .thenCompose(held -> named(reach, held, worker))
        .thenCompose(
            stands ->
                recorded(stands, reach, worker, null, () -> mayTell(reach, () -> false, doubt)))
        .thenApply(stands -> stands.askedFor(WaitCondition.INSTALLED));
  }

  /**
   * The same for a client's wait. If this controller was {@linkplain ClusterHealth#outOfTouchNanos
   * out of touch} during it, what it has not heard may have been confirmed long ago. So it first
   * listens for a moment. One that is stranded does not wait on.
   *
   * @param unheard what to fail with if it still cannot tell, or null to answer by what it knows
   */
  public CompletableFuture<Standing> until(
      Call call,
      WaitCondition until,
      ChangeScope reach,
      long deadline,
      Executor worker,
      @Nullable Supplier<ApiException> unheard) {
    BooleanSupplier left = call.request().over()::isDone;
    BooleanSupplier givesUp =
        () -> unheard != null && health.stranded(call.request().arrivedNanos());
    var stranded = new AtomicBoolean();
    BooleanSupplier over =
        () -> {
          stranded.set(givesUp.getAsBoolean());
          return stranded.get() || left.getAsBoolean();
        };
    return await(reach, until, deadline, over, worker)
        .thenCompose(
            held -> {
              long lapsed = health.outOfTouchNanos();
              boolean done = until.onlyReachable ? held.reached() : held.installed();
              if (done || lapsed - call.request().arrivedNanos() < 0) {
                return named(reach, held, worker);
              }
              if (unheard != null && stranded.get()) {
                throw unheard.get();
              }
              return await(reach, until, lapsed + HEARING_NANOS, left, worker)
                  .thenCompose(later -> namedIfKnown(reach, later, worker, unheard));
            })
        .thenCompose(
            stands ->
                recorded(stands, reach, worker, unheard, () -> mayTell(reach, givesUp, unheard)))
        .thenApply(stands -> stands.askedFor(until));
  }

  /** What the log does not hold may be forgotten, so it is told as if no shard had been heard. */
  private CompletableFuture<Standing> recorded(
      Standing stands,
      ChangeScope reach,
      Executor worker,
      @Nullable Supplier<ApiException> unheard,
      Supplier<CompletableFuture<Boolean>> record) {
    if (!stands.installed) {
      return completedFuture(stands);
    }
    return record
        .get()
        .thenCompose(
            saved -> {
              if (!saved && unheard != null) {
                throw unheard.get();
              }
              return saved ? completedFuture(stands) : named(reach, NOTHING_HEARD, worker);
            });
  }

  private CompletableFuture<Standing> namedIfKnown(
      ChangeScope reach, Pending held, Executor worker, @Nullable Supplier<ApiException> unheard) {
    var knowsAll = new CompletableFuture<Boolean>();
    installs.knowsAll(knowsAll::complete);
    return named(reach, held, worker)
        .thenCombine(
            knowsAll,
            (standing, hears) -> {
              if (unheard == null || standing.installed || (hears && held.undecided().isEmpty())) {
                return standing;
              }
              throw unheard.get();
            });
  }

  private CompletableFuture<Pending> await(
      ChangeScope reach,
      WaitCondition until,
      long deadline,
      BooleanSupplier left,
      Executor worker) {
    var pending = new CompletableFuture<Pending>();
    installs.await(
        until.onlyReachable ? reach.awaited().onReachable() : reach.awaited(),
        Math.max(0, deadline - System.nanoTime()),
        () -> pending.isDone() || left.getAsBoolean(),
        pending::complete,
        held ->
            concernsNone(reach, held, worker)
                .thenAccept(
                    none -> {
                      if (none) {
                        pending.complete(new Pending(held.switches(), Shards.NONE, held.allAway()));
                      }
                    }));
    return pending;
  }

  private CompletableFuture<Standing> named(ChangeScope reach, Pending held, Executor worker) {
    return held.installed()
        ? completedFuture(Standing.INSTALLED)
        : completedFuture(held).thenComposeAsync(_ -> standing(reach, held, worker), worker);
  }

  /**
   * Waits until the deadline, and the tenants' switches must be known to hold their rules just now.
   */
  public CompletableFuture<Standing> untilAndStill(
      ChangeScope reach, long deadline, Executor worker) {
    return await(reach, WaitCondition.INSTALLED, deadline, () -> false, worker)
        .thenCompose(held -> named(reach, held, worker))
        .thenApply(stands -> stands.askedFor(WaitCondition.INSTALLED))
        .thenCompose(
            confirmed -> {
              var status = new CompletableFuture<InstallStatus>();
              installs.status(status::complete);
              return status.thenApplyAsync(now -> doubted(confirmed, reach, now.sound()), worker);
            });
  }

  private Standing doubted(Standing confirmed, ChangeScope reach, IntPredicate sound) {
    var names = new TreeSet<>(Objects.requireNonNullElse(confirmed.pending, List.of()));
    names.addAll(carriers(configuration.current(), reach, sound.negate()));
    return names.isEmpty() ? confirmed : new Standing(false, names);
  }

  /**
   * Where a shard has not spoken, each of its switches that the change may concern is pending. If
   * there is none, nothing is left to install.
   */
  private CompletableFuture<Standing> standing(
      ChangeScope reach, Pending pending, Executor worker) {
    var names = new TreeSet<String>();
    pending.switches().forEach(lagging -> names.add(lagging.name()));
    if (pending.undecided().isEmpty()) {
      return completedFuture(new Standing(false, names, pending.allAway(), null));
    }
    return configuration
        .peek(
            machine ->
                new Moment(machine.catalog(), machine.leavers(), installs.heirs(reach.awaited())))
        .thenApplyAsync(
            moment -> {
              boolean more = names.addAll(unheard(reach, pending, moment));
              return names.isEmpty()
                  ? Standing.INSTALLED
                  : new Standing(false, names, pending.allAway() && !more, null);
            },
            worker);
  }

  /** Read in one step, since a switch may pass from any of them to another at any time. */
  private record Moment(Catalog catalog, StaleSwitches leavers, List<Integer> heirs) {}

  /** The switches of undecided shards that the change may concern. */
  private List<String> unheard(ChangeScope reach, Pending pending, Moment moment) {
    Catalog catalog = moment.catalog;
    IntPredicate mayLack = mayLack(reach, pending);
    List<String> names = new ArrayList<>(carriers(catalog, reach, mayLack));
    if (installs.meetsLostRules(reach.awaited())) {
      configuration
          .switches()
          .filter(node -> pending.undecided(node.key()))
          .forEach(node -> names.add(node.name()));
    }
    // An heir may be newer than the reports, and its key in a shard that they call decided.
    names.addAll(
        carriers(catalog, new ChangeScope(reach.group(), List.of(), moment.heirs), _ -> true));
    moment
        .leavers
        .of(catalog, 0, List.of(), moment.heirs)
        .filter(node -> pending.undecided(node.key()))
        .forEach(node -> names.add(node.name()));
    long since = installs.marked(reach.awaited()).since();
    moment
        .leavers
        .of(catalog, since, reach.tenants(), reach.switches())
        .filter(node -> mayLack.test(node.key()))
        .forEach(node -> names.add(node.name()));
    return names;
  }

  /** The switches that the change wrote, or that carry one of its tenants now. */
  private static List<String> carriers(Catalog catalog, ChangeScope reach, IntPredicate which) {
    IntSet keys = new IntOpenHashSet(reach.switches());
    for (int tenant : reach.tenants()) {
      catalog.forEachSwitchOf(tenant, keys::add);
    }
    return keys.intStream()
        .filter(which)
        .boxed()
        .flatMap(key -> Stream.ofNullable(catalog.find(Kind.SWITCH, key)))
        .map(Resource::name)
        .toList();
  }
}
