package dev.tern.node;

import io.netty.buffer.ByteBuf;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A share of a loop that can be ended. Then its links and listeners close, and none of its tasks,
 * timers or handlers runs again. So what was built on it needs no way of its own to stop.
 */
public final class LoopScope implements Loop {
  private final Loop loop;
  private final Set<Handle> open = new LinkedHashSet<>();
  private boolean ended;

  public LoopScope(Loop loop) {
    this.loop = loop;
  }

  /** Call on the loop. */
  public void end() {
    ended = true;
    List.copyOf(open).forEach(Handle::cancel);
    open.clear();
  }

  /** Has {@link #end} run the task too. Call on the loop. */
  public void atEnd(Runnable task) {
    open.add(task::run);
  }

  private Runnable unlessEnded(Runnable task) {
    return () -> {
      if (!ended) {
        task.run();
      }
    };
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(unlessEnded(task));
  }

  @Override
  public long nanoTime() {
    return loop.nanoTime();
  }

  @Override
  public Handle schedule(long delayNanos, Runnable task) {
    return loop.schedule(delayNanos, unlessEnded(task));
  }

  @Override
  public void connect(Endpoint remote, Framing framing, LinkHandler handler) {
    loop.connect(remote, framing, new Held(handler));
  }

  @Override
  public Handle listen(Endpoint local, Framing framing, Supplier<LinkHandler> handlers) {
    Handle listener = loop.listen(local, framing, () -> new Held(handlers.get()));
    open.add(listener);
    return listener;
  }

  private final class Held implements LinkHandler, Handle {
    private final LinkHandler handler;
    private @Nullable Link link;

    Held(LinkHandler handler) {
      this.handler = handler;
    }

    @Override
    public void opened(Link opened) {
      link = opened;
      if (ended) {
        cancel();
      } else {
        open.add(this);
        handler.opened(opened);
      }
    }

    @Override
    public void frame(ByteBuf frame) {
      if (!ended) {
        handler.frame(frame);
      }
    }

    @Override
    public void receiving() {
      if (!ended) {
        handler.receiving();
      }
    }

    @Override
    public void writable() {
      if (!ended) {
        handler.writable();
      }
    }

    @Override
    public void closed(String reason) {
      open.remove(this);
      if (!ended) {
        handler.closed(reason);
      }
    }

    @Override
    public void cancel() {
      if (link != null) {
        link.close("no longer needed");
      }
    }
  }
}
