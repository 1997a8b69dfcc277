package dev.tern.stream;

import dev.tern.node.Loop;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Why a sender lately turned receivers away. They dial again and again, so it is logged seldom. */
final class RefusalLog {
  private static final Logger LOG = LoggerFactory.getLogger(RefusalLog.class);
  private static final long LOG_AGAIN_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int MOST_REASONS = 16;

  /** Longer than a receiver waits before it dials and asks again. */
  private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Loop loop;
  private final Set<String> logged = new HashSet<>();
  private long loggedNanos;
  private @Nullable String last;
  private long lastNanos;

  RefusalLog(Loop loop) {
    this.loop = loop;
  }

  void add(String reason) {
    last = reason;
    lastNanos = loop.nanoTime();
    if (logged.isEmpty() || lastNanos - loggedNanos > LOG_AGAIN_NANOS) {
      logged.clear();
      loggedNanos = lastNanos;
    }
    if (logged.size() < MOST_REASONS && logged.add(reason)) {
      LOG.warn("refusing a controller of the layer below: {}", reason);
    }
  }

  @Nullable String recent() {
    return loop.nanoTime() - lastNanos < LINGER_NANOS ? last : null;
  }
}
