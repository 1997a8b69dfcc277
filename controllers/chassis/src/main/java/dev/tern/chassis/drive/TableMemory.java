package dev.tern.chassis.drive;

/**
 * Bounds the bytes of one driver's jobs that hold a whole table. Prompt and slow switches have a
 * share each, so that the slow keep no other waiting, and still have their turn. A table that is
 * larger than a share has it alone.
 */
final class TableMemory {
  /** A table's size is guessed before it is read, so a share may be overdrawn by this part. */
  private static final int OVERDRAFT_PARTS = 2;

  /** A job of this part of a share may begin in the overdraft, and so passes large ones. */
  private static final int SMALL_PARTS = 8;

  private final long shareBytes;
  private long promptBytes;
  private long slowBytes;

  /** What one job holds. */
  final class Lease {
    private long bytes;
    private boolean slow;

    private Lease(long bytes, boolean slow) {
      this.bytes = bytes;
      this.slow = slow;
      add(slow, bytes);
    }

    /** Returns false if the job has outgrown its guess by more than there is room for. */
    boolean growTo(long held) {
      if (held <= bytes) {
        return true;
      }
      add(slow, held - bytes);
      bytes = held;
      return used(slow) == bytes || used(slow) <= shareBytes + shareBytes / OVERDRAFT_PARTS;
    }

    /** Returns false if the share of the slow has no room for it. */
    boolean moveToSlow() {
      if (!slow && fits(bytes, true)) {
        giveBack();
        slow = true;
        add(true, bytes);
      }
      return slow;
    }

    void giveBack() {
      add(slow, -bytes);
    }
  }

  TableMemory(long bytes) {
    shareBytes = bytes / 2 * OVERDRAFT_PARTS / (OVERDRAFT_PARTS + 1);
  }

  boolean fits(long bytes, boolean slow) {
    long overdraft = bytes <= shareBytes / SMALL_PARTS ? shareBytes / OVERDRAFT_PARTS / 2 : 0;
    return bytes == 0 || used(slow) == 0 || used(slow) + bytes <= shareBytes + overdraft;
  }

  Lease take(long bytes, boolean slow) {
    return new Lease(bytes, slow);
  }

  private long used(boolean slow) {
    return slow ? slowBytes : promptBytes;
  }

  private void add(boolean slow, long bytes) {
    slowBytes += slow ? bytes : 0;
    promptBytes += slow ? 0 : bytes;
  }
}
