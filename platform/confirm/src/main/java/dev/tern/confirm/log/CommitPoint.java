package dev.tern.confirm.log;

import java.util.function.Consumer;

/** A group at least as new as every group that was committed before the question was asked. */
public record CommitPoint(long cluster, long group) {
  /** The input controller's way to the leader. */
  public interface Source {
    /** Answers from any thread, after a linearizable read; or never, if there is no majority. */
    void fetch(Consumer<CommitPoint> answer);
  }
}
