package dev.tern.input;

import dev.tern.config.Command;
import dev.tern.config.Problem;
import dev.tern.config.Refusal;
import dev.tern.config.Result;
import dev.tern.node.http.Response;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** An operator says that a deleted switch will never return, so that nothing more waits for it. */
record ForgetRoutes(Configuration configuration, Workers workers) {
  void addTo(Routes routes) {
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
