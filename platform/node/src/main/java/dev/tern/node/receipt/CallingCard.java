package dev.tern.node.receipt;

import dev.tern.node.Identity;
import dev.tern.node.Member;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an input controller tells the witnesses of itself. A node that has missed the replacement of
 * every input controller that it knows can learn of the new ones in no other way.
 *
 * @param cluster 0 if the caller is of release 0.7.0, which neither writes nor reads it
 * @param removed the input controllers that were members, and are none now, each with the second in
 *     which its certificate expires
 */
public record CallingCard(long cluster, Member caller, boolean leads, Map<String, Long> removed) {
  void write(ByteBuf out) {
    caller.write(out);
    Wire.writeNumbersByName(out.writeBoolean(leads), removed);
    out.writeLong(cluster);
  }

  /** A new machine may have a removed one's name. */
  boolean disowns(String name, @Nullable Identity holder) {
    Long expiry = removed.get(name);
    return expiry != null && (holder == null || holder.expires().getEpochSecond() <= expiry);
  }

  static CallingCard read(ByteBuf in) {
    Member caller = Member.read(in);
    boolean leads = in.readBoolean();
    Map<String, Long> removed = Wire.readNumbersByName(in);
    return new CallingCard(in.isReadable() ? in.readLong() : 0, caller, leads, removed);
  }
}
