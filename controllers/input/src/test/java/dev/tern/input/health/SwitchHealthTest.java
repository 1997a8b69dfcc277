package dev.tern.input.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.model.SwitchAddress;
import dev.tern.universal.AgentReport;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Switch hv-N has the tunnel address 0.0.0.N. */
class SwitchHealthTest {
  private static LaggingSwitch entry(int key, String reason) {
    return new LaggingSwitch(
        key,
        "hv-" + key,
        reason,
        List.of(),
        0,
        false,
        true,
        List.of(),
        LaggingSwitch.Condition.SOUND);
  }

  private static LaggingSwitch missing(int key, String complaints, String... peers) {
    return entry(key, new AgentReport(complaints, List.of(peers)).reason());
  }

  private static SwitchHealth of(LaggingSwitch... entries) {
    var address = new SwitchAddress(false, "h", 1);
    return new SwitchHealth(
        List.of(entries),
        () ->
            IntStream.rangeClosed(1, 4)
                .<Resource>mapToObj(
                    key ->
                        new Switch(
                            key, "hv-" + key, 1, address, key, key, 1, 0, false, null, null)));
  }

  @Test
  void aDeadHypervisorDoesNotListItsPeers() {
    LaggingSwitch peer = missing(1, "", "0.0.0.3");
    LaggingSwitch troubled = missing(2, "its table is full", "0.0.0.3");
    SwitchHealth health = of(peer, troubled, entry(3, "not connected"));

    assertThat(health.reason(peer)).isNull();
    assertThat(health.reason(troubled)).isEqualTo("its agent reports: its table is full");
    assertThat(health.lagging()).isEqualTo(2);
    assertThat(health.troubled()).isOne();
  }

  @Test
  void aTunnelIsBlockedIfBothEndsSaySo() {
    LaggingSwitch one = missing(1, "", "0.0.0.2", "0.0.0.3", "9.9.9.9");
    SwitchHealth health = of(one, missing(2, "", "0.0.0.1"), entry(4, AgentReport.MISSING));

    assertThat(health.reason(one)).endsWith("its tunnel gets no answer from hv-2");
    assertThat(health.blocked("hv-2", "hv-1")).isTrue();
    assertThat(health.blocked("hv-1", "hv-3")).isFalse();
    assertThat(health.troubled()).isEqualTo(3);
  }
}
