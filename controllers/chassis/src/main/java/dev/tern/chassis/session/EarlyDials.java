package dev.tern.chassis.session;

import dev.tern.node.Endpoint;
import dev.tern.node.Framing;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.node.Loop;
import dev.tern.node.ProtocolException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One driver's connections to switches that it has yet to be given, made while their rules load.
 * Nothing is sent on one until a {@link Session} takes it.
 */
public final class EarlyDials {
  private static final long KEPT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A switch says hello, and then at most probes. */
  private static final int MOST_FRAMES = 4;

  private final Loop loop;
  private final Map<Endpoint, Parked> parked = new HashMap<>();

  EarlyDials(Loop loop) {
    this.loop = loop;
  }

  /** Any thread may call this. */
  public void dial(Endpoint address) {
    loop.execute(
        () -> {
          if (!parked.containsKey(address)) {
            var next = new Parked(address);
            parked.put(address, next);
            loop.connect(address, Framing.OPENFLOW, next);
          }
        });
  }

  /** Gives the handler the connection that is there, or else a new one. It hears of it later. */
  void connect(Endpoint address, LinkHandler handler) {
    Parked found = parked.remove(address);
    if (found == null) {
      loop.connect(address, Framing.OPENFLOW, handler);
    } else {
      loop.execute(() -> found.passTo(handler));
    }
  }

  private final class Parked implements LinkHandler {
    private final Endpoint address;
    private final Loop.Handle expiry = loop.schedule(KEPT_NANOS, this::expire);
    private final List<byte[]> frames = new ArrayList<>(1);
    private @Nullable Link link;
    private @Nullable LinkHandler heir;
    private boolean ended;

    Parked(Endpoint address) {
      this.address = address;
    }

    void passTo(LinkHandler handler) {
      expiry.cancel();
      if (ended) {
        loop.connect(address, Framing.OPENFLOW, handler);
        return;
      }
      heir = handler;
      Link open = link;
      if (open != null) {
        handler.opened(open);
        try {
          for (int i = 0; i < frames.size() && open.writable(); i++) {
            handler.frame(Unpooled.wrappedBuffer(frames.get(i)));
          }
        } catch (RuntimeException e) {
          open.close(String.valueOf(e.getMessage())); // As a link does whose handler throws.
        }
        frames.clear();
      }
    }

    private void expire() {
      if (parked.remove(address, this) && link != null) {
        link.close("no longer needed");
      }
    }

    @Override
    public void opened(Link opened) {
      link = opened;
      if (heir != null) {
        heir.opened(opened);
      }
    }

    @Override
    public void frame(ByteBuf frame) {
      if (heir != null) {
        heir.frame(frame);
      } else if (frames.size() < MOST_FRAMES) {
        frames.add(ByteBufUtil.getBytes(frame));
      } else {
        throw new ProtocolException("it does not wait for a hello");
      }
    }

    @Override
    public void receiving() {
      if (heir != null) {
        heir.receiving();
      }
    }

    @Override
    public void writable() {
      if (heir != null) {
        heir.writable();
      }
    }

    @Override
    public void closed(String reason) {
      ended = true;
      expiry.cancel();
      parked.remove(address, this);
      if (heir != null) {
        heir.closed(reason);
      }
    }
  }
}
