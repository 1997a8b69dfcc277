package dev.tern.node;

import org.slf4j.LoggerFactory;

/** Ends a controller whose state can no longer be trusted. Its peers carry on. */
public final class Fatal {
  private static final int EXIT_SOFTWARE = 70;

  private Fatal() {}

  public static void stop(Throwable cause) {
    try {
      LoggerFactory.getLogger(Fatal.class).error("stopping: {}", cause.getMessage(), cause);
      LogQueue.lastWords();
    } finally {
      Runtime.getRuntime().halt(EXIT_SOFTWARE);
    }
  }

  /** Runs the task, and stops the process if it throws. */
  public static void guard(Runnable task) {
    try {
      task.run();
    } catch (Throwable e) {
      stop(e);
    }
  }
}
