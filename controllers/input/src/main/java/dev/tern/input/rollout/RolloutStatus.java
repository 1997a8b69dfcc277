package dev.tern.input.rollout;

import dev.tern.confirm.tier.Release;
import dev.tern.model.Switch;
import dev.tern.node.map.Rollout;
import dev.tern.node.map.Rollout.Phase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A rollout, as operators are shown it. The lists name switches.
 *
 * @param state {@code none}, or the {@link Phase}
 * @param runningRules the rules versions of the chassis controllers that are heard
 * @param waves how many there will have been, while it is open
 * @param moving those that are to have other rules now, and can be reached
 * @param unknown those of which no chassis controller can tell just now
 */
public record RolloutStatus(
    String state,
    String summary,
    List<Integer> runningRules,
    @Nullable Integer oldRules,
    @Nullable Integer newRules,
    int wave,
    int waves,
    @Nullable String reason,
    boolean hurried,
    boolean canGoBack,
    List<String> inWave,
    List<String> moving,
    List<String> onNewRules,
    List<String> onOldRules,
    List<String> unknown) {
  /**
   * The part of it that the cluster's status has.
   *
   * @param unfinished by key, each switch that is yet to be done with
   * @param needsOldTier some switches are to keep the old rules, or to get them back
   */
  public record Brief(
      @Nullable String summary,
      @Nullable String state,
      Map<Integer, Unfinished> unfinished,
      boolean needsOldTier) {
    public static final Brief NONE = new Brief(null, null, Map.of(), false);
  }

  /**
   * Why the status lists a switch that may be well.
   *
   * @param rules {@code old} or {@code new}
   */
  public record Unfinished(String rules, String reason) {}

  static RolloutStatus of(@Nullable Rollout rollout, Scene scene) {
    List<Integer> running = scene.releases().stream().map(Release::rules).toList();
    if (rollout == null || rollout.from() == rollout.to()) {
      List<String> none = List.of();
      String summary = "There is no rollout. One begins when a tier with newer rules starts.";
      return new RolloutStatus(
          "none", summary, running, null, null, 0, 0, null, false, false, none, none, none, none,
          none);
    }
    Release old = scene.release(rollout.from());
    Release fresh = scene.release(rollout.to());
    List<String> onNew = new ArrayList<>();
    List<String> onOld = new ArrayList<>();
    List<String> unknown = new ArrayList<>();
    List<String> moving = new ArrayList<>();
    for (Switch each : scene.switches()) {
      int key = each.key();
      boolean forward = rollout.rulesFor(key) == rollout.to();
      // A tier hears a moment late that it has lost a switch, and that of 0.7.0 far later.
      boolean hasNew = fresh != null && fresh.holds(key);
      boolean hasOld = old != null && old.holds(key);
      boolean there = forward ? hasNew : hasOld;
      if (hasNew && (forward || !hasOld)) {
        onNew.add(each.name());
      } else if (hasOld || (fresh != null && fresh.leaves(key))) {
        onOld.add(each.name());
      } else {
        (old != null && old.leaves(key) ? onNew : unknown).add(each.name());
      }
      if (!there && !scene.unwritable().contains(key) && (forward || !rollout.open())) {
        moving.add(each.name());
      }
    }
    int wave = Pilot.shownWave(rollout);
    int waves = rollout.open() ? new Waves(scene).count(wave, rollout.moved()) : wave;
    return new RolloutStatus(
        rollout.phase().toString(),
        summary(rollout, waves, count(onNew, unknown, scene), moving),
        running,
        rollout.from(),
        rollout.to(),
        wave,
        waves,
        rollout.reason().isEmpty() ? null : rollout.reason(),
        rollout.wave().hurried() && rollout.phase() == Phase.FORWARD,
        Pilot.mayGoBack(rollout, scene),
        scene.among(rollout.wave().switches()).stream().map(Switch::name).toList(),
        moving,
        onNew,
        onOld,
        unknown);
  }

  private static String count(List<String> onNew, List<String> unknown, Scene scene) {
    return " %d of %d switches have the new rules%s."
        .formatted(
            onNew.size(),
            scene.switches().size(),
            unknown.isEmpty() ? "" : ", and " + unknown.size() + " more may have");
  }

  private static String summary(Rollout rollout, int waves, String count, List<String> moving) {
    int wave = rollout.wave().number();
    String rules = "The rollout from rules %d to %d ".formatted(rollout.from(), rollout.to());
    return rules
        + switch (rollout.phase()) {
          case FORWARD ->
              wave == 0
                  ? "waits for the new tier to load, and for a switch that answers."
                  : "is in wave %d of %d, which %s.%s"
                      .formatted(
                          wave, waves, moving.isEmpty() ? "is settling" : waitsFor(moving), count);
          case DONE -> "is done." + count;
          case HALTED ->
              "has halted in wave %d, since %s. A tier of release 0.7.0 takes no switch back.%s 'tern rollout next' goes on."
                  .formatted(wave, rollout.reason(), count);
          case BACK ->
              "%s back from wave %d, since %s.%s 'tern rollout next' begins again."
                  .formatted(
                      moving.isEmpty() ? "has gone" : "is going", wave, rollout.reason(), count);
        };
  }

  private static String waitsFor(List<String> moving) {
    return "waits for "
        + moving.getFirst()
        + (moving.size() == 1 ? "" : " and " + (moving.size() - 1) + " more");
  }

  /** A script that stops the old tier once no switch is listed thus waits for the last wave. */
  static Brief brief(@Nullable Rollout rollout, Scene scene) {
    if (rollout == null || rollout.from() == rollout.to()) {
      return Brief.NONE;
    }
    Release fresh = scene.release(rollout.to());
    Map<Integer, Unfinished> unfinished = new HashMap<>();
    if (rollout.phase() != Phase.DONE && fresh != null && fresh.loaded()) {
      String waiting =
          "holds the rules of an older release; "
              + (rollout.phase() == Phase.FORWARD
                  ? "waits for its wave"
                  : "the rollout has stopped");
      for (Switch each : scene.switches()) {
        if (rollout.wave().switches().contains(each.key())) {
          unfinished.put(
              each.key(), new Unfinished("new", "has the new rules; its wave has yet to pass"));
        } else if (!rollout.moved().contains(each.key())) {
          unfinished.put(each.key(), new Unfinished("old", waiting));
        }
      }
    }
    RolloutStatus whole = of(rollout, scene);
    return new Brief(whole.summary, whole.state, unfinished, rollout.phase() != Phase.DONE);
  }
}
