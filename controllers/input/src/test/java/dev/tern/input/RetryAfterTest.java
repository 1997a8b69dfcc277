package dev.tern.input;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.Access;
import dev.tern.config.Result;
import dev.tern.config.Usage;
import dev.tern.config.Work;
import dev.tern.node.Tuning;
import dev.tern.node.http.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two controllers with one log: whom they refuse, and for how long. */
class RetryAfterTest {
  private static final long SECOND = 1_000_000_000L;
  private static final long TICKS_A_SECOND = SECOND / Admission.TICK_NANOS;
  private static final Access ACME = new Access(1, "acme");
  private static final Response SAVED = Response.text(200, "");

  private final Admission here = controller("here");
  private final Admission there = controller("there");
  private long now;
  private long group;
  private int reports;

  private Admission controller(String name) {
    return new Admission(
        name, Tuning.DEFAULTS, this::log, (_, _, installed) -> installed.run(), () -> now);
  }

  private CompletableFuture<?> log(Usage usage) {
    reports++;
    here.heard(usage, group);
    there.heard(usage, group);
    return completedFuture(true);
  }

  private Response change(Admission at, Access who, int bodyKib, int units) {
    var work = new Work(who.tenant(), units * Work.UNIT, Work.UNIT);
    return at.serve(
            who,
            1,
            bodyKib << 10,
            () -> at.admit(who, work, Runnable::run, this::save).thenApply(_ -> SAVED))
        .exceptionally(Responses::failure)
        .join();
  }

  private CompletableFuture<Result> save() {
    return completedFuture(new Result.Accepted(++group, List.of(), List.of(), List.of()));
  }

  /** A tick of 4,000 changes a second, each tenant well within its budget. */
  private List<Response> usualLoad() {
    now += Admission.TICK_NANOS;
    return IntStream.range(2, 202)
        .mapToObj(key -> change(here, new Access(key, "t" + key), 0, 1))
        .filter(answer -> answer.status() != 200)
        .toList();
  }

  private static long seconds(Response refusal) {
    assertThat(refusal.status()).isEqualTo(429);
    return Long.parseLong(refusal.headers().get("Retry-After"));
  }

  @Test
  void aControllerThatHearsNoChassisControllerGoesByTheOthers() {
    for (int tick = 0; tick < 10 * TICKS_A_SECOND; tick++) {
      assertThat(usualLoad()).as("at tick %d", tick).isEmpty();
      here.update(0, tick > TICKS_A_SECOND);
      there.update(group, false);
    }
    here.update(group, false);
    there.update(group, false);
    reports = 0;
    here.update(group, false);
    there.update(group, false);
    assertThat(reports).as("once all is written").isZero();
  }

  @Test
  void whileTheSwitchesStandStillARefusalAsksForOneSecond() {
    int refused = 0;
    for (int tick = 0; tick < 10 * TICKS_A_SECOND; tick++) {
      List<Response> refusals = usualLoad();
      assertThat(refusals).allMatch(refusal -> seconds(refusal) == 1);
      refused += refusals.size();
      // Progress dwindles, so that the excess would seem to take ever longer.
      here.update(tick, false);
    }
    assertThat(refused).isPositive();
  }

  @Test
  void aLongBodyIsToldOfTheLargeDebtToo() {
    assertThat(change(here, ACME, 0, 900)).isSameAs(SAVED);
    assertThat(change(here, ACME, 1100, 1)).isSameAs(SAVED);
    servedAfterOneWait(600, 1);
  }

  @Test
  void aRefusalCountsWhatTheRefusedRequestItselfCost() {
    assertThat(change(here, ACME, 0, 1100)).isSameAs(SAVED);
    here.update(group, false);
    servedAfterOneWait(600, 200);
  }

  private void servedAfterOneWait(int bodyKib, int units) {
    now += SECOND * seconds(change(here, ACME, bodyKib, units));
    assertThat(here.screenBody(ACME, bodyKib << 10, Runnable::run).join()).isEmpty();
    assertThat(change(here, ACME, bodyKib, units)).isSameAs(SAVED);
  }

  @Test
  void aLongBodyIsToldOfWhatWasJustSpentElsewhere() throws InterruptedException {
    assertThat(change(here, ACME, 1100, 1)).isSameAs(SAVED);
    assertThat(change(there, ACME, 600, 1)).isSameAs(SAVED);
    var thread = new LinkedBlockingQueue<Runnable>();
    var refusal = here.screenBody(ACME, 600 << 10, thread::add);
    there.update(group, false);
    thread.take().run();
    assertThat(seconds(refusal.join().orElseThrow())).isEqualTo(4);
  }
}
