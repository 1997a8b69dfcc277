package dev.tern.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class OutgrowthTest {
  private Duration cpu = Duration.ofSeconds(20);
  private long second;

  @Test
  void halfACoreOutgrowsTheSettingsForFewSwitchesButAStartDoesNot() {
    var outgrowth = new Outgrowth(true);
    assertThat(afterAMinute(outgrowth, 400)).isFalse();
    assertThat(afterAMinute(outgrowth, 600)).isTrue();
    assertThat(afterAMinute(outgrowth, 100)).isFalse();
  }

  @Test
  void otherSettingsAreNeverOutgrown() {
    assertThat(afterAMinute(new Outgrowth(false), 3000)).isFalse();
  }

  private boolean afterAMinute(Outgrowth outgrowth, long cpuMillisEachSecond) {
    for (int i = 0; i < 60; i++) {
      outgrowth.observe(second++, cpu);
      cpu = cpu.plusMillis(cpuMillisEachSecond);
    }
    return outgrowth.isOutgrown();
  }
}
