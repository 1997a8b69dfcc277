package dev.tern.input.history;

import dev.tern.config.command.Altered;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntConsumer;

/**
 * A change's {@link Altered#placed} as sorted pairs of a switch and a step, so that a follower
 * finds its own without reading the rest.
 */
public record PlacedSteps(ByteBuf pairs) {
  static PlacedSteps read(ByteBuf in) {
    return new PlacedSteps(in.readSlice(Long.BYTES * Wire.readVarInt(in)));
  }

  /** Rising, each once. */
  public IntList on(int switchKey) {
    int low = 0;
    for (int high = size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (switchAt(middle) < switchKey) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    var steps = new IntArrayList(0);
    for (; low < size() && switchAt(low) == switchKey; low++) {
      int step = (int) pairs.getLong(Long.BYTES * low);
      if (steps.isEmpty() || steps.topInt() != step) {
        steps.add(step);
      }
    }
    return steps;
  }

  public void forEachSwitch(IntConsumer action) {
    for (int i = 0; i < size(); i++) {
      if (i == 0 || switchAt(i) != switchAt(i - 1)) {
        action.accept(switchAt(i));
      }
    }
  }

  private int size() {
    return pairs.capacity() / Long.BYTES;
  }

  private int switchAt(int place) {
    return pairs.getInt(Long.BYTES * place);
  }
}
