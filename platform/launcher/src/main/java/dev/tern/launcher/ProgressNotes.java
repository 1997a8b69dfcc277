package dev.tern.launcher;

import java.time.Duration;
import java.util.function.Consumer;

/** Passes on the news of a long step every few seconds, and nothing of a short one. */
final class ProgressNotes {
  private static final long EVERY_NANOS = Duration.ofSeconds(3).toNanos();

  private final Consumer<String> out;
  private long lastNanos = System.nanoTime();

  ProgressNotes(Consumer<String> out) {
    this.out = out;
  }

  void sometimes(String news) {
    if (System.nanoTime() - lastNanos >= EVERY_NANOS) {
      lastNanos = System.nanoTime();
      out.accept(news);
    }
  }
}
