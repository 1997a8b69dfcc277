package dev.tern.node;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends an empty frame on each tick, and closes a link that stays silent. Silence is counted in
 * ticks, not time, so a process that was itself paused does not blame its peers.
 */
final class Heartbeats implements LinkHandler, Loop.Handle {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int SILENT_TICKS = 6;

  private final Loop loop;
  private final LinkHandler handler;
  private final Predicate<Identity> welcome;
  private final Consumer<String> afterClose;
  private @Nullable Link link;
  private @Nullable Identity holder;
  private Loop.@Nullable Handle timer;
  private int silentTicks;
  private boolean cancelled;
  private boolean heard;

  Heartbeats(
      Loop loop, LinkHandler handler, Predicate<Identity> welcome, Consumer<String> afterClose) {
    this.welcome = welcome;
    this.loop = loop;
    this.handler = handler;
    this.afterClose = afterClose;
  }

  @Override
  public void opened(Link link) {
    this.link = link;
    if (cancelled) {
      cancel();
      return;
    }
    holder = link.peer();
    if (turnsAway(link)) {
      return;
    }
    timer = loop.every(TICK_NANOS, () -> tick(link));
    handler.opened(link);
  }

  private boolean turnsAway(Link link) {
    if (link.peerRevoked()) {
      link.close(RevokedSubjects.REASON);
      return true;
    }
    if (holder == null || welcome.test(holder)) {
      return false;
    }
    link.close("the certificate of " + holder.name() + " is not for this port");
    return true;
  }

  private void tick(Link link) {
    if (++silentTicks > SILENT_TICKS) {
      link.close("the peer is silent");
    } else if (!turnsAway(link) && link.writable()) {
      link.send(link.buffer(Integer.BYTES).writeInt(Integer.BYTES));
    }
  }

  @Override
  public void frame(ByteBuf frame) {
    heard = true;
    silentTicks = 0;
    if (frame.skipBytes(Integer.BYTES).isReadable()) {
      handler.frame(frame);
    }
  }

  @Override
  public void receiving() {
    silentTicks = 0;
    handler.receiving();
  }

  @Override
  public void writable() {
    handler.writable();
  }

  @Override
  public void closed(String reason) {
    if (timer != null) {
      timer.cancel();
    }
    handler.closed(reason);
    afterClose.accept(reason);
  }

  /** Whether the link opened, and ended soon with nothing heard. */
  boolean refused() {
    return link != null && !heard && silentTicks == 0;
  }

  @Override
  public void cancel() {
    cancelled = true;
    if (link != null) {
      link.close("no longer needed");
    }
  }
}
