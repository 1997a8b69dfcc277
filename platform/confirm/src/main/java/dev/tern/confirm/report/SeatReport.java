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
 * @param checks the switch's {@code CheckResults}. They are sent only if there are any, or more
 *     follows
 * @param datapath its {@code DatapathType}, which is sent only if it is known
 */
public record SeatReport(long cluster, boolean driven, IntSet taken, IntSet checks, int datapath) {
  public SeatReport(long cluster, boolean driven, IntSet taken) {
    this(cluster, driven, taken, IntSet.of(), 0);
  }

  public void write(ByteBuf out) {
    out.writeLong(cluster).writeBoolean(driven);
    Wire.writeList(out, List.copyOf(taken), (to, seat) -> to.writeShort(seat));
    if (!checks.isEmpty() || datapath != 0) {
      Wire.writeList(out, List.copyOf(checks), ByteBuf::writeInt);
    }
    if (datapath != 0) {
      out.writeByte(datapath);
    }
  }

  public static SeatReport read(ByteBuf in) {
    return new SeatReport(
        in.readLong(),
        in.readBoolean(),
        new IntOpenHashSet(Wire.readList(in, ByteBuf::readUnsignedShort)),
        in.isReadable() ? new IntOpenHashSet(Wire.readList(in, ByteBuf::readInt)) : IntSet.of(),
        in.isReadable() ? in.readByte() : 0);
  }
}
