package dev.tern.confirm.report;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One chassis replica's word on which seats of a switch hold their own interface, and have their
 * rules. Only a switch with a database gets one.
 *
 * @param driven whether the reporter is the replica that writes to the switch
 * @param checks the switch's {@code CheckResults}. They are sent only if there are any, or more
 *     follows
 * @param datapath its {@code DatapathType}, which is sent only if it is known
 * @param uplinks the marks of its uplinks that work, and whether each is plain. They are sent with
 *     the datapath, and are null from a replica of release 0.7.0
 */
public record SeatReport(
    long cluster,
    boolean driven,
    IntSet taken,
    IntSet checks,
    int datapath,
    @Nullable Map<Long, Boolean> uplinks) {
  public SeatReport(long cluster, boolean driven, IntSet taken) {
    this(cluster, driven, taken, IntSet.of(), 0, null);
  }

  public void write(ByteBuf out) {
    out.writeLong(cluster).writeBoolean(driven);
    Wire.writeList(out, List.copyOf(taken), (to, seat) -> to.writeShort(seat));
    if (!checks.isEmpty() || datapath != 0) {
      Wire.writeList(out, List.copyOf(checks), ByteBuf::writeInt);
    }
    if (datapath != 0) {
      out.writeByte(datapath);
      if (uplinks != null) {
        Wire.writeList(
            out,
            uplinks.entrySet(),
            (to, each) -> to.writeLong(each.getKey()).writeBoolean(each.getValue()));
      }
    }
  }

  public static SeatReport read(ByteBuf in) {
    return new SeatReport(
        in.readLong(),
        in.readBoolean(),
        new IntOpenHashSet(Wire.readList(in, ByteBuf::readUnsignedShort)),
        in.isReadable() ? new IntOpenHashSet(Wire.readList(in, ByteBuf::readInt)) : IntSet.of(),
        in.isReadable() ? in.readByte() : 0,
        in.isReadable() ? readUplinks(in) : null);
  }

  private static Map<Long, Boolean> readUplinks(ByteBuf in) {
    return Wire.readList(in, from -> Map.entry(from.readLong(), from.readBoolean())).stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }
}
