package dev.tern.input.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tern.config.command.Caller;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Access;
import dev.tern.input.health.ClusterHealth;
import dev.tern.input.http.ApiException;
import dev.tern.input.http.Call;
import dev.tern.input.http.Deadlines;
import dev.tern.input.http.OpenRequests;
import dev.tern.input.http.Responses;
import dev.tern.input.http.Routes;
import dev.tern.input.http.StartupQueue;
import dev.tern.input.replica.Configuration;
import dev.tern.node.http.AdminRoutes;
import dev.tern.node.http.NotAfter;
import dev.tern.node.http.Request;
import dev.tern.node.http.RequestHandler;
import dev.tern.node.http.RequestMemory;
import dev.tern.node.http.Response;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The front door. Everything under {@code /v1/} but the OpenAPI document needs a token, which is
 * checked before the path is; a tenant may have only so many calls unanswered.
 */
public final class Api implements RequestHandler {
  private static final long CATCH_UP_MILLIS = 500;

  private static final String BEARER = "Bearer ";

  private static final Response STARTING =
      Response.problem(503, "this input controller, or a layer below it, is still starting");

  private record Identity(Caller caller, Access access) {}

  private final Caller.Token operatorToken;
  private final Configuration configuration;
  private final Routes routes;
  private final OpenRequests open;
  private final StartupQueue startupQueue;
  private final ClusterHealth health;
  private final AdminRoutes admin;
  private final Assets assets = new Assets();

  public Api(
      String operatorTokenSha256,
      Configuration configuration,
      Routes routes,
      OpenRequests open,
      StartupQueue startupQueue,
      ClusterHealth health,
      AdminRoutes admin) {
    if (!operatorTokenSha256.matches("\\p{XDigit}{64}")) {
      throw new IllegalArgumentException("operator_token_sha256 must be 64 hex digits");
    }
    this.operatorToken =
        new Caller.Token(
            HexFormat.fromHexDigitsToLong(operatorTokenSha256, 0, 16),
            HexFormat.fromHexDigitsToLong(operatorTokenSha256, 16, 32));
    this.configuration = configuration;
    this.routes = routes;
    this.open = open;
    this.startupQueue = startupQueue;
    this.health = health;
    this.admin = admin;
  }

  @Override
  public CompletableFuture<Optional<Response>> screen(Request head) {
    return identify(head)
        .thenApply(_ -> Optional.<Response>empty())
        .exceptionally(cause -> Optional.of(Responses.failure(cause)));
  }

  @Override
  public void handle(Request request, Consumer<Response> respond) {
    Response asset = assets.find(request.path());
    if (asset != null) {
      respond.accept(request.reads() ? asset : Response.notAllowed(request.path(), "GET, HEAD"));
    } else if (request.path().startsWith("/v1/")) {
      identify(request)
          .thenCompose(identity -> dispatch(request, identity))
          .exceptionally(Responses::failure)
          .thenAccept(
              answer ->
                  send(excuse(request.conditions().explain(answer), request), request, respond));
    } else {
      admin.handle(request, respond);
    }
  }

  private void send(Response answer, Request request, Consumer<Response> respond) {
    if (answer.status() == 429 || answer.status() == 503) {
      open.refusals().send(request.ageNanos(), request.thread(), () -> respond.accept(answer));
    } else {
      respond.accept(answer);
    }
  }

  private CompletableFuture<Identity> identify(Request request) {
    String secret = secret(request);
    if (secret.isEmpty()) {
      return failedFuture(unauthenticated("send the header Authorization: Bearer <token>"));
    }
    Caller.Token token = Caller.Token.of(secret);
    Caller caller = token.equals(operatorToken) ? Caller.OPERATOR : token;
    Access known = configuration.accessOf(caller);
    if (known != null) {
      return completedFuture(identified(request, caller, known));
    }
    // The token may have been issued a moment ago, through another input controller.
    return configuration
        .caughtUp()
        .thenApplyAsync(_ -> identified(request, caller, authenticate(caller)), request.thread());
  }

  /** The token that the request shows, or the empty string. */
  public static String secret(Request request) {
    String header = request.header("Authorization");
    return header != null && header.regionMatches(true, 0, BEARER, 0, BEARER.length())
        ? header.substring(BEARER.length()).strip()
        : "";
  }

  private static Identity identified(Request request, Caller caller, Access access) {
    request.lease().chargeTo(access.key(), access.isOperator());
    return new Identity(caller, access);
  }

  /** Who the caller is now; throws a 401 if its token is unknown or was revoked. */
  private Access authenticate(Caller caller) {
    Access access = configuration.accessOf(caller);
    if (access == null) {
      throw unauthenticated("the token is not valid, or was revoked");
    }
    return access;
  }

  public static void refuseCompute(Access access) {
    if (access.role() == Access.Role.COMPUTE) {
      throw new Refusal(
          Problem.Code.FORBIDDEN,
          "a compute service may only read ports and events, and bind ports");
    }
  }

  private static Refusal unauthenticated(String reason) {
    return new Refusal(Problem.Code.UNAUTHENTICATED, reason);
  }

  private CompletableFuture<Response> dispatch(Request request, Identity who) {
    Routes.Match match = routes.match(request);
    Routes.Route route = match.route();
    if (!route.forCompute()) {
      refuseCompute(who.access);
    }
    if (who.access.isOperator()) {
      return answer(match, request, who);
    }
    if (!route.forTenants()) {
      throw new Refusal(Problem.Code.FORBIDDEN, "this call is for operators only");
    }
    String tenant = match.variables().getOrDefault("tenant", "");
    if (request.reads() && !tenant.isEmpty()) {
      who.access.checkRead(ResourceName.ofTenant(tenant));
    }
    if (request.lease().crowded()) {
      return completedFuture(RequestMemory.FULL);
    }
    CompletableFuture<Response> refusal = open.enter(who.access.key(), request);
    return refusal != null ? refusal : answer(match, request, who);
  }

  private CompletableFuture<Response> answer(Routes.Match match, Request request, Identity who) {
    Response late = request.reads() ? null : NotAfter.refusal(request);
    if (late != null) {
      return completedFuture(late);
    }
    Routes.Route route = match.route();
    boolean revocable = !who.caller.equals(Caller.OPERATOR);
    if (route.check() == Routes.Check.CLUSTER_TOKEN) {
      if (revocable) {
        throw new Refusal(
            Problem.Code.FORBIDDEN,
            "this call takes only the token whose hash is in the cluster file, since a member"
                + " that waits cannot know whether another was revoked");
      }
      refuseIfGivenUp(request);
    }
    if (route.check() == Routes.Check.OWN_VIEW) {
      return ownView(route, new Call(request, who.caller, who.access, match.variables(), null));
    }
    CompletableFuture<Void> barrier =
        route.check() == Routes.Check.BARRIER && (revocable || !request.reads())
            ? configuration.caughtUp(request)
            : null;
    var call = new Call(request, who.caller, who.access, match.variables(), barrier);
    if (request.reads()) {
      // Checked last, since it may wait for minutes, and must tell nothing that came after.
      return onceLevel(route, call)
          .exceptionally(Responses::failure)
          .thenCompose(
              found ->
                  barrier == null
                      ? completedFuture(found)
                      : renewed(barrier, request).thenApply(_ -> found))
          .thenApply(
              found -> {
                var _ = authenticate(who.caller);
                return found;
              });
    }
    CompletableFuture<Boolean> letIn = route.isChange() ? startupQueue.knock() : null;
    if (letIn != null) {
      long since = System.nanoTime();
      return letIn.thenComposeAsync(
          yes -> {
            call.queuedNanos().addAndGet(System.nanoTime() - since);
            return yes ? onceLevel(route, call) : completedFuture(STARTING);
          },
          request.thread());
    }
    return barrier == null
        ? onceLevel(route, call)
        : barrier.thenComposeAsync(
            _ -> {
              var _ = authenticate(who.caller);
              refuseIfGivenUp(request);
              return route.handler().answer(call);
            },
            request.thread());
  }

  /**
   * No handler sees the state of a member that has yet to catch up. As a rule its barrier fails at
   * once, with the reason.
   */
  private CompletableFuture<Response> onceLevel(Routes.Route route, Call call) {
    boolean ready = configuration.ready();
    // Its client has likely gone to another.
    if (route.isChange()
        && call.request().unreadNanos() > Deadlines.UNREAD
        && (!ready || health.metStandstill(call.request().reachedNanos()))) {
      throw ApiException.waitedTooLong();
    } else if (ready || route.check() == Routes.Check.CLUSTER_TOKEN) {
      return route.handler().answer(call);
    }
    return configuration
        .caughtUp(call)
        .thenComposeAsync(_ -> route.handler().answer(call), call.request().thread());
  }

  /** An old view shows what it has. That something does not exist, only a fresh one may say. */
  private CompletableFuture<Response> ownView(Routes.Route route, Call call) {
    Executor thread = call.request().thread();
    CompletableFuture<Void> checked =
        call.caller().equals(Caller.OPERATOR) ? completedFuture(null) : caughtUpIfAnyIsAhead();
    return route
        .handler()
        .answer(call)
        .exceptionally(Responses::failure)
        .thenCompose(
            found ->
                found.status() == 404
                    ? configuration
                        .caughtUp()
                        .thenComposeAsync(_ -> route.handler().answer(call), thread)
                        .exceptionally(Responses::failure)
                    : completedFuture(found))
        .thenCombine(
            checked,
            (found, _) -> {
              var _ = authenticate(call.caller());
              return found;
            });
  }

  /** A revocation takes a group. A member that serves and has more can show the status instead. */
  private CompletableFuture<Void> caughtUpIfAnyIsAhead() {
    return configuration
        .caughtUp()
        .copy()
        .orTimeout(CATCH_UP_MILLIS, TimeUnit.MILLISECONDS)
        .exceptionallyCompose(
            _ ->
                health
                    .anotherIsReady(other -> other.group() > configuration.group())
                    .thenAccept(
                        ahead -> {
                          if (ahead) {
                            throw new ApiException(
                                503,
                                "this input controller is behind another, and cannot tell whether"
                                    + " the token was revoked; try another");
                          }
                        }));
  }

  /** A barrier from before a wait, a pause or a cut says nothing of what was revoked since. */
  private CompletableFuture<Void> renewed(CompletableFuture<Void> barrier, Request request) {
    return request.parameter("wait") != null || health.lapsedSince(request.arrivedNanos())
        ? configuration.caughtUp(request)
        : barrier;
  }

  /**
   * A write that lay at a paused member has likely been sent to another since, and must not undo
   * what its sender did next.
   */
  private static void refuseIfGivenUp(Request request) {
    if (request.over().isDone() || request.ageNanos() > Deadlines.WAIT) {
      throw ApiException.waitedTooLong();
    }
  }

  /**
   * What a process cannot serve in time after a standstill says nothing of the cluster's load. The
   * client is to try another controller at once, and not to wait.
   */
  private Response excuse(Response answer, Request request) {
    return answer.status() == 429 && health.metStandstill(request.reachedNanos())
        ? ApiException.waitedTooLong().response()
        : answer;
  }
}
