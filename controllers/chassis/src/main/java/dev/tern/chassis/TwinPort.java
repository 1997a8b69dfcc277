package dev.tern.chassis;

import dev.tern.node.Endpoint;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.node.Links;
import dev.tern.node.Loop;
import dev.tern.node.ProtocolException;
import dev.tern.node.Shard;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The one port at which a node's first replicas meet their twins. The second replica dials, and
 * names the shard before the twins speak.
 */
final class TwinPort {
  private static final int SHARD = 63;

  private final Loop loop;
  private final Map<Shard, Supplier<LinkHandler>> firsts = new HashMap<>();

  TwinPort(Loop loop) {
    this.loop = loop;
  }

  /** Waits for the twin of a first replica. The first call opens the port. */
  void await(Endpoint local, Shard shard, Supplier<LinkHandler> handlers) {
    if (firsts.isEmpty()) {
      Links.serve(loop, local, () -> new Line(null, null));
    }
    firsts.put(shard, handlers);
  }

  /** Keeps a link up to the twin of a second replica. */
  void dial(Endpoint first, Shard shard, Supplier<LinkHandler> handlers) {
    Links.dial(loop, first, () -> new Line(shard, handlers.get()));
  }

  private final class Line implements LinkHandler {
    private final @Nullable Shard dialed;
    private @Nullable LinkHandler twin;

    @SuppressWarnings("NullAway.Init") // Set by opened, before any frame.
    private Link link;

    Line(@Nullable Shard dialed, @Nullable LinkHandler twin) {
      this.dialed = dialed;
      this.twin = twin;
    }

    @Override
    public void opened(Link opened) {
      link = opened;
      Shard shard = dialed;
      if (shard != null && twin != null) {
        Wire.send(link, SHARD, out -> out.writeInt(shard.index()).writeInt(shard.count()));
        twin.opened(link);
      }
    }

    @Override
    public void frame(ByteBuf frame) {
      if (twin != null) {
        twin.frame(frame);
        return;
      }
      Supplier<LinkHandler> handlers =
          frame.readByte() == SHARD
              ? firsts.get(new Shard(frame.readInt(), frame.readInt()))
              : null;
      if (handlers == null) {
        throw new ProtocolException("it is no twin of this node in this release and cluster file");
      }
      twin = handlers.get();
      twin.opened(link);
    }

    @Override
    public void writable() {
      if (twin != null) {
        twin.writable();
      }
    }

    @Override
    public void closed(String reason) {
      if (twin != null) {
        twin.closed(reason);
      }
    }
  }
}
