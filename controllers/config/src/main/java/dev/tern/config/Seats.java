package dev.tern.config;

import dev.tern.model.Port.Binding;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.TreeMap;

/** What {@link Seating} remembers from one change to the next. */
final class Seats {
  static final int COUNT = Binding.LAST_OFPORT - Binding.FIRST_SEAT + 1;

  /** By switch, the place among the seats, from 1, of the one that was given out last. */
  final Int2IntOpenHashMap last;

  final ReleasedOfports released;

  Seats() {
    this(new Int2IntOpenHashMap(), new ReleasedOfports());
  }

  private Seats(Int2IntOpenHashMap last, ReleasedOfports released) {
    this.last = last;
    this.released = released;
  }

  /** Passes over the seats that the old cluster is likely to have given out after the backup. */
  void afterRestore(Identities identities) {
    last.replaceAll((switchKey, place) -> identities.farFrom(place, switchKey, COUNT));
  }

  Seats copy() {
    return new Seats(last.clone(), released.copy());
  }

  void write(ByteBuf out) {
    Wire.writeList(
        out,
        new TreeMap<>(last).entrySet(),
        (to, entry) -> to.writeInt(entry.getKey()).writeInt(entry.getValue()));
    released.write(out);
  }

  void read(ByteBuf in) {
    for (int count = Wire.readCount(in); count > 0; count--) {
      last.put(in.readInt(), in.readInt());
    }
    released.read(in);
  }
}
