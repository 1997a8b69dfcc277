package dev.tern.input.write;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tern.config.change.RevertPlan;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.command.Reverting;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.View;
import dev.tern.input.http.Call;
import dev.tern.input.http.Responses;
import dev.tern.input.http.Routes;
import dev.tern.input.replica.PastStates;
import dev.tern.input.replica.PastStates.Recalled;
import dev.tern.input.trail.Moment;
import dev.tern.input.waits.WaitCondition;
import dev.tern.model.Resource;
import dev.tern.node.Digests;
import dev.tern.node.http.Response;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * Puts a tenant back. This member works the change out from its own past, and the log takes it only
 * if the tenant is still as this member saw it. Otherwise it is worked out again.
 */
public record RevertRoutes(ChangeRoutes changes, PastStates past) {
  private static final int TRIES = 8;

  public void addTo(Routes routes) {
    routes.forTenants(
        "POST /v1/tenants/{tenant}/revert" + ChangeRoutes.OPTIONS + "&to&keep_placement&if_stamp",
        call -> new Request(call).answer());
  }

  private record Planned(Recalled from, RevertPlan plan, Reverting reverting) {}

  /** One call. Its steps follow each other, on various threads. */
  private final class Request {
    private final Call call;
    private final String tenant;
    private final Moment to;
    private final boolean keepsPlacement;
    private final @Nullable String ifStamp;
    private volatile @Nullable Planned latest;

    Request(Call call) {
      this.call = call;
      tenant = call.variable("tenant");
      call.access().checkRead(ResourceName.ofTenant(tenant));
      Moment given = PastStates.moment(call, "to");
      if (given == null) {
        throw Call.invalid("to", "a group or a time", "");
      }
      to = given;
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
          : changes
              .answer(
                  call,
                  until,
                  List.of(),
                  () -> attempt(TRIES, this::save).exceptionallyCompose(this::refuse))
              .thenApply(this::withShortfalls);
    }

    private <T> CompletableFuture<T> attempt(
        int tries, Function<Planned, CompletableFuture<T>> step) {
      Planned earlier = latest;
      return past.recall(call, to, tenant, earlier == null ? null : earlier.from, this::plan)
          .thenCompose(step)
          .exceptionallyCompose(
              cause -> {
                Problem problem = problemOf(cause);
                return tries > 1 && problem != null && problem.code() == Code.OVERTAKEN
                    ? attempt(tries - 1, step)
                    : failedFuture(cause);
              });
    }

    private Planned plan(Recalled from) {
      Resource old = from.then().find(ResourceName.ofTenant(tenant));
      if (old == null) {
        throw new Refusal(Code.NOT_FOUND, "tenant " + tenant + " did not exist at " + to);
      }
      long stamp = from.rewind().now().stampOf(tenant);
      if (ifStamp != null && !ifStamp.strip().equalsIgnoreCase(spell(stamp))) {
        throw new Refusal(Code.REVISION, "tenant " + tenant + " has changed since that dry run")
            .in("if_stamp");
      }
      var plan = new RevertPlan(from.rewind(), from.then(), old, call.access(), keepsPlacement);
      var planned = new Planned(from, plan, reverting(old.key(), stamp));
      latest = planned;
      return planned;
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
      Command.Revert command = command(planned.plan.ops(), planned.reverting);
      return changes
          .submit(call, command.submit().change(), command)
          .thenApply(
              result -> {
                if (result instanceof Result.Refused(Problem problem)
                    && problem.code() == Code.OVERTAKEN) {
                  throw new Refusal(problem);
                }
                return result;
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
          .answer(call, planned.plan.ops(), planned.reverting)
          .thenApply(
              answer ->
                  Responses.merge(
                      Responses.object(json -> writePlan(json, planned)), withShortfalls(answer)));
    }

    private Response withShortfalls(Response answer) {
      Planned planned = latest;
      if (planned == null || planned.plan.shortfalls().isEmpty()) {
        return answer;
      }
      return Responses.merge(
          Responses.object(
              json -> {
                json.writeArrayPropertyStart("not_restored");
                for (RevertPlan.Shortfall each : planned.plan.shortfalls()) {
                  View.writeName(json.writeStartObject(), each.target());
                  json.writeStringProperty("cause", each.cause()).writeEndObject();
                }
                json.writeEndArray();
              }),
          answer);
    }
  }

  private static void writePlan(JsonGenerator json, Planned planned) {
    json.writeStringProperty("stamp", spell(planned.reverting.stamp()));
    json.writeArrayPropertyStart("deleted");
    for (Operation op : planned.plan.ops()) {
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
