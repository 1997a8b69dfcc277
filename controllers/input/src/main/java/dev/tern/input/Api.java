package dev.tern.input;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tern.config.Access;
import dev.tern.config.Caller;
import dev.tern.config.Problem;
import dev.tern.config.Refusal;
import dev.tern.config.ResourceName;
import dev.tern.node.http.AdminRoutes;
import dev.tern.node.http.Request;
import dev.tern.node.http.RequestHandler;
import dev.tern.node.http.Response;
import dev.tern.node.http.Room;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The front door. Everything under {@code /v1/} but the OpenAPI document needs a token, which is
 * checked before the path is; a tenant may have only so many calls unanswered.
 */
final class Api implements RequestHandler {
  private static final String BEARER = "Bearer ";

  private record Identity(Caller caller, Access access) {}

  private final Caller.Token operatorToken;
  private final Configuration configuration;
  private final Routes routes;
  private final OpenRequests open;
  private final AdminRoutes admin;
  private final Assets assets = new Assets();

  Api(
      String operatorTokenSha256,
      Configuration configuration,
      Routes routes,
      OpenRequests open,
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
          .thenAccept(respond);
    } else {
      admin.handle(request, respond);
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
        .thenApplyAsync(
            _ -> identified(request, caller, authenticate(configuration, caller)),
            request.thread());
  }

  /** The token that the request shows, or the empty string. */
  static String secret(Request request) {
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
  static Access authenticate(Configuration configuration, Caller caller) {
    Access access = configuration.accessOf(caller);
    if (access == null) {
      throw unauthenticated("the token is not valid, or was revoked");
    }
    return access;
  }

  static void refuseCompute(Access access) {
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
    Call call = new Call(request, who.caller, who.access, match.variables());
    if (!route.forCompute()) {
      refuseCompute(who.access);
    }
    if (who.access.isOperator()) {
      return route.handler().answer(call);
    }
    if (!route.forTenants()) {
      throw new Refusal(Problem.Code.FORBIDDEN, "this call is for operators only");
    }
    if (request.reads() && !call.variable("tenant").isEmpty()) {
      who.access.checkRead(ResourceName.ofTenant(call.variable("tenant")));
    }
    if (request.lease().crowded()) {
      return completedFuture(Room.FULL);
    }
    CompletableFuture<Response> refusal = open.enter(who.access.key(), request);
    return refusal != null ? refusal : route.handler().answer(call);
  }
}
