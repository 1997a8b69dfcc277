package dev.tern.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.http.Response;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RefusalPaceTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final RefusalPace pace = new RefusalPace();
  private long nowNanos;
  private long waitedNanos;
  private int answered;

  /** Plays a second, and returns how many answers were not sent at once. */
  private int heldOf(int served, int refused) {
    answered = 0;
    pace.update(nowNanos);
    for (int i = 0; i < served + refused; i++) {
      pace.send(
          channel.eventLoop(),
          Response.text(i < served ? 200 : 429, ""),
          waitedNanos,
          _ -> answered++);
    }
    int held = served + refused - answered;
    channel.advanceTimeBy(1, TimeUnit.SECONDS);
    channel.runPendingTasks();
    assertThat(answered).isEqualTo(served + refused);
    nowNanos += TimeUnit.SECONDS.toNanos(1);
    return held;
  }

  @Test
  void aRefusalThatIsLateAlreadyIsNotHeld() {
    heldOf(1000, 9000);
    waitedNanos = TimeUnit.MILLISECONDS.toNanos(400);
    assertThat(heldOf(1000, 9000)).isEqualTo(9000);
    waitedNanos = TimeUnit.MILLISECONDS.toNanos(450);
    assertThat(heldOf(1000, 9000)).isZero();
  }

  @Test
  void onlyRefusalsAfterAStormOfThemAreHeld() {
    assertThat(heldOf(0, 1000)).isZero();
    assertThat(heldOf(8000, 8000)).isZero();
    assertThat(heldOf(1000, 9000)).isZero();
    assertThat(heldOf(1000, 500)).isEqualTo(500);
    assertThat(heldOf(1000, 500)).isZero();
  }
}
