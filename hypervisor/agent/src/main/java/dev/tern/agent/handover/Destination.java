package dev.tern.agent.handover;

import dev.tern.agent.ovs.Linux;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The new hypervisor's part. It asks the source, and takes only frames with the secret that it has
 * sent there, in their order. Times are in milliseconds.
 *
 * <p>This switch may already have an entry: it gets the guest's packets too, and the guest may have
 * come. The source knows better if the guest has spoken there, since that was earlier. Otherwise
 * the source may have seen only an answer to what the guest has opened here.
 */
final class Destination {
  private static final Logger LOG = LoggerFactory.getLogger(Destination.class);

  /** That also tells a new agent at the source of this one. */
  private static final long ASK_MILLIS = 200;

  /** A packet may make another entry between the removal and the addition. */
  private static final int TRIES = 3;

  private final Frame.Id id;
  private final UUID secret = UUID.randomUUID();
  private final TrackedConnections tracker;
  private final Consumer<Frame> out;
  private long taken;
  private long askAt;
  private boolean warned;

  Destination(Frame.Id id, TrackedConnections tracker, Consumer<Frame> out) {
    this.id = id;
    this.tracker = tracker;
    this.out = out;
  }

  void tick(long now) {
    if (now >= askAt) {
      say(Frame.Kind.WANTED, now);
    }
  }

  void handle(Frame frame, long now) throws IOException {
    if (frame.secret().equals(secret) && frame.serial() == taken + 1) {
      for (ByteBuf each : frame.connections()) {
        take(new TrackedConnection(each));
      }
      taken++;
      say(Frame.Kind.TAKEN, now);
    }
  }

  private void take(TrackedConnection connection) throws IOException {
    int zone = id.newZone();
    try {
      int tries = 0;
      while (!tracker.add(connection, zone) && connection.answered() && ++tries < TRIES) {
        tracker.remove(connection, zone);
      }
    } catch (Linux.Refusal e) {
      if (!warned) {
        LOG.warn("cannot take over some connections of a migrating guest: {}", e.getMessage());
      }
      warned = true;
    }
  }

  private void say(Frame.Kind kind, long now) {
    askAt = now + ASK_MILLIS;
    out.accept(new Frame(kind, id, secret, taken, List.of()));
  }
}
