package dev.tern.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.Access;
import dev.tern.config.Result;
import dev.tern.config.Work;
import dev.tern.consensus.RejectedException;
import dev.tern.consensus.Rejection;
import dev.tern.model.Resource;
import dev.tern.node.Tuning;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Callers at fixed rates meet a log of fixed speed, in steps of one millisecond. The log refuses
 * new changes as the real one does, but takes none back, so a flood's start drains slowly.
 */
class AdmissionTest {
  private static final long MILLI = 1_000_000;

  private static final class Caller {
    final int key;
    int perSecond;
    int refused;
    int saved;
    long longestWaitMillis;

    Caller(int key, int perSecond) {
      this.key = key;
      this.perSecond = perSecond;
    }
  }

  private record Waiting(Caller caller, long sinceMillis, CompletableFuture<Result> outcome) {}

  private final Admission admission =
      new Admission(
          "input",
          Tuning.DEFAULTS,
          CompletableFuture::completedFuture,
          (_, _, installed) -> installed.run(),
          () -> this.millis * MILLI);
  private final ArrayDeque<Waiting> log = new ArrayDeque<>();
  private long millis;
  private int groupMillis = 1;

  @ParameterizedTest
  @ValueSource(ints = {1000, 3000, 10_000})
  void fiveTimesTheLoadKeepsTheLogBusyAndTheWaitShort(int speed) {
    var flood = new Caller(1, speed / 2);
    run(3000, speed, flood);
    flood.perSecond = 5 * speed;
    run(15_000, speed, flood);
    run(5000, speed, flood);
    assertThat(flood.saved).isEqualTo(5 * speed);
    assertThat(flood.longestWaitMillis).isLessThan(600);
  }

  @Test
  void anElectionRefusesNothingThoughClientsTryEveryNodeAndAFloodCameBefore() {
    var caller = new Caller(1, 15_000);
    run(3000, 3000, caller);
    caller.perSecond = 700;
    run(15_000, 3000, caller);
    caller.perSecond = 2100;
    run(1400, 0, caller);
    assertThat(caller.refused).isZero();
    caller.perSecond = 700;
    run(3000, 3000, caller);
    assertThat(caller.refused).isZero();
  }

  @Test
  void aQueueThatGrowsSlowlyIsCutToo() {
    var caller = new Caller(1, 2200);
    run(30_000, 2000, caller);
    run(5000, 2000, caller);
    assertThat(caller.saved).isEqualTo(10_000);
    assertThat(caller.longestWaitMillis).isLessThan(600);
  }

  @Test
  void aLogThatSavesInRareLargeGroupsIsLimitedToo() {
    var caller = new Caller(1, 1000);
    run(3000, 2000, caller);
    groupMillis = 150;
    caller.perSecond = 3000;
    run(10_000, 2000, caller);
    run(5000, 2000, caller);
    assertThat(caller.longestWaitMillis).isLessThan(800);
  }

  @Test
  void onlyThoseThatFloodAreRefused() {
    Caller[] callers = {
      new Caller(1, 10_000), new Caller(2, 5000), new Caller(3, 200), new Caller(4, 1)
    };
    run(25_000, 2000, callers);
    run(5000, 2000, callers);
    assertThat(callers).extracting(c -> c.refused > 0).containsExactly(true, true, false, false);
    assertThat(callers).allMatch(caller -> caller.longestWaitMillis < 700);
  }

  @Test
  void aChangeThatLayUnreadIsRefusedAndLimitsTheQueueAtOnce() {
    var caller = new Access(1, "t1");
    assertThat(admission.screen(caller, null, 1900 * MILLI)).isNull();
    assertThat(admission.screen(caller, null, 2100 * MILLI).status()).isEqualTo(429);
    var flood = new Caller(1, 10_000);
    run(1000, 0, flood);
    assertThat(log).hasSizeLessThan(1000);
  }

  @Test
  void threadsThatAreBehindOnAnOperatorsFloodTakeNoMoreOfIt() {
    var operator = new Access(Resource.SYSTEM_TENANT, "");
    assertThat(admission.screen(operator, null, 300 * MILLI)).isNull();
    for (int i = 0; i < 100; i++) {
      assertThat(admission.screen(operator, null, 2100 * MILLI)).isNotNull();
    }
    admission.update(1, false);
    assertThat(admission.screen(operator, null, 300 * MILLI).status()).isEqualTo(429);
    assertThat(admission.screen(operator, null, 100 * MILLI)).isNull();
    assertThat(admission.screen(new Access(1, "t1"), null, 300 * MILLI)).isNull();
    admission.update(1, false);
    assertThat(admission.screen(operator, null, 300 * MILLI)).isNull();
  }

  /** The callers' counts start afresh. */
  private void run(int forMillis, int speed, Caller... callers) {
    for (Caller caller : callers) {
      caller.refused = 0;
      caller.saved = 0;
      caller.longestWaitMillis = 0;
    }
    for (long end = millis + forMillis; millis < end; millis++) {
      List.of(callers).forEach(this::send);
      long group = millis % groupMillis == 0 ? dueNow(speed * groupMillis) : 0;
      for (long i = group; i > 0 && !log.isEmpty(); i--) {
        Waiting next = log.remove();
        next.outcome.complete(new Result.Accepted(1, List.of(), List.of(), List.of()));
        next.caller.saved++;
        next.caller.longestWaitMillis =
            Math.max(next.caller.longestWaitMillis, millis - next.sinceMillis);
      }
      if (millis * MILLI % Admission.TICK_NANOS == 0) {
        admission.update(1, false);
      }
    }
  }

  private void send(Caller caller) {
    var access = new Access(caller.key, "t" + caller.key);
    for (long i = dueNow(caller.perSecond); i > 0; i--) {
      try {
        admission.admit(
            access, new Work(access.tenant(), Work.UNIT, 0), Runnable::run, () -> propose(caller));
      } catch (ApiException _) {
        caller.refused++;
      }
    }
  }

  private CompletableFuture<Result> propose(Caller caller) {
    if (log.size() > 256 && millis - log.getFirst().sinceMillis > 2000) {
      caller.refused++;
      var refusal = new Rejection(Rejection.Kind.OVERLOADED, "the log's own bound");
      return CompletableFuture.failedFuture(new RejectedException(refusal));
    }
    log.add(new Waiting(caller, millis, new CompletableFuture<>()));
    return log.getLast().outcome;
  }

  private long dueNow(int perSecond) {
    return (millis + 1) * perSecond / 1000 - millis * perSecond / 1000;
  }
}
