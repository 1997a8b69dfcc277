package dev.tern.input.event;

import java.util.concurrent.Executor;

/**
 * Runs one request's jobs on a worker. A job that another of them hands in runs at once, since most
 * take less time than waking a thread. After a few in a row, other requests get their turn.
 */
final class RequestJobs implements Executor {
  private static final int MOST_IN_A_ROW = 4;
  private static final ScopedValue<Turn> TURN = ScopedValue.newInstance();

  private static final class Turn {
    final RequestJobs owner;
    int steps;

    Turn(RequestJobs owner) {
      this.owner = owner;
    }
  }

  private final Executor worker;

  RequestJobs(Executor worker) {
    this.worker = worker;
  }

  @Override
  public void execute(Runnable job) {
    if (TURN.isBound() && equals(TURN.get().owner) && TURN.get().steps++ < MOST_IN_A_ROW) {
      job.run();
    } else {
      worker.execute(() -> ScopedValue.where(TURN, new Turn(this)).run(job));
    }
  }
}
