package dev.tern.input.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Tuning;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RefusalPaceTest {
  private final EmbeddedChannel thread = new EmbeddedChannel();
  private final List<Long> tookMs = new ArrayList<>();
  private long ms;
  private int open;
  private final RefusalPace pace =
      new RefusalPace(
          new Tuning(Map.of("http_threads", 1L, "http_connections", 6000L)),
          () -> MILLISECONDS.toNanos(ms));

  /** Each client asks again a millisecond after its refusal. */
  private void refuse(int clients, int forMs, long ageMs) {
    thread.freezeTime();
    for (; ms < forMs; thread.runPendingTasks()) {
      for (int i = clients - open; i > 0; i--) {
        long since = ms - ageMs;
        open++;
        pace.send(
            MILLISECONDS.toNanos(ageMs),
            thread.eventLoop(),
            () -> {
              open--;
              tookMs.add(ms - since);
            });
      }
      ms++;
      thread.advanceTimeBy(1, MILLISECONDS);
    }
  }

  @Test
  void aFewRefusalsGoAtOnce() {
    refuse(2, 3000, 0);
    assertThat(tookMs).hasSize(6000).containsOnly(0L);
  }

  @Test
  void clientsThatAskAgainAtOnceAreSlowedToThePace() {
    refuse(500, 5000, 0);
    assertThat(tookMs).hasSizeBetween(10_000, 12_000);
  }

  @Test
  void noRefusalIsLateForThat() {
    refuse(3000, 3000, 400);
    assertThat(tookMs).contains(500L).allMatch(took -> took <= 500);
  }

  @Test
  void halfOfTheConnectionsStayFree() {
    refuse(6000, 10, 0);
    assertThat(open).isBetween(2900, 3000);
  }
}
