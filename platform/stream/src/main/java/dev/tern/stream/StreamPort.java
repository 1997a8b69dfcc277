package dev.tern.stream;

import dev.tern.node.Endpoint;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.node.Links;
import dev.tern.node.Loop;
import dev.tern.node.ProtocolException;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A port at which senders of one loop are dialed. A link goes to the sender that serves its first
 * request. If none does, the first sender takes it, and refuses it.
 */
public final class StreamPort {
  private final Loop loop;
  private final Endpoint local;
  private final List<StreamSender> senders = new ArrayList<>();

  public StreamPort(Loop loop, Endpoint local) {
    this.loop = loop;
    this.local = local;
  }

  public Loop loop() {
    return loop;
  }

  /** The first call opens the port. Call on the loop. */
  void add(StreamSender sender) {
    if (senders.isEmpty()) {
      Links.serve(loop, local, Caller::new);
    }
    senders.add(sender);
  }

  private final class Caller implements LinkHandler {
    private @Nullable Subscriber subscriber;

    @SuppressWarnings("NullAway.Init") // Set by opened, before any frame.
    private Link link;

    @Override
    public void opened(Link opened) {
      link = opened;
    }

    @Override
    public void frame(ByteBuf frame) {
      Message message = Message.read(frame);
      if (subscriber == null) {
        if (!(message instanceof Message.Request request)) {
          throw new ProtocolException("a link began with no request");
        }
        subscriber =
            senders.stream()
                .filter(sender -> sender.serves(request.receiver()))
                .findFirst()
                .orElse(senders.getFirst())
                .join(link);
      }
      subscriber.received(message);
    }

    @Override
    public void writable() {
      if (subscriber != null) {
        subscriber.pump();
      }
    }

    @Override
    public void closed(String reason) {
      if (subscriber != null) {
        subscriber.closed();
      }
    }
  }
}
