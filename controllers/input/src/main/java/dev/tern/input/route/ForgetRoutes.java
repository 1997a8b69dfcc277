package dev.tern.input.route;

import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.input.http.Call;
import dev.tern.input.http.Routes;
import dev.tern.input.http.Workers;
import dev.tern.input.replica.Configuration;
import dev.tern.node.http.Response;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** An operator says that a deleted switch will never return, so that nothing more waits for it. */
public record ForgetRoutes(Configuration configuration, Workers workers) {
  public void addTo(Routes routes) {
    routes.forOperators("POST /v1/switches/{name}/forget", this::forget);
  }

  private CompletableFuture<Response> forget(Call call) {
    String name = call.variable("name");
    return configuration
        .submit(configuration.onBehalf(call, new Command.Forget(name)))
        .thenApplyAsync(
            result -> {
              if (result instanceof Result.Refused(Problem problem)) {
                throw new Refusal(problem);
              }
              return Response.json(Map.of("forgotten", name));
            },
            workers.bulk());
  }
}
