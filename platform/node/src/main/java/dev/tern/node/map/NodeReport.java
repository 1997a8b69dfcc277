package dev.tern.node.map;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Map;

/**
 * What a node keeps telling each input controller.
 *
 * @param busy see {@link MapPost#tellBusy}
 */
record NodeReport(Readiness readiness, Map<Integer, Float> busy) {
  @SuppressWarnings("EnumOrdinal")
  void write(ByteBuf out) {
    readiness.write(out);
    Wire.writeList(
        out, busy.entrySet(), (to, it) -> to.writeInt(it.getKey()).writeFloat(it.getValue()));
    out.writeByte(readiness.work().ordinal());
  }

  @SuppressWarnings("EnumOrdinal")
  static NodeReport read(ByteBuf in) {
    Readiness readiness = Readiness.read(in);
    Map<Integer, Float> busy = new HashMap<>();
    for (int left = Wire.readCount(in); left > 0; left--) {
      busy.put(in.readInt(), in.readFloat());
    }
    return new NodeReport(readiness.with(WorkState.values()[in.readByte()]), busy);
  }
}
