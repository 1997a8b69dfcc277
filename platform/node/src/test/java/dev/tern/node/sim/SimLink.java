package dev.tern.node.sim;

import dev.tern.node.Endpoint;
import dev.tern.node.Framing;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.util.ArrayDeque;
import java.util.function.Supplier;

/** One end of a simulated connection. Frames travel one by one, so a fault can split a send. */
final class SimLink implements Link {
  private static final int QUEUE_BYTES = 64 << 10;

  final SimLoop loop;
  private final SimWorld world;
  private final Endpoint server;
  private final Framing framing;
  private final Supplier<LinkHandler> handlers;
  private final ArrayDeque<byte[]> outgoing = new ArrayDeque<>();
  private final ArrayDeque<ByteBuf> delayed = new ArrayDeque<>();
  private LinkHandler handler;
  private SimLink peer;
  private int unreadBytes;
  private boolean travelling;
  private boolean closed;

  SimLink(SimLoop loop, Endpoint server, Framing framing, Supplier<LinkHandler> handlers) {
    this.loop = loop;
    this.world = loop.host.world;
    this.server = server;
    this.framing = framing;
    this.handlers = handlers;
  }

  static void open(SimLink client, SimLink accepted) {
    client.begin(accepted);
    accepted.begin(client);
  }

  private void begin(SimLink other) {
    peer = other;
    world.links.add(this);
    loop.execute(
        () -> {
          handler = handlers.get();
          handler.opened(this);
        });
  }

  @Override
  public ByteBuf buffer(int expectedBytes) {
    return new UnpooledHeapByteBuf(
        UnpooledByteBufAllocator.DEFAULT, expectedBytes, Integer.MAX_VALUE);
  }

  @Override
  public void send(ByteBuf frames) {
    if (loop.host.sendDelayNanos == 0 && delayed.isEmpty()) {
      enqueue(frames);
    } else {
      delayed.add(frames);
      world.after(loop.host.sendDelayNanos, () -> enqueue(delayed.remove()));
    }
  }

  private void enqueue(ByteBuf frames) {
    while (!closed && frames.isReadable()) {
      int length = framing.wholeFrame(frames);
      if (length == 0) {
        throw new AssertionError("part of a frame was sent");
      }
      unreadBytes += length;
      outgoing.add(ByteBufUtil.getBytes(frames.readSlice(length)));
    }
    frames.release();
    travel(world.delay());
  }

  void resume() {
    travel(world.delay());
  }

  private void travel(long delayNanos) {
    if (!travelling && (closed || !outgoing.isEmpty())) {
      travelling = true;
      world.after(delayNanos, this::arrive);
    }
  }

  private void arrive() {
    travelling = false;
    String to = peer.loop.host.name();
    if (world.isCut(loop.host.name(), to) || !world.fits(to, outgoing.peek())) {
      return;
    }
    byte[] frame = outgoing.poll();
    if (frame == null) {
      if (closed && world.links.remove(this)) {
        peer.loop.execute(() -> peer.close("closed by the other end"));
      }
      return;
    }
    int copies = world.scrambles(server) ? world.random().nextInt(3) : -1;
    for (int i = 0; i < copies; i++) {
      world.after(world.delay() * 20, () -> peer.loop.execute(() -> peer.deliver(frame)));
    }
    peer.loop.execute(
        () -> {
          if (copies < 0) {
            peer.deliver(frame);
          }
          wasRead(frame.length);
        });
    travel(world.random().nextInt(8) == 0 ? world.delay() : 1000);
  }

  private void deliver(byte[] frame) {
    try {
      if (!closed) {
        handler.frame(Unpooled.wrappedBuffer(frame));
      }
    } catch (RuntimeException e) {
      if (world.strict) {
        throw e;
      }
      close("bad frame: " + e.getMessage());
    }
  }

  private void wasRead(int bytes) {
    boolean before = writable();
    unreadBytes -= bytes;
    if (!before && writable()) {
      loop.execute(
          () -> {
            if (writable()) {
              handler.writable();
            }
          });
    }
  }

  @Override
  public boolean writable() {
    return !closed && unreadBytes < QUEUE_BYTES;
  }

  @Override
  public void close(String reason) {
    if (!closed) {
      closed = true;
      loop.execute(() -> handler.closed(reason));
      resume();
    }
  }

  /** Closes this end, losing any tail of what it has sent. */
  void abandon() {
    for (int lost = world.random().nextInt(outgoing.size() + 1); lost > 0; lost--) {
      outgoing.removeLast();
    }
    close("connection reset");
  }

  void reset() {
    loop.execute(this::abandon);
  }
}
