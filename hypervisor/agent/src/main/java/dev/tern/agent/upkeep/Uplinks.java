package dev.tern.agent.upkeep;

import dev.tern.agent.ovs.Bridge;
import dev.tern.agent.ovs.Interface;
import dev.tern.universal.AgentReport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reports the uplinks that have no link, so that their tenants are moved to another gateway. */
final class Uplinks implements Upkeep.Chore {
  @Override
  public @Nullable String tend(Bridge bridge) {
    String complaints =
        bridge.interfaces().stream()
            .filter(each -> !each.deadUplink().isEmpty() && !replaced(each, bridge))
            .map(each -> AgentReport.noLink(each.deadUplink()))
            .distinct()
            .collect(Collectors.joining("; "));
    return complaints.isEmpty() ? null : complaints;
  }

  /** A former uplink may still be there beside its successor, or a spare beside the one in use. */
  private static boolean replaced(Interface dead, Bridge bridge) {
    return bridge.interfaces().stream()
        .anyMatch(each -> each.mark() == dead.mark() && each.deadUplink().isEmpty());
  }
}
