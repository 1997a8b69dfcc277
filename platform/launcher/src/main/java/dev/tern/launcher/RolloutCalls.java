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
  public static boolean stopped(JsonNode status) {
    return in(status, "back") || in(status, "halted");
  }

  /**
   * Follows it through its last wave, if the tiers' rules differ. It throws if the rollout stops.
   */
  void follow() {
    JsonNode first = status();
    if (stopped(first) && ofNewestTier(first) && first.path("running_rules").size() > 1) {
      next(); // An earlier attempt has left it so.
    }
    JsonNode last =
        until(
            now ->
                now.path("running_rules").size() == 1
                    || (ofNewestTier(now) && !in(now, "forward")));
    if (stopped(last) && last.path("running_rules").size() > 1) {
      throw new IllegalStateException(
          "the rollout has stopped, since "
              + last.path("reason").asString()
              + ". Both tiers go on running; mend that, and run this again");
    }
  }

  private static boolean ofNewestTier(JsonNode status) {
    int rules = status.path("new_rules").asInt(0);
    return status.path("running_rules").valueStream().allMatch(each -> each.asInt() <= rules);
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
