package dev.tern.cli.change;

import dev.tern.cli.common.OutputOptions;
import dev.tern.cli.common.ResourceFinder;
import dev.tern.client.RefusedException;
import dev.tern.client.TernClient;
import dev.tern.client.UnavailableException;
import dev.tern.config.field.Limits;
import dev.tern.config.field.ResourceName;
import dev.tern.daemon.ExitCode;
import dev.tern.input.event.EventCursor;
import dev.tern.launcher.Waiting;
import dev.tern.model.Kind;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The wait of a command that finds its work saved already. It may be the repeat of one whose wait
 * ran out, so it must not succeed while that change is still on its way.
 */
record EarlierChanges(TernClient client, ChangeOptions change, OutputOptions output) {
  /**
   * Gives the exit code, after waiting as a write does that changes nothing.
   *
   * @param owners the tenants concerned, with "" for what belongs to none
   */
  int awaitThoseOf(Collection<String> owners) {
    if (!change.waits() || change.dryRun || owners.isEmpty()) {
      return 0;
    }
    if (owners.contains("")) {
      return awaitAll();
    }
    return awaitThoseAround(owners.stream().distinct().map(ResourceName::ofTenant).toList());
  }

  /** The same for the tenants of these resources, which a compute token may not write. */
  int awaitThoseAround(List<ResourceName> resources) {
    if (resources.isEmpty()) {
      return 0;
    }
    List<?> unchanged = resources.stream().map(name -> ResourceFinder.op("patch", name)).toList();
    try {
      JsonNode answer = change.submit(client, unchanged);
      return change.exitCode(answer) == 0
          ? 0
          : stillWaiting(" for " + ChangeOptions.pending(answer.path("pending_switches")));
    } catch (RefusedException refused) {
      if (refused.status() != 404 && refused.status() != 413) {
        throw refused;
      }
      return awaitAll();
    } catch (UnavailableException _) {
      return unanswered();
    }
  }

  /** For when nothing tells any more which tenants the change concerned. Operators only. */
  int awaitAll() {
    if (!change.waits() || change.dryRun) {
      return 0;
    }
    try {
      return awaitLatestGroup();
    } catch (UnavailableException _) {
      return unanswered();
    }
  }

  private int awaitLatestGroup() {
    // A list is never stale. A status may be, if another controller answers.
    long saved =
        EventCursor.groupOfList(client.get("/v1/switches?limit=1").path("cursor").asString());
    Set<String> away = new HashSet<>();
    if (change.awaitReachable && !isInstalled(saved, away)) {
      for (JsonNode answer : touchEverything()) {
        JsonNode pending = answer.path("pending_switches");
        if (change.exitCode(answer) != 0) {
          return stillWaiting(" for " + ChangeOptions.pending(pending));
        }
        pending.forEach(name -> away.add(name.asString()));
      }
    }
    return Waiting.until(change.timeout, () -> isInstalled(saved, away))
        ? 0
        : stillWaiting("; 'tern status' says for which switches");
  }

  /** The status also speaks for deleted tenants and switches, which no write can name. */
  private boolean isInstalled(long group, Set<String> except) {
    JsonNode status = client.get("/v1/status");
    return status.path("installed").asLong(-1) >= group
        || (!except.isEmpty()
            && status.path("committed").asLong(-1) >= group
            && status
                .path("lagging_switches")
                .valueStream()
                .filter(each -> each.path("lag").asLong(1) > 0)
                .filter(each -> !each.path("away").asBoolean(false))
                .allMatch(each -> except.contains(each.path("name").asString())));
  }

  /** Only the answer to a write tells which switches are out of reach. These change nothing. */
  private List<JsonNode> touchEverything() {
    var finder = new ResourceFinder(client);
    while (true) {
      List<ObjectNode> unchanged =
          Stream.of(Kind.SWITCH, Kind.TENANT)
              .flatMap(
                  kind -> finder.names(kind).stream().map(name -> new ResourceName(kind, "", name)))
              .map(name -> ResourceFinder.op("patch", name))
              .toList();
      try {
        return unchanged.stream()
            .gather(Gatherers.windowFixed(Limits.OPERATIONS_PER_CHANGE))
            .map(some -> change.submit(client, some))
            .toList();
      } catch (RefusedException refused) {
        if (refused.status() != 404 || !refused.problem().has("op")) {
          throw refused;
        }
      }
    }
  }

  /** The failed request's own outcome and key must not pass for those of the user's change. */
  private int unanswered() {
    output.warn("nothing is left to save, but no input controller could serve the wait");
    return ExitCode.NOT_INSTALLED;
  }

  private int stillWaiting(String detail) {
    output.warn("an earlier change, perhaps this command's, is still waiting" + detail);
    return ExitCode.NOT_INSTALLED;
  }
}
