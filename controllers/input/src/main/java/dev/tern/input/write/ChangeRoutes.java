package dev.tern.input.write;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.config.change.GuestCutoff;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Cost;
import dev.tern.config.command.Result;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.parse.NullsInRules;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.Operation.Verb;
import dev.tern.input.admission.Admission;
import dev.tern.input.admission.Ask;
import dev.tern.input.health.Monitor;
import dev.tern.input.health.Settler;
import dev.tern.input.health.Timeline;
import dev.tern.input.history.ChangeScope;
import dev.tern.input.http.ApiException;
import dev.tern.input.http.Call;
import dev.tern.input.http.Deadlines;
import dev.tern.input.http.InputMetrics;
import dev.tern.input.http.Responses;
import dev.tern.input.http.Routes;
import dev.tern.input.http.StartupQueue;
import dev.tern.input.http.Workers;
import dev.tern.input.replica.Configuration;
import dev.tern.input.waits.InstallWaits;
import dev.tern.input.waits.InstallWaits.Standing;
import dev.tern.input.waits.PortStates;
import dev.tern.input.waits.WaitCondition;
import dev.tern.input.waits.WrittenPorts;
import dev.tern.model.Kind;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Json;
import dev.tern.node.http.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Every call that writes resources. A small change is parsed and printed on its connection's
 * thread, so its only hops are to the log and back, by way of the installs loop if it waits.
 */
public record ChangeRoutes(
    Configuration configuration,
    InstallWaits waits,
    PortStates ports,
    Monitor monitor,
    Admission admission,
    StartupQueue startupQueue,
    Settler settler,
    Timeline timeline,
    Workers workers,
    LastRoom lastRoom) {
  static final String OPTIONS = "?wait&timeout&dry_run&spare_running&spare_enabled";
  private static final int SHORT_BODY_BYTES = 8 << 10;

  /** A member that has just started takes this long to hear of the switches. */
  private static final int LISTENING_SECONDS = 3;

  public void addTo(Routes routes) {
    routes.forTenants("POST /v1/changes" + OPTIONS, call -> change(call, OperationParser::change));
    for (Kind kind : Kind.values()) {
      for (Verb verb : Verb.values()) {
        String cascade = verb == Verb.DELETE && kind.cascades() ? "&cascade" : "";
        routes.add(
            verb.name() + " " + Routes.item(kind) + OPTIONS + "&if_revision" + cascade,
            !kind.forOperators(),
            call ->
                change(
                    call, (body, nullGuard) -> List.of(single(call, verb, kind, body, nullGuard))));
      }
    }
  }

  private static Operation single(
      Call call, Verb verb, Kind kind, byte[] bytes, Consumer<Refusal> nullGuard) {
    JsonNode given = OperationParser.read(bytes);
    JsonNode body = given.isMissingNode() ? Json.MAPPER.createObjectNode() : given;
    if (body instanceof ObjectNode fields) {
      long revision = call.number("if_revision", Operation.ANY_REVISION, 0, Long.MAX_VALUE);
      if (revision != Operation.ANY_REVISION) {
        fromUrl(fields, "if_revision", fields.numberNode(revision));
      }
      if (call.request().parameter("cascade") != null) {
        fromUrl(fields, "cascade", fields.booleanNode(call.flag("cascade")));
      }
    }
    return OperationParser.single(
        verb, kind, call.variable("tenant"), call.variable("name"), body, nullGuard);
  }

  private static void fromUrl(ObjectNode body, String field, JsonNode value) {
    if (body.hasNonNull(field) && !body.get(field).toString().equals(value.toString())) {
      throw Call.invalid(field, value + " in the body as in the URL", body.get(field).toString());
    }
    body.set(field, value);
  }

  @Nullable Response screen(Call call) {
    long unreadNanos = call.request().unreadNanos();
    if (configuration.ready()) {
      return Admission.screen(unreadNanos);
    }
    // The log would refuse it now, but may be ready by the time that it is proposed.
    return unreadNanos > Deadlines.UNREAD ? ApiException.waitedTooLong().response() : null;
  }

  private CompletableFuture<Response> change(
      Call call, BiFunction<byte[], Consumer<Refusal>, List<Operation>> parser) {
    boolean dryRun = call.flag("dry_run");
    Response refusal = dryRun ? null : screen(call);
    if (refusal != null) {
      return completedFuture(refusal);
    }
    byte[] body = call.request().takeBody();
    Function<byte[], CompletableFuture<Response>> rest =
        bytes -> {
          Workers.refuseIfOverdue(call);
          List<Refusal> nullGuards = new ArrayList<>(0);
          List<Operation> asked = parser.apply(bytes, nullGuards::add);
          Optional<Problem> unmeant =
              nullGuards.isEmpty()
                  ? NullsInRules.widening(asked)
                  : Optional.of(nullGuards.getFirst().problem());
          call.access().checkWrites(asked);
          // A member that has yet to see the level rise must not drop a guard on that account.
          return configuration.levels().fit(asked).equals(asked)
              ? carryOut(call, asked, unmeant, dryRun)
              : configuration
                  .caughtUp()
                  .thenComposeAsync(
                      _ -> carryOut(call, configuration.levels().fit(asked), unmeant, dryRun),
                      workers.bulk(call));
        };
    return body.length <= SHORT_BODY_BYTES
        ? rest.apply(body)
        : completedFuture(body).thenComposeAsync(rest, workers.bulk(call));
  }

  /**
   * @param refusal for a null that its sender cannot have meant, which an earlier release took
   */
  private CompletableFuture<Response> carryOut(
      Call call, List<Operation> ops, Optional<Problem> refusal, boolean dryRun) {
    if (dryRun) {
      return refusal
          .map(problem -> completedFuture(Responses.problem(problem)))
          .orElseGet(() -> trials().answer(call, ops, null));
    }
    return save(call, ops, refusal);
  }

  /** Every change comes this way, so that none cuts off a guest that it was to spare. */
  CompletableFuture<Result> submitGuarded(Call call, Change change, Command command) {
    return (call.flag("spare_running") || call.flag("spare_enabled")) && !logKnowsWhatRuns()
        ? submitIfSparing(call, change, command, LISTENING_SECONDS)
        : submit(call, change, command);
  }

  private CompletableFuture<Result> submit(Call call, Change change, Command command) {
    return lastRoom.admit(call, change, command, () -> queue(call, change, command));
  }

  private CompletableFuture<Result> queue(Call call, Change change, Command command) {
    String tenant = Cost.tenantOf(call.access(), change.ops());
    return new Submitter(
            configuration,
            settler,
            workers,
            gate(
                call,
                tenant,
                change.ops().size(),
                change.ops().stream().allMatch(Operation::plainlyRevokes)))
        .submit(call, change, command, admission.isWide(tenant));
  }

  private boolean logKnowsWhatRuns() {
    return Submitter.logSpares(configuration) && monitor.seesAllGuests();
  }

  /**
   * @param patience the seconds for which to listen for a switch that is not heard of yet
   */
  private CompletableFuture<Result> submitIfSparing(
      Call call, Change change, Command command, int patience) {
    Command.Revert revert = command instanceof Command.Revert it ? it : null;
    return trials()
        .cutoffs(call, change.ops(), revert == null ? null : revert.reverting())
        .thenCompose(
            cut -> {
              if (cut.isEmpty()) {
                return submit(call, change, command);
              } else if (patience == 0 || !cut.stream().allMatch(GuestCutoff::unheard)) {
                Problem problem = GuestCutoff.problem(cut);
                return revert == null
                    ? refuse(call, change, problem)
                    : refuse(call, revert, problem);
              }
              return completedFuture(change)
                  .thenComposeAsync(
                      _ -> submitIfSparing(call, change, command, patience - 1),
                      CompletableFuture.delayedExecutor(
                          1, TimeUnit.SECONDS, call.request().thread()));
            });
  }

  /** A retry gets its first answer, though a port has come up since, or Tern has grown stricter. */
  private CompletableFuture<Result> refuse(Call call, Change change, Problem problem) {
    lastRoom.spendOn(call, Submitter.command(call, change));
    return refuse(
        call,
        Cost.tenantOf(call.access(), change.ops()),
        earlier -> earlier.to(call, change),
        problem);
  }

  CompletableFuture<Result> refuse(Call call, Command.Revert revert, Problem problem) {
    lastRoom.spendOn(call, revert);
    return refuse(
        call, revert.reverting().tenant(), earlier -> earlier.to(call, revert, problem), problem);
  }

  private CompletableFuture<Result> refuse(
      Call call,
      String tenant,
      Function<EarlierAnswers, CompletableFuture<Optional<Result>>> ask,
      Problem problem) {
    return gate(call, tenant, 0, false)
        .pass(
            _ ->
                completedFuture(new EarlierAnswers(configuration, workers))
                    .thenComposeAsync(ask, workers.bulk(call))
                    .thenApply(first -> first.orElse(new Result.Refused(problem))));
  }

  /** Every parameter is read before the change is submitted: a 400 must mean "not applied". */
  private CompletableFuture<Response> save(
      Call call, List<Operation> ops, Optional<Problem> refusal) {
    WaitCondition until = WaitCondition.ofChange(call);
    if (until.up) {
      configuration.levels().require(FeatureLevel.IDENTITY);
    }
    var change = new Change(ops, call.idempotencyKey());
    return answer(
        call,
        until,
        until.up ? PortStates.writtenBy(ops) : List.of(),
        () ->
            refusal.isPresent()
                ? refuse(call, change, refusal.get())
                : submitGuarded(call, change, Submitter.command(call, change)));
  }

  /** Submits a change, and answers once the wait for it has ended. */
  CompletableFuture<Response> answer(
      Call call,
      WaitCondition until,
      List<ResourceName> awaited,
      Supplier<CompletableFuture<Result>> submit) {
    long deadline = call.installDeadline();
    long arrived = call.request().arrivedNanos();
    long parsed = System.nanoTime();
    long appliedBefore = configuration.group();
    CompletableFuture<Result> result = submit.get();
    InputMetrics.observe(InputMetrics.PARSE, parsed - arrived);
    return result.thenCompose(
        outcome -> {
          long saved = System.nanoTime();
          var accepted = (Result.Accepted) Responses.unlessRefused(outcome);
          ChangeScope reach =
              ChangeScope.awaitedFor(accepted, configuration.levels(), monitor.history());
          CompletableFuture<Standing> standing =
              until != WaitCondition.SAVED
                  ? waits.until(call, until, reach, deadline, workers.bulk(call), ifUnheard(call))
                  : standingNow(call, reach, appliedBefore);
          if (until.up) {
            var written = new WrittenPorts(awaited, accepted.resources(), reach, monitor.history());
            standing = ports.after(standing, call, written, workers.bulk(call), ifUnheard(call));
          }
          return new ChangeAnswers(configuration.cluster(), ports, workers)
              .when(standing, call, accepted)
              .whenComplete(
                  (_, _) -> {
                    InputMetrics.observe(InputMetrics.COMMIT, saved - parsed);
                    timeline.saved(saved - arrived);
                  });
        });
  }

  /**
   * A client that has no key cannot ask again, and must at least learn that its change is saved.
   */
  private static @Nullable Supplier<ApiException> ifUnheard(Call call) {
    return call.idempotencyKey() == null
        ? null
        : () ->
            new ApiException(
                504,
                "the change is saved, but "
                    + InstallWaits.UNHEARD
                    + "; retry at another with the same Idempotency-Key");
  }

  /**
   * Unless it repeats an earlier one, a change was applied a moment ago: it is not worth asking. A
   * member that lags may apply a repeat just after its first try, and so after the record that it
   * is installed.
   */
  private CompletableFuture<Standing> standingNow(
      Call call, ChangeScope reach, long appliedBefore) {
    return reach.group() > appliedBefore
            && (call.idempotencyKey() == null || !waits.recorder().mayBeCalledInstalled(reach))
        ? completedFuture(new Standing(false, null))
        : waits
            .installed(reach, workers.bulk(call), ifUnheard(call))
            .thenApply(yes -> new Standing(yes, null));
  }

  /** A node that is not ready lets the log say so: a 503 sends the client to another. */
  private Submitter.Gate gate(Call call, String tenant, int operations, boolean revokes) {
    long since = System.nanoTime() - call.request().unreadNanos() - call.queuedNanos().get();
    var ask =
        new Ask(
            tenant,
            call.access().isOperator(),
            call.idempotencyKey(),
            operations,
            revokes,
            startupQueue.afterOutage(),
            since,
            call.request().over(),
            (nanos, task) -> call.request().thread().schedule(task, nanos, TimeUnit.NANOSECONDS));
    return configuration.ready()
        ? save -> admission.admit(ask, save)
        : save -> admission.pass(ask, save);
  }

  DryRunAnswers trials() {
    return new DryRunAnswers(configuration, waits.installs(), ports, monitor.foreign(), workers);
  }
}
