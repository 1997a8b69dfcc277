package dev.tern.input.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.field.Refusal;
import dev.tern.input.http.PastSearches.Search;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PastSearchesTest {
  private static final long MIB = 1 << 20;
  private static final long LONG_WAIT = TimeUnit.MINUTES.toNanos(5);

  private PastSearches searches = new PastSearches(10 * MIB, Long.MAX_VALUE);
  private final Semaphore begun = new Semaphore(0);
  private volatile boolean over;

  @AfterEach
  void leave() {
    over = true;
  }

  /** Gives the status that the caller would get. Caller 0 is an operator. */
  private CompletableFuture<Integer> run(int caller, long waitNanos, Consumer<Search> job) {
    return searches
        .run(
            caller,
            caller == 0,
            waitNanos,
            () -> over,
            search -> {
              job.accept(search);
              return 200;
            })
        .exceptionally(
            failure ->
                failure.getCause() instanceof Refusal refusal
                    ? refusal.problem().status()
                    : ((ApiException) failure.getCause()).response().status());
  }

  private CompletableFuture<Integer> endless(int caller, long bytes) {
    var result =
        run(
            caller,
            LONG_WAIT,
            search -> {
              search.hold(bytes);
              begun.release();
              while (true) {
                search.pause();
              }
            });
    begun.acquireUninterruptibly();
    return result;
  }

  @Test
  void aLongOneHoldsUpOnlyItsOwnTenant() {
    var tenants = endless(1, 0);
    var operators = endless(0, 0);

    assertThat(run(2, LONG_WAIT, _ -> {}).join()).isEqualTo(200);
    assertThat(run(0, LONG_WAIT, _ -> {}).join()).isEqualTo(200);
    assertThat(run(1, 1000, _ -> {}).join()).isEqualTo(429);
    assertThat(run(1, 1000, _ -> {}).join()).isEqualTo(429);

    over = true;
    assertThat(tenants.join()).isEqualTo(operators.join()).isEqualTo(503);
    over = false;
    assertThat(run(1, LONG_WAIT, _ -> {}).join()).isEqualTo(200);
  }

  @Test
  void oneThatPassesTheBudgetIsRefusedAndGivesItsRoomBack() {
    assertThat(run(1, LONG_WAIT, search -> search.hold(11 * MIB)).join()).isEqualTo(413);
    assertThat(run(1, LONG_WAIT, search -> search.hold(9 * MIB)).join()).isEqualTo(200);
  }

  @Test
  void whenAllHaveTooMuchTheLargestEnds() {
    var large = endless(1, 8 * MIB);
    assertThat(run(2, LONG_WAIT, search -> search.hold(3 * MIB)).join()).isEqualTo(200);
    assertThat(large.join()).isEqualTo(429);
  }

  @Test
  void onlyAFewGoOnForLong() {
    searches = new PastSearches(MIB, 0);
    var all =
        IntStream.rangeClosed(1, PastSearches.MOST_LONG + 1)
            .mapToObj(tenant -> endless(tenant, 0))
            .toArray(CompletableFuture<?>[]::new);
    assertThat(CompletableFuture.anyOf(all).join()).isEqualTo(429);
    assertThat(run(99, LONG_WAIT, _ -> {}).join()).isEqualTo(200);
  }
}
