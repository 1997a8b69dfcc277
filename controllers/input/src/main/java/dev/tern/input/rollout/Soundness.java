package dev.tern.input.rollout;

import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.tier.InstallStatus;
import dev.tern.confirm.tier.Presence;
import dev.tern.confirm.tier.Release;
import dev.tern.input.health.SwitchHealth;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.node.map.Rollout;
import dev.tern.node.map.Rollout.Wave;
import dev.tern.universal.AgentReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Judges a wave. One switch that refuses the rules makes it unsound, and so does one gateway in new
 * trouble. Of other switches it takes a tenth, since in a large wave some always fail by
 * themselves.
 */
final class Soundness {
  private static final int SWITCHES_FOR_EACH_IN_TROUBLE = 10;

  private Soundness() {}

  /** For {@link Scene#troubles}. */
  static Map<Integer, String> troubles(
      InstallStatus heard, List<Switch> switches, List<ExternalNetwork> networks) {
    Map<Integer, String> troubles = new HashMap<>();
    networks.forEach(
        network ->
            network.downSwitches().forEach(key -> troubles.put(key, "is down as a gateway")));
    List<LaggingSwitch> lagging = heard.lagging();
    var health = new SwitchHealth(lagging, () -> switches.stream().map(Resource.class::cast));
    for (LaggingSwitch entry : lagging) {
      String reason = health.reason(entry);
      if (heard.presence(entry.key()) == Presence.AWAY) {
        troubles.put(entry.key(), "does not answer");
      } else if (entry.foreignCluster() != 0) {
        troubles.put(entry.key(), "belongs to another cluster");
      } else if (reason != null && AgentReport.tellsOfLostPackets(reason)) {
        troubles.put(entry.key(), "is in trouble: " + reason);
      }
    }
    return troubles;
  }

  /** The switches that are to have the new rules, and that only the old tier reaches. */
  static List<Integer> stranded(Rollout rollout, Release old, Release fresh) {
    return fresh.entries().values().stream()
        .filter(entry -> !entry.deleted() && !entry.contact().open())
        .map(LaggingSwitch::key)
        .filter(key -> rollout.rulesFor(key) == fresh.rules() && old.reaches(key))
        .toList();
  }

  /** For {@link Word#fit}. */
  static boolean fit(Release release, @Nullable Rollout rollout, List<Release> all) {
    return release.current()
        && (rollout == null
            || all.stream()
                .filter(old -> old.rules() == rollout.from() && old.rules() != release.rules())
                .allMatch(old -> stranded(rollout, old, release).isEmpty()));
  }

  /** Why the wave is unsound, if it is. */
  static @Nullable String flaw(Wave wave, Release fresh, Scene scene) {
    List<Switch> switches = scene.among(wave.switches());
    List<String> found = new ArrayList<>();
    for (Switch each : switches) {
      LaggingSwitch entry = fresh.entries().get(each.key());
      if (entry != null && entry.reason().startsWith(LaggingSwitch.REFUSED)) {
        return each.name() + " " + entry.reason();
      }
      String trouble = newTrouble(wave, each.key(), scene);
      if (trouble != null && scene.isGateway(each.key())) {
        return "the gateway " + each.name() + " " + trouble;
      } else if (trouble != null) {
        found.add(each.name() + " " + trouble);
      }
    }
    if (found.isEmpty() || found.size() * SWITCHES_FOR_EACH_IN_TROUBLE < switches.size()) {
      return null;
    }
    return found.getFirst()
        + (found.size() == 1 ? "" : ", and " + (found.size() - 1) + " more are in trouble");
  }

  private static @Nullable String newTrouble(Wave wave, int key, Scene scene) {
    if (wave.troubled().contains(key)) {
      return null;
    }
    boolean dark = wave.serving().contains(key) && scene.portsUp().applyAsInt(key) == 0;
    return scene.troubles().getOrDefault(key, dark ? "has no port up any more" : null);
  }
}
