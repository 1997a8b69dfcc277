package dev.tern.input.write;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tern.config.change.RevertPlan;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.command.Reverting;
import dev.tern.config.command.Shortfall;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.View;
import dev.tern.config.store.WayBack;
import dev.tern.consensus.Deflated;
import dev.tern.consensus.ReplicatedLog;
import dev.tern.input.http.Call;
import dev.tern.input.http.Responses;
import dev.tern.input.http.Routes;
import dev.tern.input.replica.Configuration;
import dev.tern.input.replica.PastStates;
import dev.tern.input.trail.Moment;
import dev.tern.input.waits.WaitCondition;
import dev.tern.model.Resource;
import dev.tern.node.Digests;
import dev.tern.node.Feature;
import dev.tern.node.http.Response;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * Puts a tenant back. This member works the change out from its own past, and the log takes it only
 * if the tenant is still as this member saw it. Otherwise it is worked out again.
 */
public record RevertRoutes(ChangeRoutes changes, PastStates past) {
  private static final int TRIES = 8;
  private static final Pattern NO_BODY = Pattern.compile("\\s*+(\\{\\s*+}|null)?\\s*+");

  /** What an operation or a shortfall takes in memory, beyond its bytes in the log. */
  private static final int OBJECT_BYTES = 256;

  /** For what is wrapped around a command on its way to the log, and deflated with it. */
  private static final int SPARE_BYTES = 1 << 16;

  public void addTo(Routes routes) {
    routes.forTenants(
        "POST /v1/tenants/{tenant}/revert" + ChangeRoutes.OPTIONS + "&to&keep_placement&if_stamp",
        call -> new Request(call).answer());
  }

  /** It holds nothing of the two states, since it may wait in a queue. */
  private record Planned(List<Operation> ops, Reverting reverting, List<Shortfall> notRestored) {}

  /** One call. Its steps follow each other, on various threads. */
  private final class Request {
    private final Call call;
    private final String tenant;
    private final Moment to;
    private final boolean keepsPlacement;
    private final @Nullable String ifStamp;

    /** What the first try took the moment to be, so that all mean the same. */
    private volatile Moment resolved;

    Request(Call call) {
      this.call = call;
      tenant = call.variable("tenant");
      call.access().checkRead(ResourceName.ofTenant(tenant));
      Moment given = PastStates.moment(call, "to");
      if (given == null) {
        throw Call.invalid("to", "a group or a time", "");
      }
      if (!NO_BODY.matcher(new String(call.request().takeBody(), ISO_8859_1)).matches()) {
        throw Refusal.invalid("a revert takes no body; give dry_run and the like in the URL");
      }
      to = given;
      resolved = given;
      keepsPlacement = call.flag("keep_placement");
      ifStamp = call.request().parameter("if_stamp");
    }

    CompletableFuture<Response> answer() {
      WaitCondition until =
          WaitCondition.of(call, WaitCondition.INSTALLED, WaitCondition.REACHABLE);
      if (call.flag("dry_run")) {
        return attempt(TRIES, this::tryOut);
      }
      Response refusal = changes.screen(call);
      return refusal != null
          ? completedFuture(refusal)
          : changes.answer(
              call,
              until,
              List.of(),
              () -> attempt(TRIES, this::save).exceptionallyCompose(this::refuse));
    }

    private <T> CompletableFuture<T> attempt(
        int tries, Function<Planned, CompletableFuture<T>> step) {
      return past.recall(call, resolved, tenant, this::plan)
          .thenCompose(step)
          .exceptionallyCompose(
              cause -> {
                Problem problem = problemOf(cause);
                return tries > 1 && problem != null && problem.code() == Code.OVERTAKEN
                    ? attempt(tries - 1, step)
                    : failedFuture(cause);
              });
    }

    private Planned plan(WayBack way, Runnable pause) {
      resolved = new Moment.AfterGroup(way.then().position().group());
      Resource old = way.then().find(ResourceName.ofTenant(tenant));
      if (old == null) {
        throw new Refusal(Code.NOT_FOUND, "tenant " + tenant + " did not exist at " + to);
      }
      long stamp = way.now().stampOf(tenant);
      if (ifStamp != null && !ifStamp.strip().equalsIgnoreCase(spell(stamp))) {
        throw new Refusal(Code.REVISION, "tenant " + tenant + " has changed since that dry run")
            .in("if_stamp");
      }
      Reverting bare = reverting(old.key(), stamp);
      var plan = new RevertPlan(way, old, call.access(), keepsPlacement);
      plan.fit(
          ops -> {
            pause.run();
            changes.trials().check(call, ops, bare);
          });
      List<Shortfall> shortfalls = plan.shortfalls();
      boolean kept = changes.configuration().levels().has(Feature.KEPT_SHORTFALLS);
      var planned = new Planned(plan.ops(), kept ? bare.naming(shortfalls) : bare, shortfalls);
      weigh(planned);
      return planned;
    }

    /** Until it is saved, it counts against its caller's room as the body of a change does. */
    private void weigh(Planned planned) {
      byte[] bytes = command(planned.ops, planned.reverting).encode();
      if (!Configuration.fitsTheLog(Deflated.ifWorthIt(bytes), SPARE_BYTES)) {
        throw RevertPlan.tooLarge(
            "what differs takes over %d MiB, or over %d when compressed"
                .formatted(
                    Configuration.MOST_PLAIN_BYTES >> 20, ReplicatedLog.MAX_COMMAND_BYTES >> 20));
      }
      int objects = planned.ops.size() + planned.notRestored.size();
      call.request().lease().hold(bytes.length + (long) OBJECT_BYTES * objects);
    }

    private Reverting reverting(int earlierKey, long stamp) {
      String request = "%s %s %s %s".formatted(tenant, to, keepsPlacement, ifStamp);
      return new Reverting(tenant, earlierKey, Digests.HASH.hashCharsToLong(request), stamp);
    }

    private Command.Revert command(List<Operation> ops, Reverting reverting) {
      var change = new Change(ops, call.idempotencyKey());
      return new Command.Revert(reverting, new Command.Submit(call.caller(), change));
    }

    private CompletableFuture<Result> save(Planned planned) {
      Command.Revert command = command(planned.ops, planned.reverting);
      // Below the level at which the log keeps them, each try can give only its own.
      List<Shortfall> unkept =
          planned.reverting.notRestored().isEmpty() ? planned.notRestored : List.of();
      return changes
          .submitGuarded(call, command.submit().change(), command)
          .thenApply(
              result ->
                  switch (result) {
                    case Result.Refused(Problem problem) when problem.code() == Code.OVERTAKEN ->
                        throw new Refusal(problem);
                    case Result.Accepted saved when !unkept.isEmpty() -> saved.naming(unkept);
                    default -> result;
                  });
    }

    /** A retry gets its first answer, though it could not be worked out here or now. */
    private CompletableFuture<Result> refuse(Throwable cause) {
      Problem problem = problemOf(cause);
      if (problem == null || problem.temporary() || problem.code() == Code.UPGRADING) {
        return failedFuture(cause);
      }
      return changes.refuse(call, command(List.of(), reverting(Resource.NO_KEY, 0)), problem);
    }

    private CompletableFuture<Response> tryOut(Planned planned) {
      return changes
          .trials()
          .answer(call, planned.ops, planned.reverting)
          .thenApply(
              answer ->
                  Responses.merge(Responses.object(json -> writePlan(json, planned)), answer));
    }
  }

  private static void writePlan(JsonGenerator json, Planned planned) {
    ChangeAnswers.writeShortfalls(json, planned.notRestored);
    json.writeStringProperty("stamp", spell(planned.reverting.stamp()));
    json.writeArrayPropertyStart("deleted");
    for (Operation op : planned.ops) {
      if (op.verb() == Operation.Verb.DELETE) {
        View.writeName(json.writeStartObject(), op.target());
        json.writeEndObject();
      }
    }
    json.writeEndArray();
  }

  private static String spell(long stamp) {
    return HexFormat.of().toHexDigits(stamp);
  }

  private static @Nullable Problem problemOf(Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException
            ? Objects.requireNonNullElse(failure.getCause(), failure)
            : failure;
    return cause instanceof Refusal refusal ? refusal.problem() : null;
  }
}
