package dev.tern.consensus.gate;

import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** What outlives a {@link ModelMember}: its data folder and its note. */
interface Disk {
  /** A write has failed, which ends the process. */
  final class Failure extends RuntimeException {
    private static final long serialVersionUID = 1;

    Failure(Throwable cause) {
      super(null, cause, false, false);
    }
  }

  /** Recovers the folder, and returns the whole log, with what its snapshot holds. */
  List<Entry> open();

  void close();

  BootNote noteAtStart();

  Promises promises();

  boolean forgetful();

  int snapshotLength();

  Map<String, Long> livesAtStart();

  void saveLives(Map<String, Long> lives);

  void madeUp();

  void doubtNote();

  void keepNote();

  void saveVote(long term, String vote);

  void saveLog(List<Entry> log);

  /** The log after it is kept only if it agrees. */
  void saveSnapshot(List<Entry> committed);

  /** Has a later write fail, as at a crash or on a full disk. A negative number ends that. */
  void failAfter(int writes);

  // The rest are for a closed disk.

  void loseNote();

  void wipe();

  void damage(RandomGenerator random);

  /** Returns what puts the copy back. */
  Runnable copy();
}
