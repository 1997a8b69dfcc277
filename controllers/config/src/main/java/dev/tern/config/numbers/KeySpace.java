package dev.tern.config.numbers;

import dev.tern.config.field.Problem;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import java.util.function.IntPredicate;

/**
 * Keys from 1 to a limit, given out in rising order and wrapping at the end. The next key depends
 * only on the keys in use. If some switch may still hold rules with it, the change is refused.
 *
 * <p>Most keys are released soon after they were given out, so for those one group number is kept
 * for each half of the space. Only keys that outlive their half are remembered one by one.
 */
public final class KeySpace {
  private final int most;
  private final long[] halfReleasedAt = new long[2];
  private Int2LongLinkedOpenHashMap releasedAt = new Int2LongLinkedOpenHashMap();
  private long settled;
  private int last;

  KeySpace(int most) {
    this.most = most;
  }

  public int last() {
    return last;
  }

  /**
   * The first key after {@code after} that is not in use. It changes nothing.
   *
   * @param resting tells the keys that are given out only if no other is left
   */
  public int next(int after, IntPredicate inUse, IntPredicate resting) {
    boolean anyRests = false;
    int key = after;
    for (int tried = 0; tried < most; tried++) {
      int from = key;
      key = key == most ? 1 : key + 1;
      if (key == last && tried > 0) {
        break;
      }
      if ((half(key) != half(from) && halfReleasedAt[half(key)] > settled)
          || (releasedAt.containsKey(key) && !resting.test(key))) {
        throw new Refusal(
                Code.UNSETTLED,
                "an internal key is due to be reused, and a switch has not caught up yet; retry")
            .awaiting(Problem.EVERY_SWITCH);
      }
      if (resting.test(key)) {
        anyRests = true;
      } else if (!inUse.test(key)) {
        return key;
      }
    }
    if (anyRests) {
      return next(after, inUse, _ -> false);
    }
    throw new Refusal(Code.EXHAUSTED, "the cluster has no key left for a resource of this kind");
  }

  int most() {
    return most;
  }

  void advanceTo(int key) {
    last = key;
  }

  void release(int key, long group) {
    if (key <= last && half(key) == half(last)) {
      halfReleasedAt[half(key)] = group;
    } else {
      releasedAt.put(key, group);
    }
  }

  /** Every switch has confirmed the group. */
  void settle(long group) {
    settled = Math.max(settled, group);
    while (!releasedAt.isEmpty() && releasedAt.get(releasedAt.firstIntKey()) <= settled) {
      releasedAt.removeFirstLong();
    }
  }

  /** The last group that every switch is known to have confirmed. */
  long settled() {
    return settled;
  }

  boolean awaitsSettling() {
    return !releasedAt.isEmpty() || halfReleasedAt[1 - half(last)] > settled;
  }

  KeySpace copy() {
    KeySpace copy = new KeySpace(most);
    System.arraycopy(halfReleasedAt, 0, copy.halfReleasedAt, 0, 2);
    copy.releasedAt = releasedAt.clone();
    copy.settled = settled;
    copy.last = last;
    return copy;
  }

  void write(ByteBuf out) {
    out.writeInt(last).writeLong(settled).writeLong(halfReleasedAt[0]).writeLong(halfReleasedAt[1]);
    Wire.writeList(
        out,
        releasedAt.int2LongEntrySet(),
        (to, entry) -> to.writeInt(entry.getIntKey()).writeLong(entry.getLongValue()));
  }

  void read(ByteBuf in) {
    last = in.readInt();
    settled = in.readLong();
    halfReleasedAt[0] = in.readLong();
    halfReleasedAt[1] = in.readLong();
    for (int count = Wire.readCount(in); count > 0; count--) {
      releasedAt.put(in.readInt(), in.readLong());
    }
  }

  private int half(int key) {
    return key > most / 2 ? 1 : 0;
  }
}
