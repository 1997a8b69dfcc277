package dev.tern.confirm.report;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;

/**
 * One chassis replica's word on which seats of a switch hold their own interface, and have their
 * rules. Only a switch with a database gets one, so an input controller that predates databases is
 * never sent any.
 *
 * @param driven whether the reporter is the replica that writes to the switch
 * @param checks the switch's {@code CheckResults}. They are sent only if there are any
 */
public record SeatReport(long cluster, boolean driven, IntSet taken, IntSet checks) {
  public SeatReport(long cluster, boolean driven, IntSet taken) {
    this(cluster, driven, taken, IntSet.of());
  }

  public void write(ByteBuf out) {
    out.writeLong(cluster).writeBoolean(driven);
    Wire.writeList(out, List.copyOf(taken), (to, seat) -> to.writeShort(seat));
    if (!checks.isEmpty()) {
      Wire.writeList(out, List.copyOf(checks), ByteBuf::writeInt);
    }
  }

  public static SeatReport read(ByteBuf in) {
    return new SeatReport(
        in.readLong(),
        in.readBoolean(),
        new IntOpenHashSet(Wire.readList(in, ByteBuf::readUnsignedShort)),
        in.isReadable() ? new IntOpenHashSet(Wire.readList(in, ByteBuf::readInt)) : IntSet.of());
  }
}
