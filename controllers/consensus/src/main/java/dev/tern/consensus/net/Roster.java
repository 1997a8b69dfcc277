package dev.tern.consensus.net;

import dev.tern.node.Member;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * What one input controller says of itself and of the log's voters. It ends a ping whenever it has
 * changed, where release 0.2.0 does not look.
 */
record Roster(Member speaker, List<String> voters) {
  void write(ByteBuf out) {
    speaker.write(out);
    Wire.writeList(out, voters, Wire::writeString);
  }

  static Roster read(ByteBuf in) {
    return new Roster(Member.read(in), Wire.readList(in, Wire::readString));
  }
}
