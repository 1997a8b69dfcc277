package dev.tern.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Tuning;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TenantLimitsTest {
  private long nowNanos = -5_000_000_000L;
  private final TenantLimits limits =
      new TenantLimits(
          new Tuning(Map.of("tenant_rate", 10L, "tenant_burst", 20L, "tenant_open_requests", 30L)),
          () -> nowNanos);

  private int admitted(int attempts, boolean finish) {
    int admitted = 0;
    for (int i = 0; i < attempts; i++) {
      if (limits.enter(1, 1) == 0) {
        admitted++;
        if (finish) {
          limits.leave(1);
        }
      }
    }
    limits.forgetIdle();
    return admitted;
  }

  @Test
  void allowsABurstAndThenTheRate() {
    assertThat(admitted(100, true)).isEqualTo(20);
    nowNanos += 1_000_000_000L;
    assertThat(admitted(100, true)).isEqualTo(10);
    nowNanos += 100_000_000_000L;
    assertThat(admitted(100, true)).isEqualTo(20);
  }

  @Test
  void boundsUnansweredRequests() {
    assertThat(admitted(100, false)).isEqualTo(20);
    nowNanos += 100_000_000_000L;
    assertThat(admitted(100, false)).isEqualTo(10);
    limits.leave(1);
    assertThat(admitted(100, false)).isEqualTo(1);
  }

  @Test
  void aCostlyRequestIsAdmittedAndPaidOffByTheRetryTime() {
    assertThat(limits.enter(1, 500)).isZero();
    long retrySeconds = limits.enter(1, 1);
    assertThat(retrySeconds).isEqualTo(49);
    nowNanos += retrySeconds * 1_000_000_000L;
    assertThat(limits.enter(1, 1)).isZero();
  }
}
