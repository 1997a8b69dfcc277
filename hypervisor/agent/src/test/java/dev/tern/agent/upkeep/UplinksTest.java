package dev.tern.agent.upkeep;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.agent.ovs.Bridge;
import dev.tern.agent.ovs.Interface;
import dev.tern.agent.ovs.RestartNotes;
import dev.tern.openflow.ExpiringNote;
import dev.tern.universal.AgentReport;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Seat;
import dev.tern.universal.Vlans;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UplinksTest {
  private static final String LABEL = "uplink/public";

  @TempDir Path folder;

  private Uplinks agent() {
    return new Uplinks(new RestartNotes(folder.resolve("uplinks")));
  }

  private static Interface row(String label, boolean dead) {
    return new Interface(
        label,
        "",
        "",
        Map.of(),
        Seat.mark(label),
        "",
        1,
        0,
        1,
        "",
        label,
        dead,
        false,
        false,
        false,
        "");
  }

  private static Bridge bridge(List<Interface> rows) {
    return new Bridge(
        "system",
        /* onKernel= */ true,
        /* inUserSpace= */ false,
        "secure",
        List.of(),
        Set.of(),
        Map.of(),
        rows,
        List.of(),
        List.of(),
        null);
  }

  /** What a controller hears. */
  private static String reason(Uplinks uplinks, List<Interface> rows) {
    String text = requireNonNull(uplinks.tend(bridge(rows)));
    return requireNonNull(
        AgentReport.reasonFor(
            ExpiringNote.text(ExpiringNote.rule(InterfaceMap.PULSE, 1, 0, text))));
  }

  @Test
  void everyUplinkOfATrunkIsReported() {
    List<String> labels = IntStream.range(0, 1000).mapToObj(n -> "uplink/vlan-" + n).toList();
    String reason = reason(agent(), labels.stream().map(label -> row(label, true)).toList());
    assertThat(labels).allMatch(label -> AgentReport.namesUplink(label, 0).test(reason));
    assertThat(AgentReport.namesUplink(LABEL, 0).test(reason)).isFalse();
    assertThat(requireNonNull(AgentReport.in(reason)).complaints())
        .startsWith("its uplink/vlan-0 has no link")
        .endsWith("1000 uplinks in all have no link");
  }

  @Test
  void aVlanDeviceIsTroubleOnlyWhereAVlanNeedsIt() {
    Uplinks uplinks = agent();
    List<Interface> rows =
        List.of(
            new Interface(
                LABEL,
                "",
                "",
                Map.of(),
                Seat.mark(LABEL),
                "",
                1,
                0,
                1,
                "",
                LABEL,
                false,
                false,
                true,
                false,
                ""));
    uplinks.needed(Set.of(Seat.mark(LABEL)));
    assertThat(uplinks.tend(bridge(rows))).isNull();

    uplinks.needed(Set.of(Vlans.mark(LABEL, 100)));
    assertThat(reason(uplinks, rows)).contains("its uplink/public adds a tag of its own");
    uplinks.needed(Set.of());
    assertThat(reason(uplinks, rows))
        .as("also once its tenants have left")
        .matches(AgentReport.namesUplink(LABEL, 100))
        .matches(AgentReport.namesUplink(LABEL, 0).negate());
    assertThat(uplinks.tend(bridge(List.of(row(LABEL, false))))).isNull();
  }

  @Test
  void anEarlierAgentsNoteKeepsItsMeaning() {
    List<String> vlans = List.of(AgentReport.vlansCode(Seat.mark(LABEL)));
    String own = requireNonNull(agent().tend(bridge(List.of(row("uplink/other", true)))));
    for (String note : List.of("", own, own + "; " + AgentReport.unansweredBy(List.of("peer")))) {
      String reason = requireNonNull(AgentReport.reasonFor(AgentReport.outdated(note, vlans)));
      assertThat(reason).matches(AgentReport.namesUplink(LABEL, 100));
      assertThat(AgentReport.namesUplink("uplink/other", 0).test(reason))
          .isEqualTo(!note.isEmpty());
      AgentReport report = requireNonNull(AgentReport.in(reason));
      assertThat(report.complaints()).startsWith(AgentReport.OUTDATED).doesNotContain("#");
      assertThat(report.unanswered()).hasSize(note.endsWith("peer") ? 1 : 0);
    }
  }

  @Test
  void anUplinkThatPassesNoPacketsCountsAsMissing() {
    Uplinks uplinks = agent();
    List<Interface> rows = List.of(row(LABEL, false));
    uplinks.needed(Set.of(Seat.mark(LABEL)));
    uplinks.muted(Set.of(1));
    assertThat(reason(uplinks, rows)).matches(AgentReport.namesUplink(LABEL, 0));
    assertThat(reason(agent(), rows))
        .as("to the next agent, before it has read the ports")
        .matches(AgentReport.namesUplink(LABEL, 0));
    uplinks.muted(Set.of(2));
    assertThat(uplinks.tend(bridge(rows))).isNull();
  }

  @Test
  void anUplinkThatIsMissingStaysOutOfServiceButIsTroubleOnlyWhileItIsNeeded() {
    Uplinks first = agent();
    first.needed(Set.of(Seat.mark(LABEL)));
    assertThat(requireNonNull(AgentReport.in(reason(first, List.of()))).reason())
        .contains("it has no uplink");

    Uplinks next = agent();
    String reason = reason(next, List.of());
    assertThat(AgentReport.namesUplink(LABEL, 0).test(reason)).isTrue();
    assertThat(requireNonNull(AgentReport.in(reason)).reason()).isNull();
    next.muted(Set.of());
    assertThat(next.tend(bridge(List.of(row(LABEL, false), row(LABEL, true))))).isNull();
  }
}
