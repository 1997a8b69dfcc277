package dev.tern.confirm;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * A switch that is late or in trouble, as one chassis replica sees it.
 *
 * @param lacks empty if the switch is in trouble but has confirmed every update
 * @param foreignCluster the id of the other cluster whose rules it holds, or 0
 * @param deleted whether it is a deleted switch that has yet to be emptied
 * @param driven whether the reporter is the replica that writes to it
 */
public record LaggingSwitch(
    int key,
    String name,
    String reason,
    List<Lack> lacks,
    long foreignCluster,
    boolean deleted,
    boolean driven) {

  /** The first group that the switch may lack, or {@link Long#MAX_VALUE} if it lacks none. */
  public long firstLacking() {
    long first = Long.MAX_VALUE;
    for (Lack lack : lacks) {
      first = Math.min(first, lack.from());
    }
    return first;
  }

  boolean holdsUp(int tenant, long group) {
    for (Lack lack : lacks) {
      if (lack.covers(tenant, group)) {
        return true;
      }
    }
    return false;
  }

  void write(ByteBuf out) {
    Wire.writeVarLong(out, key);
    Wire.writeString(out, name);
    Wire.writeString(out, reason);
    Wire.writeVarLong(out, lacks.size());
    for (Lack lack : lacks) {
      Wire.writeVarLong(out, lack.tenant());
      Wire.writeVarLong(out, lack.from());
      Wire.writeVarLong(out, lack.through());
    }
    out.writeLong(foreignCluster).writeBoolean(deleted).writeBoolean(driven);
  }

  static LaggingSwitch read(ByteBuf in) {
    return new LaggingSwitch(
        Wire.readVarInt(in),
        Wire.readString(in),
        Wire.readString(in),
        Wire.readList(
            in, i -> new Lack(Wire.readVarInt(i), Wire.readVarLong(i), Wire.readVarLong(i))),
        in.readLong(),
        in.readBoolean(),
        in.readBoolean());
  }
}
