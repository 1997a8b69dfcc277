package dev.tern.input.health;

import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.model.Addresses;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.universal.AgentReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Weighs what hypervisors' agents report. A tunnel counts as blocked only if both of its ends get
 * no answer, so a dead hypervisor does not put all its peers on the list.
 */
public final class SwitchHealth {
  static final SwitchHealth UNKNOWN = new SwitchHealth(List.of(), Stream::empty);

  private final List<LaggingSwitch> heard;

  /** By the switch's name. Each names just the switches that miss it too. */
  private final Map<String, AgentReport> reports = new HashMap<>();

  public SwitchHealth(List<LaggingSwitch> heard, Supplier<Stream<Resource>> switches) {
    this.heard = heard;
    heard.forEach(entry -> reports.compute(entry.name(), (_, _) -> AgentReport.in(entry.reason())));
    if (reports.values().stream().allMatch(report -> report.unanswered().isEmpty())) {
      return;
    }
    Map<String, String> nameAt = new HashMap<>();
    switches
        .get()
        .filter(node -> reports.containsKey(node.name()))
        .forEach(node -> nameAt.put(Addresses.ip(((Switch) node).tunnelIp()), node.name()));
    Map<String, List<String>> missed = new HashMap<>();
    reports.forEach(
        (name, report) ->
            missed.put(
                name,
                report.unanswered().stream().map(nameAt::get).filter(Objects::nonNull).toList()));
    reports.replaceAll(
        (name, report) ->
            new AgentReport(
                report.complaints(),
                missed.getOrDefault(name, List.of()).stream()
                    .filter(peer -> missed.getOrDefault(peer, List.of()).contains(name))
                    .toList()));
  }

  /** Why the switch should be listed, or null if it should not. */
  public @Nullable String reason(LaggingSwitch entry) {
    if (entry.gone()) {
      return null;
    }
    AgentReport report = reports.get(entry.name());
    String reason = report == null ? entry.reason() : report.reason();
    return reason != null || entry.lacks().isEmpty() ? reason : "catching up";
  }

  long lagging() {
    return heard.stream().filter(entry -> reason(entry) != null).count();
  }

  /** The switches whose agent is missing, or reports trouble. */
  long troubled() {
    return heard.stream().filter(entry -> entry.reason().equals(AgentReport.MISSING)).count()
        + reports.values().stream().filter(report -> report.reason() != null).count();
  }

  public boolean blocked(String from, String to) {
    AgentReport report = reports.get(from);
    return report != null && report.unanswered().contains(to);
  }
}
