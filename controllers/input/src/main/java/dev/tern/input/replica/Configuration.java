package dev.tern.input.replica;

import dev.tern.config.ConfigMachine;
import dev.tern.config.change.AddressUse;
import dev.tern.config.change.DryRun;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Command;
import dev.tern.config.command.Grant;
import dev.tern.config.command.Levels;
import dev.tern.config.command.Result;
import dev.tern.config.command.Reverting;
import dev.tern.config.command.UpPorts;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.View;
import dev.tern.config.state.GroupTimes;
import dev.tern.config.state.HistoryStarts;
import dev.tern.config.store.Catalog;
import dev.tern.confirm.log.InstalledChanges;
import dev.tern.consensus.Deflated;
import dev.tern.consensus.Outcome;
import dev.tern.consensus.RejectedException;
import dev.tern.consensus.ReplicatedLog;
import dev.tern.input.http.ApiException;
import dev.tern.input.http.Call;
import dev.tern.input.http.Deadlines;
import dev.tern.input.http.Etags;
import dev.tern.input.http.Workers;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.node.Feature;
import dev.tern.node.http.Conditions;
import dev.tern.node.http.Request;
import dev.tern.node.map.Rollout;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated configuration, as any thread may use it. A command's future completes on the apply
 * thread, which every change waits for: move anything slow to another.
 */
public final class Configuration {
  /** Of a command before it is deflated. Only a revert, which cannot be split, comes near it. */
  public static final int MOST_PLAIN_BYTES = 16 << 20;

  private static final long FOLLOWERS_PAUSE_MILLIS = 10;

  private final PacedBarrier followers;
  private final ConfigMachine machine;
  private final ReplicatedLog<Result> log;

  public Configuration(ConfigMachine machine, ReplicatedLog<Result> log) {
    this.machine = machine;
    this.log = log;
    followers =
        new PacedBarrier(
            this::caughtUp,
            CompletableFuture.delayedExecutor(
                FOLLOWERS_PAUSE_MILLIS, TimeUnit.MILLISECONDS, Runnable::run));
  }

  /** Who the caller is as far as this node has applied the log, or null. */
  public @Nullable Access accessOf(Caller caller) {
    return machine.accessOf(caller);
  }

  /** The limit that is in effect as far as this node has applied the log, or null. */
  public @Nullable Long rulesPerChange() {
    return machine.rulesPerChange();
  }

  public long historyBegan() {
    return machine.historyBegan();
  }

  public List<Integer> unknownSwitches() {
    return machine.unknownSwitches();
  }

  public GroupTimes groupTimes() {
    return machine.groupTimes();
  }

  public List<HistoryStarts.Start> historyStarts() {
    return machine.historyStarts();
  }

  /** The feature level as far as this node has applied the log. It never falls. */
  public Levels levels() {
    return machine.levels();
  }

  /** As far as this node has applied the log. */
  public @Nullable Rollout rollout() {
    return machine.rollout();
  }

  public UpPorts upPorts() {
    return machine.upPorts();
  }

  public InstalledChanges installed() {
    return machine.appliedLog().installed();
  }

  /** The newest group that this node has applied. */
  public long group() {
    return machine.appliedLog().group();
  }

  public long cluster() {
    return machine.appliedLog().cluster();
  }

  /** Whether the log takes commands here just now. */
  public boolean ready() {
    return log.ready();
  }

  /** Completes once this node has applied every change that was acknowledged before the call. */
  public CompletableFuture<Void> caughtUp() {
    return log.readBarrier();
  }

  /** The same for a request. Those that follow one switch come in thousands, and share it. */
  public CompletableFuture<Void> caughtUp(Request request) {
    return request.reads() && request.parameter("switch") != null ? followers.pass() : caughtUp();
  }

  /** The same for a call, which may have asked for that already. */
  public CompletableFuture<Void> caughtUp(Call call) {
    return Objects.requireNonNullElseGet(call.barrier(), () -> caughtUp(call.request()));
  }

  /** Runs a query on a worker. It sees every change that was acknowledged before the call. */
  public <T> CompletableFuture<T> read(Call call, Executor worker, Function<Catalog, T> query) {
    return read(call, worker, this::current, query);
  }

  /** The same for one resource, at less cost to the changes that follow. */
  public <T> CompletableFuture<T> read(
      Call call, Executor worker, ResourceName name, Function<View, T> query) {
    call.access().checkRead(name);
    return read(
        call, worker, () -> machine.lookUp(call.access(), name), found -> query.apply(found.get()));
  }

  /** The same for an external network's addresses. */
  public <T> CompletableFuture<T> readAddresses(
      Call call, Executor worker, ResourceName network, Function<List<AddressUse>, T> query) {
    return read(call, worker, () -> machine.addressesOf(call.access(), network), query);
  }

  private <S, T> CompletableFuture<T> read(
      Call call, Executor worker, Supplier<S> state, Function<S, T> query) {
    return caughtUp(call)
        .thenCompose(_ -> Workers.ifWanted(call, worker, () -> query.apply(state.get())));
  }

  /** All that this node has applied. It may wait for a large change, so call it on a worker. */
  public Catalog current() {
    return machine.catalog();
  }

  /** One resource as this node has applied it, at no cost to the changes that follow; or null. */
  public @Nullable View lookUp(Access reader, ResourceName name) {
    return machine.lookUpIfPresent(reader, name);
  }

  /** It may wait for a large change, so call it on a worker. */
  public long newestRevision(List<ResourceName> names) {
    return machine.newestRevision(names);
  }

  /** As this node has applied it, with no wait. It throws a {@link Refusal} if there is none. */
  public Switch switchCalled(String name) {
    return machine.switchCalled(name);
  }

  /** As {@link #current}, for the switches alone, at no cost to the changes that follow. */
  public Stream<Resource> switches() {
    return machine.switches();
  }

  /** Tries a change after all that this node has applied. Call it on a worker. */
  public DryRun dryRun(
      Call call,
      List<Operation> ops,
      @Nullable Reverting reverting,
      ForeignSwitches foreign,
      boolean saving) {
    Conditions conditions = call.request().conditions();
    try {
      return machine.dryRun(
          call.caller(),
          ops,
          conditions.any() ? Etags.precondition(conditions) : null,
          reverting,
          node -> foreign.guestsOf(node, saving, historyBegan()));
    } catch (Refusal refusal) {
      throw new Refusal(current().explain(call.access(), refusal.problem(), ops));
    }
  }

  /**
   * The answer that an earlier try of the call's change got, if this node has applied that. A long
   * change that is still on its way may be that try, and is awaited for a while.
   */
  public CompletableFuture<Optional<Result>> keptAnswer(
      Call call, String key, byte[] command, Executor worker) {
    CompletableFuture<Void> arrived = log.stragglersArrived();
    if (arrived.isDone() || machine.hasAnswer(call.access(), key)) {
      return keptAnswerNow(call, key, command, worker);
    }
    return arrived
        .orTimeout(Deadlines.WAIT, TimeUnit.NANOSECONDS)
        .exceptionally(
            _ -> {
              throw unknown("a long change is still on its way to the other input controllers");
            })
        .thenComposeAsync(_ -> keptAnswerNow(call, key, command, worker), worker);
  }

  /** The barrier is for a token that may have been revoked. */
  private CompletableFuture<Optional<Result>> keptAnswerNow(
      Call call, String key, byte[] command, Executor worker) {
    return machine.hasAnswer(call.access(), key)
        ? caughtUp().thenApplyAsync(_ -> Optional.ofNullable(machine.keptAnswer(command)), worker)
        : CompletableFuture.completedFuture(Optional.empty());
  }

  /** A tenant's tokens, or the system tenant's, oldest first. */
  public List<Grant> grants(int tenant) {
    return machine.grants(tenant);
  }

  /** Runs a query on the apply thread. It must take about as long as one small change. */
  public <T> CompletableFuture<T> peek(Function<ConfigMachine, T> query) {
    return CompletableFuture.supplyAsync(() -> query.apply(machine), log.applyThread());
  }

  /** An operator's call that is not a change, as the log is to have it. */
  public Command onBehalf(Call call, Command command) {
    return dated(
        call, levels().fit(new Command.OnBehalf(call.caller(), call.idempotencyKey(), command)));
  }

  /**
   * Tells the log when a call with a key came. The clock is read first, so that a pause can only
   * make it older.
   */
  public Command dated(Call call, Command command) {
    if (call.idempotencyKey() == null || !levels().has(Feature.DATED_REQUESTS)) {
      return command;
    }
    long clock = machine.answersClock();
    return new Command.Dated(
        clock - TimeUnit.NANOSECONDS.toMillis(call.request().ageNanos()), command);
  }

  /**
   * Saves and applies a command. It fails if the log refused it or its fate is unknown. One that is
   * past the feature level never enters the log, where it would stop an older member.
   */
  public CompletableFuture<Result> submit(Command command) {
    CompletableFuture<Result> saved = prepare(command, command.encode(), false).apply(0);
    boolean ofACaller =
        command instanceof Command.OnBehalf
            || command instanceof Command.Dated
            || command instanceof Command.Refuse;
    return ofACaller ? saved.thenCompose(result -> witnessed(result, true)) : saved;
  }

  /** Why the disks' last room is kept for revocations, in words for a 503; or null. */
  public @Nullable String lackOfRoom() {
    String lack = log.lackOfRoom();
    return lack == null ? null : lack + ", so only revocations are saved until space is freed";
  }

  /** Gives a command's result once a caller may be told of it. */
  public CompletableFuture<Result> witnessed(Result result, boolean urgent) {
    return log.witnessBarrier(urgent)
        .handle(
            (_, failure) -> {
              if (failure != null) {
                throw unknown(failure.getMessage());
              }
              return result;
            });
  }

  private static ApiException unknown(@Nullable String reason) {
    return new ApiException(
        504, "the outcome is unknown (" + reason + "); retry with the same Idempotency-Key");
  }

  /**
   * The same for later, with a command that is encoded already. As a rule only that is kept. The
   * function takes the ticket of a change that was deferred, or 0.
   */
  public LongFunction<CompletableFuture<Result>> prepare(
      Command command, byte[] encoded, boolean urgent) {
    byte[] sent = Deflated.ifWorthIt(encoded);
    LongFunction<CompletableFuture<Result>> save =
        ticket ->
            ticket == 0
                ? propose(sent, urgent)
                : propose(
                    Deflated.prefixed(Command.Resubmit.encode(ticket, new byte[0]), sent), true);
    try {
      command.require(levels());
    } catch (Refusal _) {
      return ticket ->
          caughtUp().thenRun(() -> command.require(levels())).thenCompose(_ -> save.apply(ticket));
    }
    return save;
  }

  /**
   * Whether the log takes a command of this size.
   *
   * @param sent as {@link Deflated} has left it
   * @param spare the bytes that may yet be added
   */
  public static boolean fitsTheLog(byte[] sent, int spare) {
    return sent.length + spare <= ReplicatedLog.MAX_COMMAND_BYTES
        && Deflated.plainLength(sent) + spare <= MOST_PLAIN_BYTES;
  }

  private CompletableFuture<Result> propose(byte[] encoded, boolean urgent) {
    if (!fitsTheLog(encoded, 0)) {
      throw new ApiException(413, "the change is too large to save; split it");
    }
    var result = new CompletableFuture<Result>();
    log.propose(
        encoded,
        urgent,
        outcome -> {
          switch (outcome) {
            case Outcome.Applied(Result applied) -> result.complete(applied);
            case Outcome.Refused(var refusal) ->
                result.completeExceptionally(new RejectedException(refusal));
            case Outcome.Unknown(String reason) -> result.completeExceptionally(unknown(reason));
          }
        });
    return result;
  }
}
