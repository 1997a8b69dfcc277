package dev.tern.node;

import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Links between controllers. Both ends send heartbeats and close a silent link, and the dialing end
 * dials again. Handlers get each frame with its reader index at the type byte.
 */
public final class Links {
  private static final Logger LOG = LoggerFactory.getLogger(Links.class);
  private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** For a peer that takes each link and closes it without a word. */
  private static final long LONGEST_REDIAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private Links() {}

  /**
   * Accepts links from logical and chassis controllers. An input controller never dials these, so a
   * removed one's certificate opens nothing here. Call on the loop.
   */
  public static Loop.Handle serve(Loop loop, Endpoint local, Supplier<LinkHandler> handlers) {
    return serveExcept(loop, local, _ -> false, handlers);
  }

  /** The same, but not from nodes of these names. */
  public static Loop.Handle serveExcept(
      Loop loop, Endpoint local, Predicate<String> removed, Supplier<LinkHandler> handlers) {
    return serve(loop, local, holder -> !holder.input() && !removed.test(holder.name()), handlers);
  }

  /**
   * Keeps links for as long as their certificate, if there is TLS, passes the test. Call on the
   * loop.
   */
  public static Loop.Handle serve(
      Loop loop, Endpoint local, Predicate<Identity> welcome, Supplier<LinkHandler> handlers) {
    return loop.listen(
        local, Framing.TERN, () -> new Heartbeats(loop, handlers.get(), welcome, _ -> {}));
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
    private long pauseNanos = REDIAL_NANOS;
    private String lastTlsFailure = "";

    Dialer(Loop loop, Endpoint remote, Supplier<LinkHandler> handlers) {
      this.loop = loop;
      this.remote = remote;
      this.handlers = handlers;
      this.current = loop.schedule(0, this::attempt);
    }

    private void attempt() {
      var attempt = new Heartbeats(loop, handlers.get(), _ -> true, this::retry);
      current = attempt;
      loop.connect(remote, Framing.TERN, attempt);
    }

    private void retry(String reason) {
      if (reason.startsWith(NettyLink.TLS_FAILED) && !reason.equals(lastTlsFailure)) {
        lastTlsFailure = reason;
        LOG.warn("cannot link to {}: {}", remote, reason);
      }
      boolean refused = current instanceof Heartbeats attempt && attempt.refused();
      pauseNanos = refused ? Math.min(2 * pauseNanos, LONGEST_REDIAL_NANOS) : REDIAL_NANOS;
      if (!cancelled) {
        current = loop.schedule(pauseNanos, this::attempt);
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
      current.cancel();
    }
  }
}
