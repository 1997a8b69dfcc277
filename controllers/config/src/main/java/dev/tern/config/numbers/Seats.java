package dev.tern.config.numbers;

import dev.tern.model.Port.Binding;
import dev.tern.model.Switch;
import io.netty.buffer.ByteBuf;

/** What {@code SeatAllocator} remembers from one change to the next. */
public final class Seats {
  public static final int COUNT = Binding.LAST_OFPORT - Binding.FIRST_SEAT + 1;

  /** By switch, the place among the seats, from 1, of the one that was given out last. */
  public final Cursors last;

  public final ReleasedOfports released;
  public final FreedAhead freed;

  Seats() {
    this(new Cursors(), new ReleasedOfports(), new FreedAhead());
  }

  private Seats(Cursors last, ReleasedOfports released, FreedAhead freed) {
    this.last = last;
    this.released = released;
    this.freed = freed;
  }

  public static FreedAhead.Ring ringOf(Switch node) {
    return new FreedAhead.Ring(
        ReleasedOfports.slot(node.datapathId(), 0), Binding.FIRST_SEAT, Binding.LAST_OFPORT);
  }

  /** The seat at a place of {@link #last}. */
  public static int at(int place) {
    return Binding.FIRST_SEAT + place - 1;
  }

  /** Passes over the seats that the old cluster is likely to have given out after the backup. */
  void afterRestore(Identities identities) {
    last.inOrder().forEach((key, place) -> last.put(key, identities.farFrom(place, key, COUNT)));
  }

  Seats copy() {
    return new Seats(last.copy(), released.copy(), freed.copy());
  }

  public void write(ByteBuf out) {
    last.write(out);
    released.write(out);
  }

  public void read(ByteBuf in) {
    last.read(in);
    released.read(in);
  }
}
