package dev.tern.confirm.uplink;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.confirm.report.Frames;
import dev.tern.node.Link;
import dev.tern.node.Loop;
import dev.tern.node.Wire;
import dev.tern.node.map.Rollout;
import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The newest {@link Rollout} that a chassis node has heard of. It passes that on to the input
 * controllers, which may have lost it, as by a restore.
 */
public final class RolloutOrders {
  /** Two tiers that went by different orders for long would pass a switch to and fro. */
  public static final long VALID_NANOS = SECONDS.toNanos(1);

  private final Loop loop;

  /** What each input controller that knows of rollouts has last said. */
  private final Map<Link, @Nullable Rollout> said = new LinkedHashMap<>();

  private @Nullable Rollout newest;
  private long validUntil;

  RolloutOrders(Loop loop) {
    this.loop = loop;
    validUntil = loop.nanoTime();
  }

  public @Nullable Rollout newest() {
    return newest;
  }

  /** Whether an input controller with a majority has just stood by it. */
  public boolean valid() {
    return validUntil - loop.nanoTime() > 0;
  }

  /** Takes a {@link Frames#ROLLOUT}. */
  void read(Link link, ByteBuf frame) {
    boolean inTouch = frame.readBoolean();
    boolean first = !said.containsKey(link);
    Rollout theirs = frame.isReadable() ? Rollout.read(frame) : said.get(link);
    said.put(link, theirs);
    if (theirs != null && theirs.newerThan(newest)) {
      newest = theirs;
      validUntil = loop.nanoTime();
      said.keySet().forEach(this::passOn);
    } else if (first) {
      passOn(link);
    }
    if (inTouch && newest != null && !newest.newerThan(theirs)) {
      validUntil = loop.nanoTime() + VALID_NANOS;
    }
  }

  private void passOn(Link link) {
    if (newest != null) {
      Wire.send(link, Frames.ROLLOUT, newest::write);
    }
  }

  void closed(Link link) {
    said.remove(link);
  }
}
