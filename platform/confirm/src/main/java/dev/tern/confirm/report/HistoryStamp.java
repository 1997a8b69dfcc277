package dev.tern.confirm.report;

import io.netty.buffer.ByteBuf;

/**
 * What a switch's version says of the history in which it was written.
 *
 * @param mark {@code part of the chain} through the group
 */
public record HistoryStamp(long cluster, long group, int mark) {
  public void write(ByteBuf out) {
    out.writeLong(cluster).writeLong(group).writeInt(mark);
  }

  public static HistoryStamp read(ByteBuf in) {
    return new HistoryStamp(in.readLong(), in.readLong(), in.readInt());
  }
}
