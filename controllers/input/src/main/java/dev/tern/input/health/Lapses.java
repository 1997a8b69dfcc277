package dev.tern.input.health;

import dev.tern.input.http.Standstills;
import java.util.concurrent.TimeUnit;

/**
 * Notices when this controller is out of touch: it stands still, has no majority, is catching up,
 * or is deaf to chassis controllers that another member hears. The switches may then have confirmed
 * much that it does not know of.
 */
public final class Lapses {
  /** How often {@link #review} is to be called. */
  public static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** When a shard fails, the other members take up to two reviews to say that they are deaf too. */
  private static final int DEAF_REVIEWS = 3;

  private final Standstills standstills;
  private final OtherMembers others;
  private int deafReviews;
  private volatile boolean deafAlone;
  private volatile long outNanos;

  public Lapses(Standstills standstills, OtherMembers others, long nowNanos) {
    this.standstills = standstills;
    this.others = others;
    outNanos = nowNanos;
  }

  /** Call every {@code Deadlines.TICK}, on one thread. */
  public void tick(long nowNanos, boolean ready) {
    outNanos = ready && !deafAlone ? outNanos : nowNanos;
  }

  /** Call on the same thread. */
  public void review(boolean deaf) {
    deafReviews = deaf ? Math.min(deafReviews + 1, DEAF_REVIEWS) : 0;
    if (deafReviews < DEAF_REVIEWS) {
      deafAlone = false;
    } else {
      var _ =
          others
              .anyReady(own -> !own.path("deaf").asBoolean(true))
              .thenAccept(hears -> deafAlone = hears);
    }
  }

  /** Whether it is out of touch now, or has only just come back. For any thread. */
  public boolean underWay() {
    long now = System.nanoTime();
    return now - lastNanos(now) < PERIOD_NANOS;
  }

  /** The last moment at which it was out of touch. For any thread. */
  public long lastNanos(long nowNanos) {
    long stood = standstills.lastNanos(nowNanos);
    long out = outNanos;
    return stood - out > 0 ? stood : out;
  }
}
