package dev.tern.node;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Links between controllers. Both ends send heartbeats and close a silent link, and the dialing end
 * dials again. Handlers get each frame with its reader index at the type byte.
 */
public final class Links {
  private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private Links() {}

  /** Accepts links from other controllers. Call on the loop. */
  public static Loop.Handle serve(Loop loop, Endpoint local, Supplier<LinkHandler> handlers) {
    return loop.listen(local, Framing.TERN, () -> new Heartbeats(loop, handlers.get(), () -> {}));
  }

  /** Keeps one link to the remote up, with a new handler for each attempt. Call on the loop. */
  public static Loop.Handle dial(Loop loop, Endpoint remote, Supplier<LinkHandler> handlers) {
    return new Dialer(loop, remote, handlers);
  }

  private static final class Dialer implements Loop.Handle {
    private final Loop loop;
    private final Endpoint remote;
    private final Supplier<LinkHandler> handlers;
    private Loop.Handle current;
    private boolean cancelled;

    Dialer(Loop loop, Endpoint remote, Supplier<LinkHandler> handlers) {
      this.loop = loop;
      this.remote = remote;
      this.handlers = handlers;
      this.current = loop.schedule(0, this::attempt);
    }

    private void attempt() {
      var attempt = new Heartbeats(loop, handlers.get(), this::retry);
      current = attempt;
      loop.connect(remote, Framing.TERN, attempt);
    }

    private void retry() {
      if (!cancelled) {
        current = loop.schedule(REDIAL_NANOS, this::attempt);
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
      current.cancel();
    }
  }
}
