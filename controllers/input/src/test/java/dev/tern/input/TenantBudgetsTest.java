package dev.tern.input;

import static dev.tern.config.Work.UNIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Tuning;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TenantBudgetsTest {
  private static final long SECOND = 1_000_000_000L;
  private static final Tuning TUNING =
      new Tuning(Map.of("tenant_rate", 10L, "tenant_burst", 20L, "tenant_open_requests", 30L));

  private long nowNanos = -5 * SECOND;
  private final TenantBudgets budgets = new TenantBudgets(TUNING, () -> nowNanos);
  private final TenantBudgets elsewhere = new TenantBudgets(TUNING, () -> nowNanos);

  private int admitted(int attempts, boolean finish) {
    int admitted = 0;
    for (int i = 0; i < attempts; i++) {
      if (budgets.enter("t") == 0) {
        admitted++;
        if (finish) {
          budgets.leave("t", 0);
        }
      }
    }
    budgets.report().forEach(elsewhere::heard);
    return admitted;
  }

  @Test
  void allowsABurstAndThenTheRate() {
    assertThat(admitted(100, true)).isEqualTo(20);
    nowNanos += SECOND;
    assertThat(admitted(100, true)).isEqualTo(10);
    nowNanos += 100 * SECOND;
    assertThat(admitted(100, true)).isEqualTo(20);
  }

  @Test
  void boundsUnansweredRequests() {
    assertThat(admitted(100, false)).isEqualTo(20);
    nowNanos += 100 * SECOND;
    assertThat(admitted(100, false)).isEqualTo(10);
    budgets.leave("t", 0);
    assertThat(admitted(100, false)).isEqualTo(1);
  }

  @Test
  void aCostlyRequestIsAdmittedAndPaidOffByTheRetryTime() {
    assertThat(budgets.enter("t")).isZero();
    budgets.leave("t", 499 * UNIT);
    long wait = budgets.enter("t");
    assertThat(wait).isEqualTo(48 * SECOND + 1);
    nowNanos += wait;
    assertThat(budgets.enter("t")).isZero();
  }

  @Test
  void whatIsSpentAtOneControllerIsGoneAtTheOthers() {
    assertThat(admitted(100, true)).isEqualTo(20);
    assertThat(elsewhere.enter("t")).isPositive();
    assertThat(elsewhere.enter("other")).isZero();
    assertThat(elsewhere.report()).noneMatch(spent -> spent.tenant().equals("t"));
  }

  @Test
  void aLargeChangeHoldsUpOnlyTheNextLargeOneAndForTenSeconds() {
    assertThat(budgets.enter("t")).isZero();
    assertThat(budgets.spend("t", 5000 * UNIT)).isZero();
    assertThat(admitted(5, true)).isEqualTo(5);
    assertThat(budgets.spend("t", 5 * UNIT)).isZero();
    assertThat(budgets.spend("t", 21 * UNIT)).isBetween(10 * SECOND, 11 * SECOND);
    assertThat(elsewhere.spend("t", 21 * UNIT)).isBetween(10 * SECOND, 11 * SECOND);
  }
}
