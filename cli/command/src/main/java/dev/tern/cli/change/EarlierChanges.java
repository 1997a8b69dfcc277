package dev.tern.cli.change;

import dev.tern.cli.common.OutputOptions;
import dev.tern.cli.common.ResourceFinder;
import dev.tern.client.RefusedException;
import dev.tern.client.TernClient;
import dev.tern.config.field.ResourceName;
import dev.tern.daemon.ExitCode;
import dev.tern.launcher.Waiting;
import dev.tern.model.Kind;
import java.util.Collection;
import java.util.List;
import tools.jackson.databind.JsonNode;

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
    List<?> unchanged =
        owners.stream()
            .distinct()
            .map(name -> ResourceFinder.op("patch", new ResourceName(Kind.TENANT, "", name)))
            .toList();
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
    }
  }

  /** For when nothing tells any more which tenants the change concerned. Operators only. */
  int awaitAll() {
    if (!change.waits() || change.dryRun) {
      return 0;
    }
    client.get("/v1/switches?limit=1"); // After a read, that node's status is current.
    long saved = client.get("/v1/status").path("committed").asLong(Long.MAX_VALUE);
    return Waiting.until(
            change.timeout, () -> client.get("/v1/status").path("installed").asLong(-1) >= saved)
        ? 0
        : stillWaiting("; 'tern status' says for which switches");
  }

  private int stillWaiting(String detail) {
    output.warn("an earlier change, perhaps this command's, is still waiting" + detail);
    return ExitCode.NOT_INSTALLED;
  }
}
