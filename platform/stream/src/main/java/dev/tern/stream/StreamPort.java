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
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A port at which senders of one loop are dialed. A link goes to the sender that serves its first
 * request. If none does, and none comes soon, the first sender takes it, and refuses it.
 */
public final class StreamPort {
  /** A receiver may get the map that names a new sender before that sender's node does. */
  private static final long EARLY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Loop loop;
  private final List<StreamSender> senders = new ArrayList<>();
  private final List<Caller> callers = new ArrayList<>();

  /** Opens the port. */
  public StreamPort(Loop loop, Endpoint local) {
    this(loop, local, UnaryOperator.identity());
  }

  /** Opens a port that has other uses too. The door passes on the links of receivers. */
  public StreamPort(Loop loop, Endpoint local, UnaryOperator<LinkHandler> door) {
    this(loop, local, door, _ -> false);
  }

  /** Opens a port that is closed to the certificates of these names. */
  public static StreamPort closedTo(Predicate<String> removed, Loop loop, Endpoint local) {
    return new StreamPort(loop, local, UnaryOperator.identity(), removed);
  }

  private StreamPort(
      Loop loop, Endpoint local, UnaryOperator<LinkHandler> door, Predicate<String> removed) {
    this.loop = loop;
    loop.execute(() -> Links.serveExcept(loop, local, removed, () -> door.apply(new Caller())));
  }

  public Loop loop() {
    return loop;
  }

  void add(StreamSender sender) {
    senders.add(sender);
    List.copyOf(callers).forEach(Caller::findSender);
  }

  void remove(StreamSender sender) {
    senders.remove(sender);
    for (Caller caller : List.copyOf(callers)) {
      if (sender.equals(caller.sender)) {
        caller.link.close("the shard has left this node");
      }
    }
  }

  private final class Caller implements LinkHandler {
    private Message.@Nullable Request waiting;
    private @Nullable StreamSender sender;
    private @Nullable Subscriber subscriber;

    @SuppressWarnings("NullAway.Init") // Set by opened, before any frame.
    private Link link;

    @Override
    public void opened(Link opened) {
      link = opened;
      callers.add(this);
    }

    @Override
    public void frame(ByteBuf frame) {
      Message message = Message.read(frame);
      if (subscriber != null) {
        subscriber.received(message);
      } else if (message instanceof Message.Request request) {
        waiting = request;
        findSender();
        if (waiting != null) {
          loop.schedule(EARLY_NANOS, this::giveUp);
        }
      } else {
        throw new ProtocolException("a link began with no request");
      }
    }

    void findSender() {
      for (StreamSender each : senders) {
        if (waiting != null && each.serves(waiting.feed())) {
          join(each, waiting);
        }
      }
    }

    private void giveUp() {
      if (waiting != null && senders.isEmpty()) {
        link.close("no shard runs at this port");
      } else if (waiting != null) {
        join(senders.getFirst(), waiting);
      }
    }

    private void join(StreamSender found, Message.Request request) {
      waiting = null;
      sender = found;
      subscriber = found.join(link);
      subscriber.received(request);
    }

    @Override
    public void writable() {
      if (subscriber != null) {
        subscriber.pump();
      }
    }

    @Override
    public void closed(String reason) {
      waiting = null;
      callers.remove(this);
      if (subscriber != null) {
        subscriber.closed();
      }
    }
  }
}
