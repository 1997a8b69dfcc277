package dev.tern.confirm.log;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/** The replicated log's record of the seats whose ports are up, as this member has applied it. */
public interface UpLog {
  /** The cluster's id, or 0 while this member is not up to date. */
  long cluster();

  boolean leads();

  /** The set never changes. */
  IntSet seatsOn(int switchKey);

  /** The switches with a port that is up. */
  Set<Integer> switches();

  /**
   * Names the switches whose record has changed since the last call.
   *
   * @return false if they are not known, so that any may have changed
   */
  boolean changes(IntConsumer switchKeys);

  /** Replaces the record of some switches. */
  CompletableFuture<?> record(Map<Integer, IntSet> seats);
}
