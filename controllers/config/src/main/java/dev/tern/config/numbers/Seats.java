package dev.tern.config.numbers;

import dev.tern.model.Port.Binding;
import io.netty.buffer.ByteBuf;

/** What {@code Seating} remembers from one change to the next. */
public final class Seats {
  public static final int COUNT = Binding.LAST_OFPORT - Binding.FIRST_SEAT + 1;

  /** By switch, the place among the seats, from 1, of the one that was given out last. */
  public final Cursors last;

  public final ReleasedOfports released;

  Seats() {
    this(new Cursors(), new ReleasedOfports());
  }

  private Seats(Cursors last, ReleasedOfports released) {
    this.last = last;
    this.released = released;
  }

  /** Passes over the seats that the old cluster is likely to have given out after the backup. */
  void afterRestore(Identities identities) {
    last.inOrder().forEach((key, place) -> last.put(key, identities.farFrom(place, key, COUNT)));
  }

  Seats copy() {
    return new Seats(last.copy(), released.copy());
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
