package dev.tern.config.numbers;

import dev.tern.config.table.Section;
import dev.tern.node.FeatureLevel;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Consumer;
import org.pcollections.TreePSet;

/**
 * The numbers that were released less than half a ring ahead of where allocation stands. It passes
 * over each of them once. So a number is given out again only after half of its ring has been, and
 * a switch that stays away stops nothing until then.
 *
 * <p>This follows from the accepted changes alone. Only a number that was in use for half a round
 * comes here, so there are no more than were once in use together. It is kept from {@link
 * FeatureLevel#REGION} on.
 */
public final class FreedAhead implements Section {
  /**
   * The numbers from {@code first} to {@code last}, given out in rising order and then again.
   *
   * @param base added to each number, to keep those of different rings apart
   */
  public record Ring(long base, int first, int last) {
    /** Whether the number comes within half a round after the other. */
    public boolean isAhead(int number, int of) {
      long size = last - first + 1L;
      return number >= first && Math.floorMod(number - (of + 1L), size) < size / 2;
    }
  }

  private TreePSet<Long> freed = TreePSet.empty();

  public void add(long base, int number) {
    freed = freed.plus(base + number);
  }

  public boolean contains(long base, int number) {
    return !freed.isEmpty() && freed.contains(base + number);
  }

  public boolean isEmpty() {
    return freed.isEmpty();
  }

  /** Allocation has moved on from one number to another. */
  public void passed(Ring ring, int from, int to) {
    if (to < from) {
      drop(ring.base + from + 1, ring.base + ring.last);
    }
    drop(ring.base + (to < from ? ring.first : from + 1L), ring.base + to);
  }

  void drop(Ring ring) {
    drop(ring.base + ring.first, ring.base + ring.last);
  }

  private void drop(long first, long last) {
    for (Long next; (next = freed.ceiling(first)) != null && next <= last; ) {
      freed = freed.minus(next);
    }
  }

  FreedAhead copy() {
    var copy = new FreedAhead();
    copy.freed = freed;
    return copy;
  }

  @Override
  public List<Consumer<ByteBuf>> capture() {
    var frozen = freed;
    return List.of(out -> frozen.forEach(out::writeLong));
  }

  @Override
  public void read(ByteBuf in) {
    while (in.isReadable()) {
      freed = freed.plus(in.readLong());
    }
  }
}
