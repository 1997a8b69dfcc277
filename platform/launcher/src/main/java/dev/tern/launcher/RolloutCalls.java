package dev.tern.launcher;

import dev.tern.client.TernClient;
import dev.tern.node.Pause;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/** The API's calls on a rollout of new rules, and the waits that go with them. */
public record RolloutCalls(TernClient api, Consumer<String> progress) {
  private static final String PATH = "/v1/rollout";
  private static final Duration STANDSTILL_LIMIT = Duration.ofMinutes(2);
  private static final Duration POLL = Duration.ofMillis(200);

  public JsonNode status() {
    return api.get(PATH);
  }

  /** It names the wave, so that a request which is sent twice skips no second wait. */
  public JsonNode next() {
    return api.callStepwise("POST", PATH + "/next?wave=" + status().path("wave").asInt(), null);
  }

  /** Returns once every switch that can be reached is back, or the rollout has halted. */
  public JsonNode back() {
    turnBack();
    return until(now -> !in(now, "back") || now.path("moving").isEmpty());
  }

  /** The same without the wait. */
  public void turnBack() {
    api.callStepwise("POST", PATH + "/back", null);
  }

  public static boolean in(JsonNode status, String state) {
    return status.path("state").asString().equals(state);
  }

  /** Whether it has gone back, or halted. */
  private static boolean stopped(JsonNode status) {
    return in(status, "back") || in(status, "halted");
  }

  /** Whether a rollout to these rules has gone back, or halted. */
  static boolean stoppedShortOf(int rules, JsonNode status) {
    return stopped(status) && status.path("new_rules").asInt() == rules;
  }

  /** Returns once all switches are to have these rules. It throws if their rollout stops. */
  void follow(int rules) {
    JsonNode last = until(now -> stoppedShortOf(rules, now) || settledOn(rules, now));
    if (stoppedShortOf(rules, last)) {
      throw new IllegalStateException(
          "the rollout has stopped, since "
              + last.path("reason").asString()
              + ". Both tiers go on running; mend that, and run this again");
    }
  }

  private static boolean settledOn(int rules, JsonNode status) {
    JsonNode running = status.path("running_rules");
    return switch (status.path("state").asString()) {
      case "none" -> running.size() == 1 && running.path(0).asInt() == rules;
      case "done" -> status.path("new_rules").asInt() == rules;
      case "back" -> status.path("old_rules").asInt() == rules;
      default -> false;
    };
  }

  /** A wave may settle for any time, but switches that are to move must not stand still. */
  public JsonNode until(Predicate<JsonNode> condition) {
    var notes = new ProgressNotes(progress);
    String last = "";
    long changedAt = System.nanoTime();
    for (JsonNode now = status(); ; now = status()) {
      if (condition.test(now)) {
        return now;
      }
      String summary = now.path("summary").asString();
      boolean settling = now.path("wave").asInt() > 0 && now.path("moving").isEmpty();
      if (!summary.equals(last) && settling) {
        progress.accept(summary);
      } else if (!settling) {
        notes.sometimes(summary);
      }
      changedAt = summary.equals(last) && !settling ? changedAt : System.nanoTime();
      last = summary;
      if (System.nanoTime() - changedAt > STANDSTILL_LIMIT.toNanos()) {
        throw new IllegalStateException(
            "the rollout stands still; 'tern status' says why. Mend that, and run this again");
      }
      Pause.sleep(POLL);
    }
  }
}
