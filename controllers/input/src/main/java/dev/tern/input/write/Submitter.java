package dev.tern.input.write;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.field.Problem;
import dev.tern.consensus.ReplicatedLog;
import dev.tern.input.health.Settler;
import dev.tern.input.http.ApiException;
import dev.tern.input.http.Call;
import dev.tern.input.http.Deadlines;
import dev.tern.input.http.Etags;
import dev.tern.input.http.InputMetrics;
import dev.tern.input.http.Responses;
import dev.tern.input.http.Workers;
import dev.tern.input.replica.Configuration;
import dev.tern.node.Feature;
import dev.tern.node.http.Conditions;
import dev.tern.node.http.Request;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongFunction;

/**
 * Takes a change through the log until it has its lasting result. Meanwhile only its bytes are
 * kept. An acceptance may complete on one of the log's threads, and a refusal never does.
 */
record Submitter(Configuration configuration, Settler settler, Workers workers, Gate gate) {
  /** Longer than a slow upload takes, and shorter than an idempotency key is kept. */
  private static final long OLDEST_NANOS = TimeUnit.MINUTES.toNanos(8);

  /** Runs a try in its turn. */
  interface Gate {
    CompletableFuture<Result> pass(LongFunction<CompletableFuture<Result>> save);
  }

  /** A wide change takes longest to install, so it does not also wait for others to join it. */
  CompletableFuture<Result> submit(Call call, Change change, boolean wide) {
    return submit(call, change, command(call, change), wide);
  }

  /** The same, with the command that holds the change. */
  CompletableFuture<Result> submit(Call call, Change change, Command plain, boolean wide) {
    boolean all = call.flag("spare_running");
    boolean enabled = call.flag("spare_enabled");
    Command command =
        configuration.dated(
            call,
            (all || enabled) && logSpares(configuration)
                ? new Command.Sparing(plain, !all)
                : plain);
    byte[] bytes = command.encode();
    var save = configuration.prepare(command, bytes, wide);
    String key = change.idempotencyKey();
    if (key == null || bytes.length < ReplicatedLog.LONG_COMMAND_BYTES) {
      return log(call, bytes, save);
    }
    // It may take longer to cross a narrow line than a proposal is awaited, and is to cross once.
    return configuration
        .keptAnswer(call, key, bytes, workers.bulk(call))
        .thenCompose(
            kept ->
                kept.map(it -> configuration.witnessed(it, true))
                    .map(it -> it.thenApplyAsync(same -> same, workers.bulk(call)))
                    .orElseGet(() -> log(call, bytes, save)));
  }

  private CompletableFuture<Result> log(
      Call call, byte[] bytes, LongFunction<CompletableFuture<Result>> save) {
    return pass(call, save).thenCompose(ifRefused(call, problem -> tryAgain(call, bytes, problem)));
  }

  /**
   * A member that wakes from a pause may hold a copy of a change that was retried elsewhere so long
   * ago that the log has forgotten its key.
   */
  private CompletableFuture<Result> pass(Call call, LongFunction<CompletableFuture<Result>> save) {
    Request request = call.request();
    return gate.pass(
            ticket ->
                request.ageNanos() > (request.over().isDone() ? Deadlines.WAIT : OLDEST_NANOS)
                    ? CompletableFuture.failedFuture(ApiException.waitedTooLong())
                    : save.apply(ticket))
        .thenCompose(result -> configuration.witnessed(result, request.parameter("wait") != null));
  }

  /** Whether the log can judge {@code spare_running} in the same step as it saves. */
  static boolean logSpares(Configuration configuration) {
    return configuration.levels().has(Feature.LOGGED_SPARING);
  }

  static Command command(Call call, Change change) {
    var plain = new Command.Submit(call.caller(), change);
    Conditions conditions = call.request().conditions();
    return conditions.any()
        ? new Command.Conditional(Etags.precondition(conditions), plain)
        : plain;
  }

  private static Change changeIn(Command command) {
    return switch (command) {
      case Command.Dated dated -> changeIn(dated.request());
      case Command.Sparing sparing -> changeIn(sparing.change());
      case Command.Conditional conditional -> conditional.submit().change();
      case Command.Revert revert -> revert.submit().change();
      default -> ((Command.Submit) command).change();
    };
  }

  /** A change that lacks only word of the switches' progress gets that word and a second try. */
  private CompletableFuture<Result> tryAgain(Call call, byte[] bytes, Problem problem) {
    if (problem.code() == Problem.Code.KEY_REUSED) {
      return new EarlierAnswers(configuration, workers)
          .atLowerLevels(call, changeIn(Command.decode(bytes)), new Result.Refused(problem));
    }
    if (problem.code() == Problem.Code.OVERLOADED) {
      return refuseUntilRoom(call, problem);
    }
    if (problem.code() != Problem.Code.UNSETTLED) {
      return explain(call, bytes, problem);
    }
    return settler
        .settleFor(problem)
        .thenComposeAsync(
            mayPass ->
                mayPass
                    ? pass(call, configuration.prepare(Command.decode(bytes), bytes, false))
                        .thenCompose(ifRefused(call, second -> explain(call, bytes, second)))
                    : completedFuture(new Result.Refused(problem)),
            workers.bulk(call));
  }

  /** The caller's room for kept answers is full, and will be for up to ten minutes. */
  private CompletableFuture<Result> refuseUntilRoom(Call call, Problem problem) {
    InputMetrics.KEPT_ANSWERS.inc();
    return configuration
        .peek(machine -> machine.untilRoomForAnswers(call.access()))
        .thenApplyAsync(
            until -> {
              throw new ApiException(Responses.problem(problem).retryAfter(until.get().toNanos()));
            },
            workers.bulk(call));
  }

  /**
   * Suggests a name in place of a missing one. The log has left an idempotency key unused for that,
   * and now records the whole answer, unless a twin of this request got there first.
   */
  private CompletableFuture<Result> explain(Call call, byte[] bytes, Problem problem) {
    if (problem.missing() == null || call.request().over().isDone()) {
      return completedFuture(new Result.Refused(problem));
    }
    Command refused = Command.decode(bytes);
    Change change = changeIn(refused);
    Problem explained = configuration.current().explain(call.access(), problem, change.ops());
    return change.idempotencyKey() == null
        ? completedFuture(new Result.Refused(explained))
        : configuration
            .submit(new Command.Refuse(explained, refused))
            .thenApplyAsync(result -> result, call.request().thread());
  }

  private Function<Result, CompletableFuture<Result>> ifRefused(
      Call call, Function<Problem, CompletableFuture<Result>> next) {
    return result ->
        result instanceof Result.Refused(Problem problem)
            ? completedFuture(problem).thenComposeAsync(next, workers.bulk(call))
            : completedFuture(result);
  }
}
