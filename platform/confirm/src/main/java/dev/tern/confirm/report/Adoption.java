package dev.tern.confirm.report;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * The question of what a switch would gain and lose if it were adopted.
 *
 * @param from the cluster that it would be taken from
 * @param group the oldest group that the answer may stand at
 */
public record Adoption(int switchKey, long from, long group) {
  /**
   * Counted from the switch's own table. A rule whose actions differ counts on both sides.
   *
   * @param tunnelIps those to which the removed rules send
   */
  public record Effect(int added, int removed, List<Integer> tunnelIps) {
    public static final Effect NONE = new Effect(0, 0, List.of());

    public void write(ByteBuf out) {
      out.writeInt(added).writeInt(removed);
      tunnelIps.forEach(out::writeInt);
    }

    /** It ends its frame. Release 0.7.0 neither sends nor reads the addresses. */
    public static Effect read(ByteBuf in) {
      int added = in.readInt();
      int removed = in.readInt();
      List<Integer> tunnelIps = new ArrayList<>();
      while (in.isReadable()) {
        tunnelIps.add(in.readInt());
      }
      return new Effect(added, removed, tunnelIps);
    }
  }

  public void write(ByteBuf out) {
    Wire.writeVarLong(out, switchKey);
    out.writeLong(from).writeLong(group);
  }

  public static Adoption read(ByteBuf in) {
    return new Adoption(Wire.readVarInt(in), in.readLong(), in.readLong());
  }
}
