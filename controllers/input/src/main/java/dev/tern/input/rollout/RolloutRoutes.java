package dev.tern.input.rollout;

import dev.tern.input.http.Call;
import dev.tern.input.http.Routes;
import dev.tern.node.http.Response;
import org.jspecify.annotations.Nullable;

/** Operators follow a rollout, hurry it, and take it back. */
public record RolloutRoutes(Rollouts rollouts) {
  public void addTo(Routes routes) {
    routes.forOperators(
        "GET /v1/rollout",
        call -> rollouts.edit(call, (same, _) -> same).thenApply(Response::json));
    routes.forOperators(
        "POST /v1/rollout/next?wave",
        call -> {
          Integer wave = wave(call);
          return rollouts
              .edit(call, (rollout, scene) -> Pilot.next(rollout, wave, scene))
              .thenApply(Response::json);
        });
    routes.forOperators(
        "POST /v1/rollout/back",
        call -> rollouts.edit(call, Pilot::back).thenApply(Response::json));
  }

  private static @Nullable Integer wave(Call call) {
    int wave = (int) call.number("wave", -1, 0, Integer.MAX_VALUE);
    return wave < 0 ? null : wave;
  }
}
