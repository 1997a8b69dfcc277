package dev.tern.confirm.tier;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.confirm.report.Frames;
import dev.tern.node.Link;
import dev.tern.node.Wire;
import dev.tern.node.map.Rollout;
import org.jspecify.annotations.Nullable;

/** Tells one chassis node of each {@link Rollout}, and now and then that it still stands. */
final class RolloutTeller {
  private static final long REPEAT_NANOS = MILLISECONDS.toNanos(200);

  private final MixedReleases releases;
  private final Link link;
  private @Nullable Rollout told;
  private long toldAt;

  /** The first frame lets the node pass on what it has. */
  RolloutTeller(MixedReleases releases, Link link, long now) {
    this.releases = releases;
    this.link = link;
    send(releases.rollout(), now);
  }

  void review(long now) {
    Rollout rollout = releases.rollout();
    if (rollout != null && (rollout.newerThan(told) || now - toldAt >= REPEAT_NANOS)) {
      send(rollout, now);
    }
  }

  private void send(@Nullable Rollout rollout, long now) {
    Wire.send(
        link,
        Frames.ROLLOUT,
        out -> {
          out.writeBoolean(releases.inTouch());
          if (rollout != null && rollout.newerThan(told)) {
            rollout.write(out);
            told = rollout;
          }
        });
    toldAt = now;
  }
}
