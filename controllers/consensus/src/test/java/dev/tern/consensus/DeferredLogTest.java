package dev.tern.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class DeferredLogTest {
  private final DeferredLog<String> log = new DeferredLog<>("input-0");

  /** A log that is ready and leads, and runs tasks at once. */
  @SuppressWarnings("unchecked")
  private static ReplicatedLog<String> leader() {
    return (ReplicatedLog<String>)
        Proxy.newProxyInstance(
            ReplicatedLog.class.getClassLoader(),
            new Class<?>[] {ReplicatedLog.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "ready", "leads" -> true;
                  case "inDoubt" -> false;
                  case "applyThread" -> (Executor) Runnable::run;
                  default -> throw new AssertionError(method);
                });
  }

  @Test
  void itVouchesForNothingUntilItHasStarted() {
    assertThat(List.of(log.ready(), log.leads(), !log.inDoubt())).containsOnly(false);
    assertThat(log.status().members()).isEmpty();
    assertThat(log.readBarrier().exceptionNow()).hasMessage("input-0 is starting");
    List<Outcome<String>> outcomes = new ArrayList<>();
    log.propose(new byte[1], false, outcomes::add);
    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Refused.class);

    log.startAs(leader());
    assertThat(List.of(log.ready(), log.leads(), !log.inDoubt())).containsOnly(true);
  }

  @Test
  void aTaskForTheApplyThreadWaitsForTheStart() {
    List<String> ran = new ArrayList<>();
    Executor applyThread = log.applyThread();
    applyThread.execute(() -> ran.add("early"));
    assertThat(ran).isEmpty();

    log.startAs(leader());
    applyThread.execute(() -> ran.add("late"));
    assertThat(ran).containsExactly("early", "late");
  }
}
