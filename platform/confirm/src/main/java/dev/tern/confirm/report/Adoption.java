package dev.tern.confirm.report;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;

/**
 * The question of what a switch would gain and lose if it were adopted.
 *
 * @param from the cluster that it would be taken from
 * @param group the oldest group that the answer may stand at
 */
public record Adoption(int switchKey, long from, long group) {
  /** Counted from the switch's own table. A rule whose actions differ counts on both sides. */
  public record Effect(int added, int removed) {
    public static final Effect NONE = new Effect(0, 0);
  }

  public void write(ByteBuf out) {
    Wire.writeVarLong(out, switchKey);
    out.writeLong(from).writeLong(group);
  }

  public static Adoption read(ByteBuf in) {
    return new Adoption(Wire.readVarInt(in), in.readLong(), in.readLong());
  }
}
