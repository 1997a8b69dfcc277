package dev.tern.launcher;

/** Work that runs once: on leaving a try block, or at Ctrl-C or SIGTERM if that comes first. */
public final class Cleanup implements AutoCloseable {
  private final Runnable work;
  private boolean due = true;

  public Cleanup(Runnable work) {
    this.work = work;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close, "cleanup"));
  }

  public synchronized void cancel() {
    due = false;
  }

  @Override
  public synchronized void close() {
    if (due) {
      due = false;
      work.run();
    }
  }
}
